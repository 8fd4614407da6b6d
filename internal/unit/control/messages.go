// Package control defines the API through which the leader manages a unit
// process: JSON over HTTP with mutual TLS. It carries what SCSI cannot express.
// Fencing itself is PREEMPT AND ABORT over iSCSI.
//
// A unit process refuses every login, the leader's included, until it has been
// reconciled. The leader polls GetStatus and calls Reconcile whenever
// Status.NeedsReconcile says so.
package control

import (
	"encoding/hex"
	"fmt"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/unit/admission"
)

// URL paths of the control API.
const (
	StatusPath    = "/v1/status"
	ReconcilePath = "/v1/reconcile"
	AdmitPath     = "/v1/admit"
	WithdrawPath  = "/v1/withdraw"
	SwitchPath    = "/v1/switch-history"
	SyncPath      = "/v1/sync"
)

// MaxMessageSize bounds the body of a request or a response, in bytes.
const MaxMessageSize = 64 << 20

// Designator is the 16-byte NAA designator of a logical unit (VPD page 83h). A
// unit draws it at random when its directory is empty, so it also identifies
// the data. A secondary adopts its primary's once it has all of that data.
type Designator [16]byte

func (d Designator) String() string { return hex.EncodeToString(d[:]) }

// MarshalText returns d in hexadecimal.
func (d Designator) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText parses the result of MarshalText.
func (d *Designator) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(len(d)) {
		return fmt.Errorf("designator %q does not have 32 hexadecimal digits", text)
	}
	_, err := hex.Decode(d[:], text)
	return err
}

// Status describes one unit process.
type Status struct {
	ProcessID      uint64     `json:"process_id"`  // Drawn at random at each start.
	TargetName     string     `json:"target_name"` // The logical unit is LUN 0 of this target.
	Designator     Designator `json:"designator"`
	SizeBytes      uint64     `json:"size_bytes"`
	AllocatedBytes uint64     `json:"allocated_bytes"`
	// AvailableBytes is the free space of the store's file system. Releases up to 0.4.0 do not report it.
	AvailableBytes uint64 `json:"available_bytes,omitempty"`
	// ReleasableBytes is the part of AllocatedBytes that the ring's log gives back as the file system fills.
	ReleasableBytes uint64 `json:"releasable_bytes,omitempty"`
	// PoolBytes is the size of the pool of the layers. It is 0 until a primary has used them. Releases up to 0.4.0 do not report it.
	PoolBytes uint64 `json:"pool_bytes,omitempty"`
	// PoolLimit is the latest limit that this process has received for PoolBytes, or nil.
	PoolLimit *uint64 `json:"pool_limit,omitempty"`
	// Engine is that of the store. Releases up to 0.3.0 do not report it.
	Engine     string           `json:"engine,omitempty"`
	Conversion ConversionStatus `json:"conversion,omitzero"`
	// LacksMarker reports that disk_directory has no marker file, so the disk is new or not mounted. The process then stores nothing.
	LacksMarker bool `json:"lacks_marker,omitempty"`
	// AssignedDesignator is that of the unit whose secondary a leader last made it, so that unit may overwrite it.
	AssignedDesignator Designator `json:"assigned_designator,omitzero"`
	// History is that of the leaders that the unit obeys. It means nothing while NewestTerm is 0.
	History base.History `json:"history,omitzero"`
	DiskID  base.DiskID  `json:"disk_id,omitempty"`
	// SupportedVersion is the highest cluster version of the process's release; 0 before release 0.3.0.
	SupportedVersion base.ClusterVersion `json:"supported_version"`
	// FlushCounter is durable on every in-sync replica, so the leader may
	// remember it as a minimum. It is 0 unless IsServing.
	FlushCounter base.FlushCounter `json:"flush_counter"`
	// SkippedCounters are those that this copy of the data never issued.
	SkippedCounters CounterGaps `json:"skipped_counters,omitempty"`
	// ReconciledTerm is the term of the latest Reconcile of this process; 0 after a restart.
	ReconciledTerm base.Term `json:"reconciled_term"`
	// NewestTerm and HighestKey are the highest values that any leader has sent. They survive a restart.
	NewestTerm base.Term `json:"newest_term"`
	HighestKey base.Key  `json:"highest_key"`
	// Mark is the latest that a leader has given the unit; see Client.SwapMark.
	Mark base.Mark `json:"mark,omitzero"`
	// Omissions has the latest Client.RecordOmission for each target.
	Omissions []Omission `json:"omissions,omitempty"`
	// RestorePoints are those of the SwitchRequests, oldest first.
	RestorePoints []RestorePoint `json:"restore_points,omitempty"`
	// IsServing reports whether the process accepts logins.
	IsServing bool `json:"is_serving"`
	// IsStopping reports that the process will exit soon, and works until the next epoch leaves it out.
	IsStopping bool `json:"is_stopping,omitempty"`
	// IsDiskHung reports that an access to the disk is overdue.
	IsDiskHung bool `json:"is_disk_hung,omitempty"`
	// DiskWarning says why a disk that works delays or refuses writes, if it does.
	DiskWarning string `json:"disk_warning,omitempty"`
	// IsDiskFull reports that writes may fail for lack of space.
	IsDiskFull bool `json:"is_disk_full,omitempty"`
	// IsRefusingWrites reports that a write has failed for lack of space, and that the file system is still full.
	IsRefusingWrites bool `json:"is_refusing_writes,omitempty"`
	// IsIntactOldCopy reports that the only cause of a quarantine is a missing flush, and that the data is unchanged since.
	IsIntactOldCopy bool `json:"is_intact_old_copy,omitempty"`
	// PathWarnings describe the network paths to this replica that drop large packets.
	PathWarnings []string `json:"path_warnings,omitempty"`
	// QuarantineReason is set if the data is known to be old or not this unit's (safety rule 13).
	QuarantineReason string       `json:"quarantine_reason,omitempty"`
	Mirror           MirrorStatus `json:"mirror"`
	Counters         Counters     `json:"counters"`
}

