package metadata

import (
	"maps"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata/table"
)

// tallies are derived from the tables, so they are in no snapshot and no command updates them.
type tallies struct {
	hostUsage [ResourceCount]table.Tally[string]
	// stateRows counts the opens, locks, layouts and claims of a file, which its commands scan.
	stateRows          table.Tally[base.FileID]
	fragments          table.Tally[base.FileID] // See maxFragmentSize.
	unalignedExtents   table.Tally[base.FileID] // See MaxUnalignedExtentsPerImage.
	provisionalExtents table.Tally[base.FileID]
	// imageWeights sums File.getPlacementWeight by home unit.
	imageWeights table.Tally[base.UnitID]
	ownUnitCount int
	unitFiles    table.Tally[string] // By encodeUnitFile.
	unitLoads    table.Tally[int64]  // By encodeUnitPeriod.

	archiveMembers table.Tally[base.UnitID]
}

func (t *tallies) listFileTallies() []*table.Tally[base.FileID] {
	return []*table.Tally[base.FileID]{&t.stateRows, &t.fragments, &t.unalignedExtents, &t.provisionalExtents}
}

func (t *tallies) copyFrom(source *tallies) {
	t.imageWeights.CopyFrom(&source.imageWeights)
	t.unitFiles.CopyFrom(&source.unitFiles)
	t.unitLoads.CopyFrom(&source.unitLoads)
	t.archiveMembers.CopyFrom(&source.archiveMembers)
	t.ownUnitCount = source.ownUnitCount
	for resource := range ResourceCount {
		t.hostUsage[resource].CopyFrom(&source.hostUsage[resource])
	}
	for index, tally := range source.listFileTallies() {
		t.listFileTallies()[index].CopyFrom(tally)
	}
}

func (t *tallies) isEqual(other *tallies) bool {
	isEqual := t.ownUnitCount == other.ownUnitCount && maps.Equal(maps.Collect(t.imageWeights.All()), maps.Collect(other.imageWeights.All()))
	isEqual = isEqual && maps.Equal(maps.Collect(t.unitFiles.All()), maps.Collect(other.unitFiles.All()))
	isEqual = isEqual && maps.Equal(maps.Collect(t.unitLoads.All()), maps.Collect(other.unitLoads.All()))
	isEqual = isEqual && maps.Equal(maps.Collect(t.archiveMembers.All()), maps.Collect(other.archiveMembers.All()))
	for resource := range ResourceCount {
		isEqual = isEqual && maps.Equal(maps.Collect(t.hostUsage[resource].All()), maps.Collect(other.hostUsage[resource].All()))
	}
	for index, tally := range other.listFileTallies() {
		isEqual = isEqual && maps.Equal(maps.Collect(t.listFileTallies()[index].All()), maps.Collect(tally.All()))
	}
	return isEqual
}

