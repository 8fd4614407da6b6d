// Package metadata is the replicated state machine of the servers: namespace,
// extents, allocator, NFS client state, layouts, images, keys, fences and units.
//
// It has no I/O, clock or goroutine. The state changes only through Apply,
// which takes a command encoded by Encode; every replica that applies the same
// entries holds the same state. A command that fails changes nothing.
//
// A State is not synchronized. Queries may run concurrently with each other and
// with one Clone; Apply needs exclusive access. Slices inside returned values are
// immutable and may be retained.
package metadata

import (
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata/space"
	"github.com/fencefs/fencefs/internal/metadata/table"
)

// Timestamp is a wall-clock time in nanoseconds since the Unix epoch. It is
// informational: no decision about safety depends on it.
type Timestamp int64

// NewTimestamp converts t.
func NewTimestamp(t time.Time) Timestamp { return Timestamp(t.UnixNano()) }

// Time converts t.
func (t Timestamp) Time() time.Time { return time.Unix(0, int64(t)) }

// counters is the state outside the tables: mainly the last value issued of each identifier.
type counters struct {
	Term       base.Term
	File       base.FileID
	Cookie     Cookie
	Client     base.ClientID
	Session    uint64
	State      StateNumber
	Attachment base.AttachmentID
	Key        base.Key
	Unit       base.UnitID
	Event      uint64

	IsBootstrapped bool
	ClusterVersion base.ClusterVersion `since:"2"`
	History        base.History        `since:"2"`
	// HasSeenStockClient is never cleared: a backup that such a client made outlives it and its host.
	HasSeenStockClient bool   `since:"2"`
	Relocation         uint64 `since:"2"`
	// LastUnboundFile is the newest file whose handle names no history, because a mount may have it from before an upgrade.
	LastUnboundFile base.FileID `since:"3"`
	Write           uint64      `since:"5"`
	Free            FreeNumber  `since:"5"`
	Archive         Archive     `since:"7"`
	Layer           LayerID     `since:"7"`
	Healing         Healing     `since:"8"`
	Stalls          []Stall     `since:"8"`
	// FirstReportTime is that of the first RecordIO.
	FirstReportTime Timestamp       `since:"8"`
	Rebalance       Rebalance       `since:"8"`
	AdminRequest    uint64          `since:"8"`
	Witnesses       WitnessSets     `since:"8"`
	RemovedServers  []RemovedServer `since:"8"`
}

