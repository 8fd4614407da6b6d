// Package lineage_test checks the rules by which two replicas keep the invariant of package
// lineage, whose real functions it calls, over every interleaving of a few writes and faults.
//
// Either replica may become the primary at any time, even in the middle of its catch-up. Which one should is the
// leader's concern. A catch-up that ends with its records attached must leave the replicas equal,
// and one that directly follows a baseline must copy nothing.
// A message is applied when it is sent: a stream is ordered, so one that loses messages is one that ended earlier.
package lineage_test

import (
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/unit/lineage"
	"github.com/fencefs/fencefs/internal/unit/store/ring"
	"github.com/fencefs/fencefs/test/models/checker"
)

const (
	violationDivergence   = "replicas in sync differ"
	violationNeedlessCopy = "a block is copied although nothing has happened since the baseline"
)

type phase uint8

const (
	phaseDisconnected phase = iota
	// In phaseFollowing, the secondary has stored its stale ranges, and gets holes but no record yet.
	phaseFollowing
	// A pass then takes each block through phaseListing, phaseReading and phaseSending.
	phaseListing
	phaseReading
	phaseSending
	// phaseRecords and phaseWrites are in sync, under record replication and under the protocol that sends writes.
	phaseRecords
	phaseWrites
	// phaseBaseline is phaseWrites with changes excluded, once only the secondary has the baseline.
	phaseBaseline
)

type stream struct {
	phase phase
	// isAttached is set while the secondary gets each new record. It has those from first to sent.
	isAttached  bool
	first, sent uint8
	// staleSince is what the secondary has asked for, by block.
	staleSince [maxBlockCount]uint8
	// block is being copied. isOvertaken says that its watch has seen a change since the copy was read.
	block       uint8
	copy        version
	isOvertaken bool
}

// budget is how many events of each kind remain.
type budget struct {
	writes, catchUps, powerLosses, promotions, detachments, fallbacks, baselines, oldDisks, earlyCopies, lostNumbers uint8
}

type state struct {
	// replicas has the primary first.
	replicas                [2]replica
	stream                  stream
	budget                  budget
	lastValue, lastBranchID uint8
	// isAtBaseline is set from a baseline until the next write or fault.
	isAtBaseline bool
	// oldDisk is an earlier disk of the replica with oldDiskIndex. Initially it is empty.
	oldDisk      disk
	oldDiskIndex uint8
	hasOldDisk   bool
}

type model struct {
	blockCount  uint8
	budget      budget
	removedRule rule
}

func (m model) has(r rule) bool { return m.removedRule != r }

func (m model) GetInitialState() state { return state{budget: m.budget} }

func (model) FindDeadlock(*state) string { return "" }

func (model) FindViolation(s *state) string {
	if s.isAtBaseline && s.stream.phase == phaseReading {
		return violationNeedlessCopy
	}
	for block := range maxBlockCount {
		if s.stream.phase >= phaseRecords && s.replicas[0].blocks[block].value != s.replicas[1].blocks[block].value {
			return violationDivergence
		}
	}
	return ""
}