// NeedsReconcile reports whether the process has yet to be reconciled for term
// and mirror epoch. The epoch of a unit that was never mirrored is 0.
func (s *Status) NeedsReconcile(term base.Term, epoch Epoch) bool {
	return s.ReconciledTerm != term || s.Mirror.Epoch != epoch
}

// Counters counts initiators' commands since the process started.
type Counters struct {
	ReadCount           uint64 `json:"read_count"`
	ReadBytes           uint64 `json:"read_bytes"`
	WriteCount          uint64 `json:"write_count"`
	WrittenBytes        uint64 `json:"written_bytes"`
	FlushCount          uint64 `json:"flush_count"`
	ConflictCount       uint64 `json:"conflict_count"` // Commands refused by the reservation.
	AbortedCommandCount uint64 `json:"aborted_command_count"`
	HeldCommandCount    uint64 `json:"held_command_count"` // Commands that entered the held queue.
	MediumErrorCount    uint64 `json:"medium_error_count"`
	// HeldHostCommandCount is the part of HeldCommandCount that entered the queue under a host's key.
	HeldHostCommandCount uint64 `json:"held_host_command_count"`
}

// Stamp orders the requests that change a unit. The unit refuses a request
// whose stamp is below one it has seen, so a request that timed out can never
// take effect after a later one. It refuses any stamp of another history. Client sets it.
type Stamp struct {
	History  base.History `json:"history,omitzero"`
	Term     base.Term    `json:"term"`
	Sequence uint64       `json:"sequence"`
}

// Initiator lets one initiator name log in. The CHAP name is not checked.
type Initiator struct {
	Name       string `json:"name"`
	CHAPSecret string `json:"chap_secret"`
	IsServer   bool   `json:"is_server,omitempty"` // It may register the key of the newest term.
}

// Grant admits a host key for one initiator. Leader keys need no grant.
type Grant = admission.Grant