// State is the whole metadata of a cluster.
type State struct {
	last counters

	files           table.Map[base.FileID, File]
	entriesByName   table.Grouped[base.FileID, string, DirectoryEntry]
	namesByCookie   table.Grouped[base.FileID, Cookie, string]
	deletedFiles    table.Map[base.FileID, File] // Unreachable, but not yet reclaimed.
	attachments     table.Grouped[base.FileID, base.AttachmentID, Attachment]
	attachedClients table.Grouped[base.ClientID, base.AttachmentID, base.FileID]
	evictedOwners   table.Grouped[base.FileID, ownerDigest, None]
	guestDisks      table.Map[string, []base.GuestDisk] // By GuestID.

	committed   extentMap
	provisional extentMap                                       // Each lies inside the Write ranges of one layout.
	usage       table.Grouped[base.FileID, base.UnitID, uint64] // Bytes that a file owns on a unit.
	relocations table.Map[base.FileID, Relocation]
	free        space.Allocator
	units       table.Map[base.UnitID, Unit]
	backups     table.Map[Timestamp, Backup]
	zeroings    table.Grouped[base.UnitID, uint64, []base.DeviceRange] // By the index at which the batch began.

	hosts         table.Map[string, Host]
	clients       table.Map[base.ClientID, Client]
	clientOwners  table.Map[ownerID, clientOwner]
	sessions      table.Grouped[base.ClientID, uint64, Session]
	slots         table.Grouped[uint64, uint32, slot] // By session number and slot index.
	stateIDs      table.Grouped[base.ClientID, StateNumber, stateReference]
	opens         table.Grouped[base.FileID, StateNumber, Open]
	locks         table.Grouped[base.FileID, StateNumber, lockState]
	layouts       table.Grouped[base.FileID, base.Key, Layout]
	layoutsByKey  table.Grouped[base.Key, base.FileID, None]
	claims        table.Grouped[base.FileID, ownerID, claim]
	claimsByOwner table.Grouped[ownerID, base.FileID, None]
	clientsByKey  table.Map[base.Key, base.ClientID] // The live keys.
	fences        table.Map[base.Key, Fence]
	events        table.Map[uint64, Event]
	disks         table.Map[string, DiskRecord] // By node name.

	expiredSessions table.Grouped[string, uint64, expiredSession]         // By host and session number.
	claimBitmaps    table.Grouped[claimKey, base.FileOffset, claimBitmap] // By the offset of their first block.
	pendingFrees    table.Grouped[base.UnitID, FreeNumber, PendingFree]

	pendingWrites       table.Grouped[base.FileID, uint64, PendingWrite] // By WriteID.
	pendingWritesBySlot table.Grouped[uint64, uint32, WriteID]           // By session number and slot index.

	layers          table.Map[LayerID, Layer]
	layersByFile    table.Grouped[base.FileID, LayerID, None]
	layersByParent  table.Grouped[LayerID, LayerID, None]
	layersByHandle  table.Grouped[base.UnitID, base.LayerHandle, LayerID]
	preparedLayers  table.Map[LayerID, None]
	births          birthMap
	discards        birthMap                                        // With the head at that time. See layer_discards.go.
	snapshotsByName table.Grouped[base.FileID, string, base.FileID] // By image.
	hiddenFiles     table.Map[base.FileID, File]                    // Deleted, but their layers remain.
	layerCleanups   table.Map[base.FileID, CleanupNumber]
	layerBytes      table.Map[base.UnitID, uint64] // See RecordLayerBytes.
	layerTransfers  table.Map[base.FileID, LayerTransfer]
	snapshotCopies  table.Grouped[base.FileID, base.FileID, snapshotCopy] // By original snapshot and image.

	machines     table.Map[string, Machine]
	replicaSlots table.Map[string, ReplicaSlot]

	ioCounters table.Map[base.FileID, base.IOCounters]
	ioReports  table.Map[string, ioReportID] // By host.
	fileLoads  table.Map[base.FileID, fileLoad]

	adminRequests    table.Map[string, uint64] // AdminRequest.Digest by key.
	adminRequestKeys table.Map[uint64, string] // In the order of their recording.

	lostOpens       table.Grouped[base.FileID, StateNumber, LostOpen]
	lostOpensByHost table.Grouped[string, StateNumber, base.FileID]

	tallies tallies

	// Valid during Apply only.
	requestingHost   string        // Empty for the operator and the server, and at cluster version 1.
	requestingClient base.ClientID // 0 outside an NFS session.
	request          RequestID     // Zero outside an NFS session.
	requiredChange   requiredChange
	unitChanges      UnitChanges
	undo             table.UndoLog
	now              Timestamp
	waited           time.Duration
}

