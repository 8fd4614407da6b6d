package control

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/history"
)

// URL paths of the fault controls. They are on a unit's metrics listener, and
// exist only with fault_injection = true.
const (
	FaultsPath    = "/faults/unit"
	PowerLossPath = "/faults/power-loss"
	CorruptPath   = "/faults/corrupt"
	LandingsPath  = "/faults/landings"
	CountersPath  = "/faults/counters"
	DigestPath    = "/faults/digest"
	ScrubPath     = "/faults/scrub"

	// These are netfault gates on the iSCSI, control and mirror connections.
	HostGatePath   = "/faults/hosts"
	ServerGatePath = "/faults/servers"
	MirrorGatePath = "/faults/mirror"
)

// Faults is the set of active faults. The zero value is a healthy unit.
type Faults struct {
	// IsQueueHeld makes the unit accept medium access commands without running
	// them. Reservation commands still run, and abort held commands.
	IsQueueHeld bool `json:"is_queue_held"`
	// AreWritesHeld blocks running writes inside the store, where nothing can abort them. Counters.HeldCommandCount includes them.
	AreWritesHeld bool `json:"are_writes_held"`
	// HeldDataPrefix limits AreWritesHeld to the writes whose data starts with it, so that the leader's
	// writes of the archive and of stamps do not pass for a test's own. A deallocation has zeros.
	HeldDataPrefix []byte `json:"held_data_prefix,omitempty"`
	// IsCacheVolatile lets CutPower lose every unflushed write from now on, instead
	// of only those of its last moments. It slows writes.
	IsCacheVolatile bool `json:"is_cache_volatile"`
	// HasIOErrors makes reads and writes fail with MEDIUM ERROR.
	HasIOErrors bool `json:"has_io_errors"`
	// HasFlushErrors makes flushes fail, which stops the unit.
	HasFlushErrors bool `json:"has_flush_errors"`
	// IsDiskFull makes writes fail with SPACE ALLOCATION FAILED.
	IsDiskFull bool `json:"is_disk_full"`
	// DiskLatency is added to each read, each group of flushes and each save of the state.
	DiskLatency time.Duration `json:"disk_latency_ns"`
	// AreStateSavesHeld blocks each save of the state, and no access to the store.
	AreStateSavesHeld bool `json:"are_state_saves_held"`
}

// HungDiskLatency is the Faults.DiskLatency of a disk that completes no access until its fault is cleared.
const HungDiskLatency time.Duration = math.MaxInt64

const (
	// LandingRegionSize is the granularity, in bytes, at which the landing record tracks the writer.
	LandingRegionSize = 64 << 10
	// LandingPrefixSize is the number of data bytes that a Landing keeps.
	LandingPrefixSize = 64
	// CopyGroupNumber is the SCSI group of the writes by which a server with fault injection relocates data.
	CopyGroupNumber = 1
)

// LandingKind says what a Landing records.
type LandingKind string

const (
	// LandingWrite is a write that touched a region whose previous writer was
	// another key, another attachment of a workload, or none. A preempt makes the
	// unit forget which regions the key wrote, so any later write under that key is recorded.
	LandingWrite LandingKind = "write"
	// LandingCopy is a write in CopyGroupNumber. All are recorded, and so is the next write to their regions.
	LandingCopy LandingKind = "copy"
	// LandingZero is an UNMAP or a zeroing WRITE SAME. All are recorded.
	LandingZero LandingKind = "zero"
	// LandingPreempt is the moment after which no command of Key may land.
	LandingPreempt LandingKind = "preempt"
	// LandingPromotion precedes the first command of the replica as the primary of Epoch.
	// It makes the unit forget which regions any key wrote.
	LandingPromotion LandingKind = "promotion"
	// LandingResynchronization follows the resynchronization of the replica as the secondary of Epoch.
	LandingResynchronization LandingKind = "resynchronization"
)