// KeyRanges names block ranges of a stock client's key.
type KeyRanges struct {
	Key    base.Key           `json:"key"`
	Ranges []base.DeviceRange `json:"ranges"`
}

// Admissions lists who may log in, register and write.
type Admissions struct {
	Initiators     []Initiator `json:"initiators,omitempty"`
	Grants         []Grant     `json:"grants,omitempty"`
	WritableRanges []KeyRanges `json:"writable_ranges,omitempty"`
}

// Identity is what the cluster expects of a unit's data.
type Identity struct {
	// Designator is the one that the unit reported when it joined.
	Designator Designator `json:"designator"`
	// MinimumFlushCounter is the highest counter that the leader has seen.
	MinimumFlushCounter base.FlushCounter `json:"minimum_flush_counter"`
	// SuspectFlushCounter is that of a host's receipt which a status seemed not to contain, or 0.
	SuspectFlushCounter base.FlushCounter `json:"suspect_flush_counter,omitempty"`
}

// ReconcileRequest gives a unit process its complete configuration.
type ReconcileRequest struct {
	Stamp      Stamp      `json:"stamp"`
	Identity   Identity   `json:"identity"`
	ReceiptKey ReceiptKey `json:"receipt_key"`
	// ProcessID is that of the Status that the leader judged. Any other process refuses the request.
	ProcessID uint64 `json:"process_id"`
	// Admissions replaces the previous admissions. The sessions of an
	// initiator that is no longer listed are closed.
	Admissions Admissions `json:"admissions"`
	// HighestKey is the highest host key issued when Admissions was read. Every
	// key up to it that has no grant and is not in OtherKeys is preempted and retired.
	HighestKey base.Key `json:"highest_key"`
	// OtherKeys are the sorted live keys without a grant, which a later AdmitRequest may admit. It needs AdmitsOnDemand.
	OtherKeys      []base.Key `json:"other_keys,omitempty"`
	AdmitsOnDemand bool       `json:"admits_on_demand,omitempty"`
	// Mirror is the zero value for a unit that was never mirrored.
	Mirror MirrorAssignment `json:"mirror"`
	// DiscardsStore makes a secondary that is not in sync start again with an empty ring, unless it has that engine.
	DiscardsStore bool `json:"discards_store,omitempty"`
	// PermitsRecords lets a primary offer record replication to its secondary.
	PermitsRecords bool `json:"permits_records,omitempty"`
	// ExcludesPeer keeps a primary from waiting for a secondary that is not in sync, and thus keeps that out of sync.
	ExcludesPeer bool `json:"excludes_peer,omitempty"`
	// PoolLimit is that of Client.SetPoolLimit. It is nil before cluster version 8, and then the limit is the unit's size.
	PoolLimit *uint64 `json:"pool_limit,omitempty"`
}

// AdmitRequest adds to the admissions of a reconciled unit.
type AdmitRequest struct {
	Stamp      Stamp      `json:"stamp"`
	Admissions Admissions `json:"admissions"`
}

// WithdrawRequest removes writable ranges.
type WithdrawRequest struct {
	Stamp  Stamp       `json:"stamp"`
	Ranges []KeyRanges `json:"ranges"`
}

// SwitchRequest moves a unit to Stamp.History, which must succeed the unit's own.
type SwitchRequest struct {
	Stamp Stamp `json:"stamp"`
	// Watermark retires every host key up to it.
	Watermark base.Key `json:"watermark"`
	// AcceptedProcessID ends the quarantine of that process, if it has Status.IsIntactOldCopy.
	AcceptedProcessID uint64 `json:"accepted_process_id,omitempty"`
	// RestorePoint is set for the replica whose data the restore uses.
	RestorePoint RestorePoint `json:"restore_point,omitzero"`
	// HasCheckedLabels is set by a restore that has seen that the reuse logs are open. Releases up to 0.4.0 do not set it.
	HasCheckedLabels bool `json:"has_checked_labels,omitempty"`
}