func (m model) AddSuccessors(current *state, successors *checker.Successors[state]) {
	addStep := func(isEnabled bool, apply func(*state), format string, arguments ...uint8) {
		if isEnabled {
			next := *current
			apply(&next)
			successors.AddInput(&next, format, arguments...)
		}
	}
	phase, remaining := current.stream.phase, current.budget
	isCatchingUp := phase >= phaseListing && phase <= phaseSending
	for block := range m.blockCount {
		addStep(remaining.writes > 0 && phase != phaseBaseline, func(s *state) { m.writeBlock(s, block) }, "write block %d", block)
		addStep(remaining.earlyCopies > 0 && phase == phaseFollowing, func(s *state) {
			s.budget.earlyCopies--
			s.replicas[1].blocks[block] = s.replicas[0].blocks[block]
		}, "copy block %d before the pass", block)
		addStep(remaining.lostNumbers > 0, func(s *state) {
			s.budget.lostNumbers--
			s.replicas[0].blocks[block].number = max(s.replicas[0].blocks[block].number, s.replicas[0].head)
		}, "the primary keeps only an upper bound of the number of block %d", block)
	}
	addStep(remaining.catchUps > 0, m.startCatchUp, "start a catch-up")
	addStep(phase == phaseFollowing, m.attachRecords, "send new records from now on")
	addStep(phase == phaseListing, m.listBlock, "list block %d", current.stream.block)
	addStep(phase == phaseReading, m.readBlock, "read block %d", current.stream.block)
	addStep(phase == phaseSending, m.sendBlock, "send block %d", current.stream.block)
	addStep(phase == phaseListing && current.stream.block > 0, m.saveProgress, "save the progress")
	addStep(remaining.detachments > 0 && isCatchingUp && current.stream.isAttached, detachRecords, "the backlog overflows")
	addStep(remaining.fallbacks > 0, m.fallBack, "compare all data, and send writes")
	addStep(remaining.baselines > 0 && phase == phaseWrites, m.startBaseline, "the secondary appends a baseline record")
	addStep(phase == phaseBaseline, m.finishBaseline, "the primary appends the baseline record")
	addStep(phase != phaseDisconnected, func(s *state) { s.stream = stream{} }, "the stream ends")
	addStep(remaining.promotions > 0, promoteSecondary, "promote the secondary")
	for index := range uint8(2) {
		r := &current.replicas[index]
		addStep(remaining.powerLosses+remaining.oldDisks > 0 && r.disk.contents != r.contents, func(s *state) { s.replicas[index].flush() }, "replica %d flushes", index)
		addStep(remaining.powerLosses > 0, func(s *state) { s.budget.powerLosses--; losePower(s, index) }, "replica %d loses power", index)
		addStep(remaining.oldDisks > 0 && !current.hasOldDisk, func(s *state) {
			s.oldDisk, s.oldDiskIndex, s.hasOldDisk = r.disk, index, true
		}, "copy the disk of replica %d", index)
	}
	addStep(remaining.oldDisks > 0 && current.hasOldDisk, m.restoreOldDisk, "replica %d restarts on the copy", current.oldDiskIndex)
}

func (s *state) drawBranchID() uint64 {
	s.lastBranchID++
	return uint64(s.lastBranchID)
}

// claimBranch precedes each record that r numbers itself.
func (m model) claimBranch(s *state, r *replica) {
	previous := r.getLineage()
	if r.ownsBranch || !m.has(ruleForkBeforeOwnRecord) && len(previous.Branches) > 0 {
		return
	}
	if !m.has(ruleForkBelowStaleRanges) {
		previous = previous.Finish()
	}
	r.saveLineage(previous.Fork(s.drawBranchID(), ring.Sequence(r.head)), m.has(ruleFlushBeforeFork))
	r.ownsBranch = true
}

func appendWrite(r *replica, block, value uint8) {
	r.head++
	r.blocks[block] = version{r.head, value}
}

// applyWrite is a secondary's part in the protocol that sends writes.
func (m model) applyWrite(s *state, block, value uint8) {
	if m.has(ruleForkAfterFallback) {
		m.claimBranch(s, &s.replicas[1])
	}
	appendWrite(&s.replicas[1], block, value)
}

func (m model) writeBlock(s *state, block uint8) {
	primary, secondary, stream := &s.replicas[0], &s.replicas[1], &s.stream
	s.budget.writes--
	s.lastValue, s.isAtBaseline = s.lastValue+1, false
	m.claimBranch(s, primary)
	appendWrite(primary, block, s.lastValue)
	if stream.phase == phaseWrites {
		m.applyWrite(s, block, s.lastValue)
	}
	if stream.isAttached {
		secondary.head, secondary.blocks[block], stream.sent = primary.head, primary.blocks[block], primary.head
	}
	if stream.phase == phaseSending && stream.block == block && (stream.isAttached || !m.has(ruleWatchOnlySentRecords)) {
		stream.isOvertaken = m.has(ruleDropOvertakenCopy)
	}
}

func (m model) startCatchUp(s *state) {
	primary, secondary := &s.replicas[0], &s.replicas[1]
	s.budget.catchUps--
	m.claimBranch(s, primary)
	previous := secondary.getLineage()
	if !m.has(ruleKeepStaleRanges) {
		previous = previous.Finish()
	}
	next := previous.Follow(ring.Sequence(secondary.head), primary.getLineage().Branches, ring.Sequence(primary.head))
	secondary.saveLineage(next, true)
	secondary.ownsBranch = false
	s.stream = stream{phase: phaseFollowing}
	for block := range m.blockCount {
		s.stream.staleSince[block] = uint8(next.Advance(base.DeviceOffset(block)).StaleRanges[0].Since)
	}
}

