// Package archive_test checks the rules of the metadata archive (safety rule 16) on every interleaving of a small model.
//
// Three units hold the archive, at most two at a time. Units 0 and 1 have one block each, and two images have one
// extent each. Guests write, discard and are relocated; units fall silent; a revert drops the entries that are not
// confirmed; and unit 0 can return on a copy of its disk. In every state, the servers are taken to be lost, and each
// possible restore is checked. An append is atomic, which package archive tests by itself. Mirrors, Raft's messages
// and the history that follows a restore are left out.
package archive_test

const (
	unitCount, blockCount, imageCount = 3, 2, 2
	memberTarget                      = 2
	noBlock, noUnit                   = 0xff, 0xff
)

type blockStatus uint8

const (
	blockZeroed blockStatus = iota
	blockCommitted
	blockDirty
)

// metadata is the replicated state after the entry at index.
type metadata struct {
	index uint8
	// requiredIndex is the last entry that has changed an extent.
	requiredIndex uint8
	extents       [imageCount]uint8 // The block of each image, or noBlock.
	statuses      [blockCount]blockStatus
	// zeroingIndexes has the index at which the last zeroing of each block began.
	zeroingIndexes [blockCount]uint8
	isMember       [unitCount]bool
}

// content is what a block holds: zeros, or one version of an image's data.
type content struct{ image, version uint8 }

type disk struct {
	hasArchive bool
	archive    metadata // The state at the end of the archive.
	// startedIndex and completedIndex are the zeroing stamp in the unit's label.
	startedIndex, completedIndex uint8
	markIndex                    uint8
	block                        content
}

type guest struct {
	// allowedVersions has bit v set if a restore may return version v. Version 0 is zeros.
	allowedVersions uint8
	lastVersion     uint8
	// pendingVersion is the result of the request that awaits its reply, if isWaiting.
	isWaiting      bool
	pendingVersion uint8
}

type zeroingPhase uint8

const (
	zeroingIdle zeroingPhase = iota
	zeroingStarted
	zeroingFlushed
	zeroingCompleted
)

type state struct {
	leader metadata
	// confirmed is the newest state that no revert can undo.
	confirmed metadata
	disks     [unitCount]disk
	guests    [imageCount]guest

	zeroingPhase               zeroingPhase
	zeroingBlock, zeroingIndex uint8

	silentUnit uint8
	hasOldDisk bool
	oldDisk    disk // A copy of the disk of unit 0.
	// serverBackup is the state of a server whose last entries a revert has dropped.
	hasServerBackup bool
	serverBackup    metadata

	requestCount, silenceCount, revertCount uint8
}

// model is the bounds of one scenario, and the rules that it removes or replaces.
type model struct {
	maxRequestCount, maxSilenceCount, maxRevertCount uint8
	copiesDisk                                       bool

	withoutReplyWait, withoutZeroingWait, withoutConfirmation, withoutReplacement bool
	withoutZeroingStamp, withoutCompletedStamp, withoutUnreachableFlag            bool
	withoutNewestArchive, withoutOldDiskHoles                                     bool
	// These are rival rules.
	repliesWaitForOwnUnit, zeroingWaitsForOneMember, comparesMarks, prefersLongerBackup bool
}

func (m model) GetInitialState() (s state) {
	s.leader = metadata{index: 1, extents: [imageCount]uint8{noBlock, noBlock}, isMember: [unitCount]bool{1: true, 2: true}}
	s.confirmed, s.silentUnit = s.leader, noUnit
	for unit, isMember := range s.leader.isMember {
		if isMember {
			s.disks[unit] = disk{hasArchive: true, archive: s.leader}
		}
	}
	for image := range s.guests {
		s.guests[image].allowedVersions = 1
	}
	return s
}

// countMembers returns how many members there are, and how many of them have the entry at index.
func (s *state) countMembers(index uint8) (memberCount, currentCount int) {
	for unit, isMember := range s.leader.isMember {
		if isMember {
			memberCount++
			if s.hasEntry(uint8(unit), index) {
				currentCount++
			}
		}
	}
	return memberCount, currentCount
}

func (s *state) hasEntry(unit, index uint8) bool {
	return s.disks[unit].hasArchive && s.disks[unit].archive.index >= index
}