// Landing is one entry of a unit's own record of what reached its medium under which key.
type Landing struct {
	Kind          LandingKind      `json:"kind"`
	UnixNanos     int64            `json:"unix_nanos"`
	Key           base.Key         `json:"key"`
	InitiatorName string           `json:"initiator_name,omitempty"` // Owner of Key; empty if it was not registered.
	Epoch         Epoch            `json:"epoch,omitempty"`
	Range         base.DeviceRange `json:"range,omitzero"`
	Handle        base.LayerHandle `json:"handle,omitempty"`      // The layer of a change. Range does not contain it.
	DataPrefix    []byte           `json:"data_prefix,omitempty"` // The start of a write's data.
}

// LandingPage is a run of the landing record, in landing order. The record is
// in memory: fetch it before killing the process.
type LandingPage struct {
	// FirstIndex is the index of Landings[0]. It exceeds the requested index
	// if the bounded record has dropped its oldest entries.
	FirstIndex int       `json:"first_index"`
	Landings   []Landing `json:"landings"`
}

var landingKinds = map[LandingKind]history.LandingKind{
	LandingWrite:             history.Change,
	LandingCopy:              history.Change,
	LandingZero:              history.Change,
	LandingPreempt:           history.Preempt,
	LandingPromotion:         history.Promotion,
	LandingResynchronization: history.Resynchronization,
}

// ConvertLandings returns the entries of p for the promise checker.
func (p LandingPage) ConvertLandings() (landings []history.Landing) {
	for _, landing := range p.Landings {
		landings = append(landings, history.Landing{
			Kind: landingKinds[landing.Kind], Time: time.Unix(0, landing.UnixNanos), Key: landing.Key,
			MirrorEpoch: uint64(landing.Epoch), IsCopy: landing.Kind == LandingCopy, DataPrefix: landing.DataPrefix,
		})
	}
	return landings
}

// FaultClient drives the fault controls of one unit process. Each call returns
// once the change has taken effect.
type FaultClient struct {
	MetricsURL string // Its path is ignored.
}

// SetFaults replaces the active faults. Releasing the queue runs the held commands.
func (c FaultClient) SetFaults(ctx context.Context, faults Faults) error {
	return c.call(ctx, http.MethodPut, FaultsPath, faults, nil)
}

// CutPower delays flushes briefly, drops or tears the unflushed writes as seed
// decides, and closes all sessions. The process serves nothing afterwards: kill and restart it.
func (c FaultClient) CutPower(ctx context.Context, seed uint64) error {
	return c.call(ctx, http.MethodPost, PowerLossPath, seed, nil)
}

// Corrupt damages the stored data of byteRange without updating its checksums.
func (c FaultClient) Corrupt(ctx context.Context, byteRange base.DeviceRange) error {
	return c.call(ctx, http.MethodPost, CorruptPath, byteRange, nil)
}

// GetCounters returns the counters of the process without a certificate.
func (c FaultClient) GetCounters(ctx context.Context) (counters Counters, err error) {
	err = c.call(ctx, http.MethodGet, CountersPath, nil, &counters)
	return counters, err
}

// GetDigest returns a checksum of all stored data. It does not depend on whether zeros are allocated.
func (c FaultClient) GetDigest(ctx context.Context) (digest uint32, err error) {
	err = c.call(ctx, http.MethodGet, DigestPath, nil, &digest)
	return digest, err
}

// ScrubUnchangedData makes a primary with a ring scrub both replicas at full speed, because its catch-up reads only
// the changed blocks. It fails unless the pair is in sync, and has no effect on a secondary or another engine.
func (c FaultClient) ScrubUnchangedData(ctx context.Context) error {
	return c.call(ctx, http.MethodPost, ScrubPath, struct{}{}, nil)
}

// GetLandings returns a page that starts at firstIndex. An empty page marks the end of the record.
func (c FaultClient) GetLandings(ctx context.Context, firstIndex int) (page LandingPage, err error) {
	err = c.call(ctx, http.MethodGet, fmt.Sprintf("%s?first_index=%d", LandingsPath, firstIndex), nil, &page)
	return page, err
}

func (c FaultClient) call(ctx context.Context, method, path string, input, output any) error {
	metricsURL, err := url.Parse(c.MetricsURL)
	if err != nil {
		return err
	}
	return callJSON(ctx, http.DefaultClient, method, "http://"+metricsURL.Host+path, input, output)
}