func (m model) attachRecords(s *state) {
	primary, secondary := &s.replicas[0], &s.replicas[1]
	first := primary.head + 1
	if m.has(ruleStartAboveSecondary) {
		first = max(first, secondary.head+1)
	}
	primary.head, secondary.head = first, max(secondary.head, first)
	s.stream.phase, s.stream.isAttached, s.stream.first, s.stream.sent = phaseListing, true, first, first
}

func (m model) listBlock(s *state) {
	stream := &s.stream
	isListed := func(r *replica) bool {
		number := r.blocks[stream.block].number
		seemsSent := number >= stream.first && number <= stream.sent
		return number > stream.staleSince[stream.block] && (!seemsSent || m.has(ruleListSentNumbers))
	}
	if isListed(&s.replicas[0]) || isListed(&s.replicas[1]) && m.has(ruleListSecondary) {
		stream.phase = phaseReading
	} else {
		m.finishBlock(s)
	}
}

func (model) readBlock(s *state) {
	s.stream.phase, s.stream.copy = phaseSending, s.replicas[0].blocks[s.stream.block]
}

func (m model) sendBlock(s *state) {
	stream := &s.stream
	if !stream.isOvertaken {
		s.replicas[1].blocks[stream.block] = stream.copy
	}
	m.finishBlock(s)
}

func (m model) finishBlock(s *state) {
	secondary := &s.replicas[1]
	s.stream.block++
	s.stream.phase, s.stream.copy, s.stream.isOvertaken = phaseListing, version{}, false
	if s.stream.block < m.blockCount {
		return
	}
	secondary.saveLineage(secondary.getLineage().Finish(), m.has(ruleFlushBeforeProgress))
	if s.stream.isAttached || !m.has(ruleRepeatAfterDetachment) {
		s.stream = stream{phase: phaseRecords, isAttached: true}
	} else {
		s.stream = stream{}
	}
}

func (m model) saveProgress(s *state) {
	secondary := &s.replicas[1]
	secondary.saveLineage(secondary.getLineage().Advance(base.DeviceOffset(s.stream.block)), m.has(ruleFlushBeforeProgress))
}

func detachRecords(s *state) {
	s.budget.detachments--
	s.stream.isAttached = false
}

func (m model) fallBack(s *state) {
	s.budget.fallbacks--
	for block := range m.blockCount {
		if value := s.replicas[0].blocks[block].value; s.replicas[1].blocks[block].value != value {
			m.applyWrite(s, block, value)
		}
	}
	s.stream = stream{phase: phaseWrites}
}

// startBaseline keeps the baseline's sequence in stream.first, and its branch in stream.sent.
func (m model) startBaseline(s *state) {
	s.budget.baselines--
	sequence := s.replicas[0].head + 1
	if m.has(ruleBaselineAboveBothHeads) {
		sequence = max(sequence, s.replicas[1].head+1)
	}
	s.stream = stream{phase: phaseBaseline, first: sequence, sent: uint8(s.drawBranchID())}
	m.appendBaseline(s, &s.replicas[1])
}

func (m model) finishBaseline(s *state) {
	m.appendBaseline(s, &s.replicas[0])
	s.stream, s.isAtBaseline = stream{phase: phaseWrites}, true
}

// appendBaseline stores the lineage first. If the record is then lost, the head lies before the only branch.
func (m model) appendBaseline(s *state, r *replica) {
	if m.has(ruleFlushBeforeBaseline) {
		r.flush()
	}
	r.saveLineage(lineage.NewBaseline(uint64(s.stream.sent), ring.Sequence(s.stream.first)), false)
	r.head, r.ownsBranch = max(r.head, s.stream.first), !m.has(ruleForkAfterBaseline)
}

func promoteSecondary(s *state) {
	s.budget.promotions--
	s.replicas[0], s.replicas[1], s.stream = s.replicas[1], s.replicas[0], stream{}
	if s.hasOldDisk {
		s.oldDiskIndex = 1 - s.oldDiskIndex
	}
}

func losePower(s *state, index uint8) {
	s.replicas[index].losePower()
	s.stream, s.isAtBaseline = stream{}, false
}

func (m model) restoreOldDisk(s *state) {
	s.budget.oldDisks--
	restored := &s.replicas[s.oldDiskIndex].disk
	restored.contents = s.oldDisk.contents
	if m.has(ruleStoreLineageWithData) {
		restored.lineage = s.oldDisk.lineage
	}
	losePower(s, s.oldDiskIndex)
	s.oldDisk, s.oldDiskIndex, s.hasOldDisk = disk{}, 0, false
}
