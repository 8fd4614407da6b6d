package archive_test

import "github.com/fencefs/fencefs/test/models/checker"

type successors = checker.Successors[state]

func (m model) AddSuccessors(s *state, next *successors) {
	for image := range uint8(imageCount) {
		m.addRequests(s, next, image)
		m.addReply(s, next, image)
	}
	for unit := range uint8(unitCount) {
		m.addArchiveSteps(s, next, unit)
	}
	m.addZeroingSteps(s, next)
	m.addFaults(s, next)
	if s.confirmed != s.leader {
		n := *s
		n.confirmed = n.leader
		next.Add(&n, "the servers confirm entry %d", n.leader.index)
	}
}

// setExtent logs that image maps block, or nothing, and frees its previous block.
func (d *metadata) setExtent(image, block uint8) {
	if previous := d.extents[image]; previous != noBlock {
		d.statuses[previous] = blockDirty
	}
	if d.extents[image] = block; block != noBlock {
		d.statuses[block] = blockCommitted
	}
	d.index++
	d.requiredIndex = d.index
}

func (g *guest) beginRequest(version uint8) {
	g.isWaiting, g.pendingVersion = true, version
	g.allowedVersions |= 1 << version
}

// mayReply is rule 3: one archive has every change of an extent.
func (m model) mayReply(s *state, image uint8) bool {
	index, block := s.leader.requiredIndex, s.leader.extents[image]
	_, currentCount := s.countMembers(index)
	switch {
	case s.confirmed.index < index:
		return false
	case m.withoutReplyWait:
		return true
	case m.repliesWaitForOwnUnit && block != noBlock:
		return s.hasEntry(block, index)
	default:
		return currentCount > 0
	}
}

func (m model) addRequests(s *state, next *successors, image uint8) {
	if s.guests[image].isWaiting || s.requestCount == m.maxRequestCount {
		return
	}
	begun, block := *s, s.leader.extents[image]
	begun.requestCount++
	written := begun
	written.guests[image].lastVersion++
	data := content{image, written.guests[image].lastVersion}
	for target, status := range s.leader.statuses {
		switch {
		case status != blockZeroed || uint8(target) == s.silentUnit:
		case block == noBlock:
			n := written
			n.disks[target].block = data
			n.leader.setExtent(image, uint8(target))
			n.guests[image].beginRequest(data.version)
			next.AddInput(&n, "image %d writes block %d and commits it", image, uint8(target))
		case block != s.silentUnit:
			n := begun
			n.disks[target].block = n.disks[block].block
			n.leader.setExtent(image, uint8(target))
			next.AddInput(&n, "image %d is relocated to block %d", image, uint8(target))
		}
	}
	if block == noBlock {
		return
	}
	if block != s.silentUnit && m.mayReply(s, image) { // The guest needs a layout.
		written.disks[block].block, written.guests[image].allowedVersions = data, 1<<data.version
		next.AddInput(&written, "image %d saves an overwrite of block %d", image, block)
	}
	begun.leader.setExtent(image, noBlock)
	begun.guests[image].beginRequest(0)
	next.AddInput(&begun, "image %d discards block %d", image, block)
}

func (m model) addReply(s *state, next *successors, image uint8) {
	if g := s.guests[image]; g.isWaiting && m.mayReply(s, image) {
		n := *s
		n.guests[image] = guest{allowedVersions: 1 << g.pendingVersion, lastVersion: g.lastVersion}
		next.Add(&n, "image %d gets its reply", image)
	}
}

func (m model) addArchiveSteps(s *state, next *successors, unit uint8) {
	source := s.confirmed
	if m.withoutConfirmation {
		source = s.leader
	}
	isMember, isSilent := s.leader.isMember[unit], unit == s.silentUnit
	memberCount, _ := s.countMembers(0)
	isJoining := !isMember && memberCount < memberTarget
	n := *s
	switch {
	case isSilent:
		if isMember && memberCount > 1 && !m.withoutReplacement {
			n.leader.isMember[unit] = false
			n.leader.index++
			next.Add(&n, "the leader drops unit %d from the set", unit)
		}
	case isJoining: // Its label is written after the entry, so it may still have no archive, or an outdated one.
		n.leader.isMember[unit] = true
		n.leader.index++
		next.Add(&n, "unit %d joins the set", unit)
	case isMember && !s.hasEntry(unit, source.index):
		n.disks[unit].hasArchive, n.disks[unit].archive = true, source
		next.Add(&n, "unit %d archives entry %d", unit, source.index)
	}
	if m.comparesMarks && !isSilent && s.disks[unit].markIndex < s.leader.index {
		n = *s
		n.disks[unit].markIndex = n.leader.index
		next.Add(&n, "unit %d gets mark %d", unit, n.leader.index)
	}
}

