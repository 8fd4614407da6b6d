// Package mutation lets a test-only build remove one safety protection, to
// show that the promise checker detects its absence. Without the build tag
// "mutation", IsDisabled is constant false and the compiler drops its branches.
package mutation

// EnvironmentVariable names the protections that a mutation build removes, separated by commas.
const EnvironmentVariable = "FENCEFS_DISABLED_PROTECTION"

// Protection names one safety mechanism.
type Protection string

const (
	// AbortOnPreempt aborts a preempted key's queued commands.
	AbortOnPreempt Protection = "abort-on-preempt"
	// RetirePreemptedKey keeps a preempted key from being registered and used again.
	RetirePreemptedKey Protection = "retire-preempted-key"
	// RetireUnregisteredKey makes a preempt retire a key on the units at which its host has not logged in yet.
	RetireUnregisteredKey Protection = "retire-unregistered-key"
	// ConfirmRegistration makes a host ask the leader whether its key is live once it has logged in.
	ConfirmRegistration Protection = "confirm-registration"
	// FenceBeforeReissue withholds a fenced host's ranges until every unit confirms.
	FenceBeforeReissue Protection = "fence-before-reissue"
	// HoldMediatedRange makes grants wait for the server's own I/O.
	HoldMediatedRange Protection = "hold-mediated-range"
	// BarOlderAttachments refuses writes from attachments older than an image's writer.
	BarOlderAttachments Protection = "bar-older-attachments"
	// TakeAtOpen fences an image's silent holder before a guest's first read, not only before its first write.
	TakeAtOpen Protection = "take-at-open"
	// ReplayUnsyncedWrites resends retained writes on every new session.
	ReplayUnsyncedWrites Protection = "replay-unsynced-writes"
	// ZeroBeforeReuse zeroes new and freed space before it is allocated.
	ZeroBeforeReuse Protection = "zero-before-reuse"
	// ConfirmLocalReads proves the key live before a read is answered from memory.
	ConfirmLocalReads Protection = "confirm-local-reads"
	// ReconcileServingPrimary gives a serving primary its next epoch, even if it was never reconciled. Without it, a pair can stay down.
	ReconcileServingPrimary Protection = "reconcile-serving-primary"
	// StartArchive replaces the reuse logs by the archive. Without it, a cluster stays as it is in the middle of an upgrade.
	StartArchive Protection = "start-archive"
	// WaitForArchive withholds a reply until an archive has the changes that it shows.
	WaitForArchive Protection = "wait-for-archive"
	// WriteLayerJournal makes a flush cover the redirections of layers.
	WriteLayerJournal Protection = "write-layer-journal"
	// RecallBeforeSnapshot keeps a host from writing through the layer that a snapshot freezes.
	RecallBeforeSnapshot Protection = "recall-before-snapshot"
	// SnapshotGroupTogether takes the snapshots of a group at one moment.
	SnapshotGroupTogether Protection = "snapshot-group-together"
	// ZeroOnRollback hides the extents that are newer than the snapshot.
	ZeroOnRollback Protection = "zero-on-rollback"
	// EraseAfterRebuild keeps a replaced replica until its unit has two current copies again.
	EraseAfterRebuild Protection = "erase-after-rebuild"
)
