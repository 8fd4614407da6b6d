package archive_test

// restore is one way in which the units can be found after the loss of every server.
type restore struct {
	disks       [unitCount]disk
	isReachable [unitCount]bool
	usesOldDisk bool
}

func (m model) FindViolation(s *state) string {
	for reachableUnits := 1; reachableUnits < 1<<unitCount; reachableUnits++ {
		r := restore{disks: s.disks}
		for unit := range r.isReachable {
			r.isReachable[unit] = reachableUnits&(1<<unit) != 0
		}
		if violation := m.checkRestore(s, r); violation != "" {
			return violation
		}
		if s.hasOldDisk {
			r.disks[0], r.usesOldDisk = s.oldDisk, true
			if violation := m.checkRestore(s, r); violation != "" {
				return violation
			}
		}
	}
	return ""
}

// selectState is rule 6: the newest archive wins, and no backup replaces it unless that backup is confirmed.
func (m model) selectState(s *state, r restore) (selected metadata, isFound bool) {
	for unit, d := range r.disks {
		if r.isReachable[unit] && d.hasArchive && (!isFound || d.archive.index > selected.index && !m.withoutNewestArchive) {
			selected, isFound = d.archive, true
		}
	}
	if m.prefersLongerBackup && s.hasServerBackup && s.serverBackup.index >= selected.index {
		return s.serverBackup, true
	}
	return selected, isFound
}

func (m model) checkRestore(s *state, r restore) string {
	selected, isFound := m.selectState(s, r)
	if !isFound {
		return ""
	}
	var lacksUnit, isOutdated bool
	hasEveryDisk, hasCurrentMember := !r.usesOldDisk, false
	for unit, d := range r.disks {
		if !r.isReachable[unit] {
			hasEveryDisk = false
			lacksUnit = lacksUnit || unit < blockCount || !m.withoutUnreachableFlag
			continue
		}
		isOutdated = isOutdated || d.startedIndex > selected.index && !m.withoutZeroingStamp || d.markIndex > selected.index
		hasCurrentMember = hasCurrentMember || s.leader.isMember[unit] && s.silenceCount == 0 && !r.usesOldDisk
	}
	switch {
	case isOutdated && hasEveryDisk:
		return "a restore with every disk needs --accept-data-loss"
	case isOutdated && hasCurrentMember:
		return "a restore from a member needs --accept-data-loss"
	case isOutdated:
		return ""
	}
	for image, block := range selected.extents {
		var data content
		if block != noBlock && r.isReachable[block] && !m.mayHaveHadAnotherOwner(selected, r.disks[block], block) {
			data = r.disks[block].block
		}
		switch {
		case data.version != 0 && int(data.image) != image:
			return "an image shows another image's data"
		case !lacksUnit && !r.usesOldDisk && s.guests[image].allowedVersions&(1<<data.version) == 0:
			return "a restore without a flag loses a saved write or a discard"
		}
	}
	return ""
}

// mayHaveHadAnotherOwner is rule 7: the disk lacks the zeroing that preceded the block's allocation.
func (m model) mayHaveHadAnotherOwner(selected metadata, d disk, block uint8) bool {
	if m.withoutCompletedStamp {
		d.completedIndex = d.startedIndex
	}
	return selected.zeroingIndexes[block] > d.completedIndex && !m.withoutOldDiskHoles
}