// mayZero is rule 4: every member has the free.
func (m model) mayZero(s *state) bool {
	memberCount, currentCount := s.countMembers(s.leader.index)
	return s.confirmed == s.leader && (currentCount == memberCount || m.zeroingWaitsForOneMember && currentCount > 0 || m.withoutZeroingWait)
}

func (m model) addZeroingSteps(s *state, next *successors) {
	n, block := *s, s.zeroingBlock
	switch {
	case s.zeroingPhase == zeroingIdle:
		for block := range uint8(blockCount) {
			if s.leader.statuses[block] == blockDirty && block != s.silentUnit && m.mayZero(s) {
				n = *s
				n.zeroingPhase, n.zeroingBlock, n.zeroingIndex = zeroingStarted, block, s.leader.index
				n.disks[block].startedIndex = n.zeroingIndex
				next.Add(&n, "the label of unit %d says that a zeroing starts at entry %d", block, n.zeroingIndex)
			}
		}
	case s.zeroingPhase == zeroingCompleted:
		n.leader.statuses[block], n.leader.zeroingIndexes[block] = blockZeroed, n.zeroingIndex
		n.leader.index++
		n.zeroingPhase, n.zeroingBlock, n.zeroingIndex = zeroingIdle, 0, 0
		next.Add(&n, "block %d is logged as zeroed", block)
	case block == s.silentUnit:
	case s.zeroingPhase == zeroingStarted:
		n.zeroingPhase, n.disks[block].block = zeroingFlushed, content{}
		next.Add(&n, "block %d is zeroed", block)
	default:
		n.zeroingPhase, n.disks[block].completedIndex = zeroingCompleted, n.zeroingIndex
		next.Add(&n, "the label of unit %d says that the zeroing is complete", block)
	}
}

func (m model) addFaults(s *state, next *successors) {
	for unit := range uint8(unitCount) {
		n := *s
		if s.silentUnit == unit {
			n.silentUnit = noUnit
			next.AddInput(&n, "unit %d returns", unit)
		} else if s.silentUnit == noUnit && s.silenceCount < m.maxSilenceCount {
			n.silentUnit, n.silenceCount = unit, n.silenceCount+1
			next.AddInput(&n, "unit %d falls silent", unit)
		}
	}
	if m.copiesDisk && !s.hasOldDisk {
		n := *s
		n.hasOldDisk, n.oldDisk = true, n.disks[0]
		next.AddInput(&n, "the disk of unit 0 is copied")
	}
	if s.revertCount < m.maxRevertCount && s.confirmed != s.leader {
		n := *s
		n.revertCount++
		n.hasServerBackup, n.serverBackup, n.leader = true, n.leader, n.confirmed
		n.zeroingPhase, n.zeroingBlock, n.zeroingIndex = zeroingIdle, 0, 0
		for image, block := range s.leader.extents {
			if block != noBlock && n.leader.statuses[block] == blockZeroed { // Its provisional extent is freed.
				n.leader.statuses[block] = blockDirty
				n.leader.index++
			}
			if block != n.leader.extents[image] {
				n.guests[image].isWaiting, n.guests[image].pendingVersion = false, 0
			}
		}
		next.AddInput(&n, "a revert drops the entries after %d", n.confirmed.index)
	}
}

// FindDeadlock requires that one silent unit stalls neither a reply nor the zeroing of another unit.
func (m model) FindDeadlock(s *state) string {
	for _, g := range s.guests {
		if g.isWaiting {
			return "a reply waits for ever"
		}
	}
	for block, status := range s.leader.statuses {
		if status == blockDirty && uint8(block) != s.silentUnit && s.zeroingPhase == zeroingIdle {
			return "a zeroing waits for ever"
		}
	}
	return ""
}