// listTables returns every table, in snapshot order. New tables are appended.
func (s *State) listTables() []table.Table {
	return slices.Concat([]table.Table{
		table.OfMap(&s.files),
		table.OfGrouped(&s.entriesByName),
		table.OfGrouped(&s.namesByCookie),
		table.OfMap(&s.deletedFiles),
		table.OfGrouped(&s.attachments),
		table.OfGrouped(&s.attachedClients),
		table.OfGrouped(&s.committed.rows),
		table.OfGrouped(&s.provisional.rows),
		table.OfGrouped(&s.usage),
		table.OfMap(&s.relocations),
	}, s.free.ListTables(), []table.Table{
		table.OfMap(&s.units),
		table.OfMap(&s.hosts),
		table.OfMap(&s.clients),
		table.OfMap(&s.clientOwners),
		table.OfGrouped(&s.sessions),
		table.OfGrouped(&s.slots),
		table.OfGrouped(&s.stateIDs),
		table.OfGrouped(&s.opens),
		table.OfGrouped(&s.locks),
		table.OfGrouped(&s.layouts),
		table.OfGrouped(&s.layoutsByKey),
		table.OfGrouped(&s.claims),
		table.OfGrouped(&s.claimsByOwner),
		table.OfMap(&s.clientsByKey),
		table.OfMap(&s.fences),
		table.OfMap(&s.events),
		table.OfGrouped(&s.evictedOwners),
		table.OfMap(&s.backups),
		table.OfMap(&s.disks),
		table.OfGrouped(&s.expiredSessions),
		table.OfGrouped(&s.claimBitmaps),
		table.OfGrouped(&s.pendingWrites),
		table.OfGrouped(&s.pendingWritesBySlot),
		table.OfGrouped(&s.pendingFrees),
		table.OfMap(&s.guestDisks),
		table.OfGrouped(&s.zeroings),
		table.OfMap(&s.layers),
		table.OfGrouped(&s.layersByFile),
		table.OfGrouped(&s.layersByParent),
		table.OfGrouped(&s.layersByHandle),
		table.OfMap(&s.preparedLayers),
		table.OfGrouped(&s.births.rows),
		table.OfGrouped(&s.snapshotsByName),
		table.OfMap(&s.hiddenFiles),
		table.OfMap(&s.layerCleanups),
		table.OfMap(&s.layerBytes),
		table.OfMap(&s.layerTransfers),
		table.OfGrouped(&s.snapshotCopies),
		table.OfMap(&s.machines),
		table.OfMap(&s.replicaSlots),
		table.OfMap(&s.ioCounters),
		table.OfMap(&s.ioReports),
		table.OfMap(&s.fileLoads),
		table.OfMap(&s.adminRequests),
		table.OfMap(&s.adminRequestKeys),
		table.OfGrouped(&s.lostOpens),
		table.OfGrouped(&s.lostOpensByHost),
		table.OfGrouped(&s.discards.rows),
	})
}

func newEmptyState() *State {
	s := &State{}
	for _, t := range s.listTables() {
		t.Init(&s.undo)
	}
	s.observeTables()
	return s
}

// NewState returns the state of a new cluster: an empty, world-writable root directory.
func NewState() *State {
	s := NewVersion1State()
	s.last.ClusterVersion = base.NewestClusterVersion
	return s
}

// NewVersion1State returns the state with which release 0.2.0 founded a cluster.
func NewVersion1State() *State {
	s := newEmptyState()
	s.last = counters{File: RootID, Cookie: lastReservedCookie}
	s.files.Set(RootID, File{ID: RootID, Type: TypeDirectory, Mode: 0o1777, LinkCount: 2, Parent: RootID, Change: 1})
	s.undo.Commit()
	return s
}

// Clone returns an independent copy in constant time. Use it to run a long
// query, Check or WriteSnapshot while s continues to apply commands.
func (s *State) Clone() *State {
	clone := newEmptyState()
	clone.last = s.last
	clone.tallies.copyFrom(&s.tallies)
	sources := s.listTables()
	for index, t := range clone.listTables() {
		t.CopyFrom(sources[index])
	}
	return clone
}

// Term returns the term of the last BeginTerm.
func (s *State) Term() base.Term { return s.last.Term }

// IsBootstrapped reports whether CompleteBootstrap has been applied.
func (s *State) IsBootstrapped() bool { return s.last.IsBootstrapped }

// CompleteBootstrap records that the units and hosts of the initial
// configuration have been added, so that a removed one is not added again.
type CompleteBootstrap struct{}

func (CompleteBootstrap) apply(s *State) (None, error) {
	s.last.IsBootstrapped = true
	return None{}, nil
}

// Statistics counts the objects in the state.
type Statistics struct {
	FileCount, DeletedFileCount          int
	ExtentCount, ProvisionalExtentCount  int
	ClientCount, SessionCount, OpenCount int
	LayoutCount, PendingFenceCount       int
}

// GetStatistics returns the object counts, in constant time.
func (s *State) GetStatistics() Statistics {
	return Statistics{
		FileCount: s.files.Len(), DeletedFileCount: s.deletedFiles.Len(),
		ExtentCount: s.committed.rows.Len(), ProvisionalExtentCount: s.provisional.rows.Len(),
		ClientCount: s.clients.Len(), SessionCount: s.sessions.Len(), OpenCount: s.opens.Len(),
		LayoutCount: s.layouts.Len(), PendingFenceCount: s.fences.Len(),
	}
}