// observeTables keeps the tallies, requiredChange and unitChanges current. The rows of a client are deleted before it is.
func (s *State) observeTables() {
	charge := func(host string, resource Resource, amount int64) {
		if host != "" { // The operator, or a row from before version 2.
			s.tallies.hostUsage[resource].Add(host, amount)
		}
	}
	chargeRow := func(host string, resource Resource, file base.FileID, rangeCount int, sign int64) {
		charge(host, resource, sign)
		charge(host, ResourceRanges, sign*int64(rangeCount))
		s.tallies.stateRows.Add(file, sign)
	}
	s.entriesByName.Observe(func(directory base.FileID, _ string, entry DirectoryEntry, sign int64) {
		charge(entry.Creator, ResourceFiles, sign*entry.Weight)
		s.requiredChange.addFile(directory)
		s.requiredChange.addFileAndRoot(entry.File)
	})
	s.opens.Observe(func(file base.FileID, _ StateNumber, open Open, sign int64) {
		chargeRow(s.getClientHost(open.Client), ResourceOpens, file, 0, sign)
	})
	s.locks.Observe(func(file base.FileID, _ StateNumber, lock lockState, sign int64) {
		chargeRow(s.getClientHost(lock.Client), ResourceOpens, file, lock.countRanges(), sign)
	})
	s.layouts.Observe(func(file base.FileID, _ base.Key, layout Layout, sign int64) {
		chargeRow(layout.Host, ResourceLayouts, file, layout.countRanges(), sign)
		charge(layout.Host, ResourceWritableExtents, sign*layout.WritableExtentCount)
	})
	s.claims.Observe(func(file base.FileID, owner ownerID, claimed claim, sign int64) {
		chargeRow(owner.getHost(), ResourceLayouts, file, len(claimed.Ranges), sign)
	})
	s.claimBitmaps.Observe(func(key claimKey, _ base.FileOffset, _ claimBitmap, sign int64) {
		s.tallies.hostUsage[ResourceClaimBitmaps].Add(key.getHost(), sign) // The limit also applies without a host.
	})
	s.clientOwners.Observe(func(id ownerID, owner clientOwner, sign int64) {
		if owner.FencedVerifier != nil {
			charge(id.getHost(), ResourceLayouts, sign)
		}
	})
	s.sessions.Observe(func(client base.ClientID, _ uint64, session Session, sign int64) {
		charge(s.getClientHost(client), ResourceSlots, sign*int64(session.SlotCount))
	})
	s.slots.Observe(func(_ uint64, _ uint32, stored slot, sign int64) {
		charge(stored.Host, ResourceReplyBytes, sign*stored.countBytes())
	})
	s.attachments.Observe(func(_ base.FileID, _ base.AttachmentID, attachment Attachment, sign int64) {
		charge(attachment.Host, ResourceAttachments, sign)
	})
	s.fileLoads.Observe(s.tallies.observeLoad)
	s.deletedFiles.Observe(s.tallies.observeHome)
	s.hiddenFiles.Observe(s.tallies.observeHome)
	s.usage.Observe(func(id base.FileID, unit base.UnitID, _ uint64, sign int64) { s.tallies.addUnitFile(unit, id, sign) })
	s.files.Observe(func(id base.FileID, file File, sign int64) {
		s.tallies.observeHome(id, file, sign)
		s.tallies.imageWeights.Add(file.HomeUnit, sign*file.getPlacementWeight())
		s.requiredChange.observeFile(file, sign)
	})
	s.units.Observe(func(id base.UnitID, unit Unit, sign int64) {
		if s.unitChanges.IDs = append(s.unitChanges.IDs, id); !unit.ThirdParty {
			s.tallies.ownUnitCount += int(sign)
		}
		if unit.Archive.IsMember {
			s.tallies.archiveMembers.Add(id, sign)
		}
	})
	s.layerTransfers.Observe(func(id base.FileID, _ LayerTransfer, _ int64) { s.requiredChange.addFile(id) })
	s.layers.Observe(func(_ LayerID, layer Layer, sign int64) {
		s.tallies.observeLayer(layer, sign)
		s.requiredChange.addFile(layer.File)
	})
	s.snapshotsByName.Observe(func(_ base.FileID, _ string, snapshot base.FileID, _ int64) {
		s.requiredChange.addFileAndRoot(snapshot)
	})
	countExtent := func(file base.FileID, start base.FileOffset, row extentRow, sign int64) {
		s.tallies.fragments.Add(file, sign*row.countFragments())
		s.tallies.unalignedExtents.Add(file, sign*row.countUnaligned(start))
	}
	s.committed.rows.Observe(func(file base.FileID, start base.FileOffset, row extentRow, sign int64) {
		countExtent(file, start, row, sign)
		s.requiredChange.addFile(file)
	})
	s.provisional.rows.Observe(func(file base.FileID, start base.FileOffset, row extentRow, sign int64) {
		countExtent(file, start, row, sign)
		s.tallies.provisionalExtents.Add(file, sign)
	})
}

// recountTallies recomputes the tallies, for tables that were loaded.
func (s *State) recountTallies() {
	s.tallies = tallies{}
	for _, t := range s.listTables() {
		if t != table.OfGrouped(&s.committed.rows) {
			t.ReplayRows()
		}
	}
	// One update per file, not per extent, saves seconds of a large cluster's restart.
	var file base.FileID
	var fragmentCount, unalignedCount int64
	addCounts := func() {
		s.tallies.fragments.Add(file, fragmentCount)
		s.tallies.unalignedExtents.Add(file, unalignedCount)
	}
	for row := range s.committed.rows.All() {
		if row.Group != file {
			addCounts()
			file, fragmentCount, unalignedCount = row.Group, 0, 0
		}
		fragmentCount += row.Value.countFragments()
		unalignedCount += row.Value.countUnaligned(row.Key)
	}
	addCounts()
	s.requiredChange = requiredChange{}
}

func (c *checker) checkTallies() {
	c.checkUnitFiles()
	recounted := c.Clone()
	recounted.recountTallies()
	if !c.tallies.isEqual(&recounted.tallies) {
		c.report("the usage of hosts or files differs from their rows")
	}
}

// UnitCounts counts all units, and those that are not third-party.
type UnitCounts struct{ Total, Own int }

// CountUnits takes constant time.
func (s *State) CountUnits() UnitCounts { return UnitCounts{s.units.Len(), s.tallies.ownUnitCount} }

// ListArchiveMembers returns the units with UnitArchive.IsMember, without a scan of the others.
func (s *State) ListArchiveMembers() (ids []base.UnitID) {
	for id := range s.tallies.archiveMembers.All() {
		ids = append(ids, id)
	}
	return ids
}
