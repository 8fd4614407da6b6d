package simulation

import (
	"crypto/sha256"
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/unit/control"
)

// The checker performs many restores on copies: it takes the committed state for a
// backup, and later applies the shipped restore to that and to the units' disks as
// they are then, in the middle of whatever is happening. Some runs continue from one.

const maxBackupAge = 6 * time.Second

// writeRecord durably stores record number sequence of the reuse log, unless that exists. It returns the log's earlier length.
func (c command) writeRecord(sequence uint64, record metadata.ReuseRecord) (recordCount uint64, err error) {
	err = c.waitInQueue()
	if err != nil {
		return 0, err
	}
	records := &c.replica.disk.records
	recordCount = uint64(len(*records))
	if recordCount == sequence {
		*records = append(slices.Clip(*records), record)
	}
	return recordCount, c.replica.passBarrier(c.task)
}

// appendRecord adds record to the reuse log, zeroes its ranges and counts it. It first counts the record of an interrupted batch.
func (m *unitManager) appendRecord(t *task, record metadata.ReuseRecord) error {
	for m.isAppending {
		t.sleep(t.drawDuration(retryInterval))
	}
	m.isAppending = true
	defer func() { m.isAppending = false }()
	for {
		unit, _ := m.leader.state.GetUnit(m.unit.id)
		recordCount, err := loginAndExecute(m.initiator, t, func(c command) (uint64, error) { return c.writeRecord(unit.ZeroingCount, record) })
		batch := metadata.MarkZeroed{Unit: unit.ID}
		if recordCount == unit.ZeroingCount {
			batch.Ranges = record.Ranges
		}
		for _, blocks := range batch.Ranges {
			if err == nil {
				err = m.writeAndSettle(t, blocks, nil)
			}
		}
		if err == nil {
			err = submit(m.leader, t, batch)
		}
		if err != nil || recordCount == unit.ZeroingCount {
			return err
		}
		m.record("interrupted reuse record counted", m.unit.name)
	}
}

// recordMoves adds each move to the logs of its target and its source.
func (l *leader) recordMoves(t *task, id metadata.RelocationID, relocation metadata.Relocation, contents [][]*write) error {
	for index, move := range relocation.Moves {
		recorded := metadata.RecordedMove{Move: move, RelocationID: id, File: relocation.File, Checksum: computeChecksum(contents[index])}
		for _, unit := range []base.UnitID{move.Target.Unit, move.Source.Unit} {
			err := l.getManager(unit).appendRecord(t, metadata.ReuseRecord{Moves: []metadata.RecordedMove{recorded}})
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func computeChecksum(blocks []*write) uint32 { return crc32.ChecksumIEEE(fmt.Append(nil, blocks)) }

// scheduleRestore takes a backup, and checks its restore later.
func (c *checker) scheduleRestore() {
	backup, backupTime := c.state.Clone(), c.now
	c.schedule(c.drawDuration(maxBackupAge), func() {
		if !c.isBeforeRestore(backupTime) {
			c.checkRestore(backup, backupTime)
		}
	})
}

// readBlocks returns what extent holds on the newest replica according to state.
func (c *checker) readBlocks(state *metadata.State, extent base.Extent) []*write {
	if extent.State == base.NoneData {
		return []*write{nil}
	}
	newest := c.units[extent.Unit-1].findNewestReplica(state)
	return newest.cache[extent.Storage/base.BlockSize : extent.StorageRange().End/base.BlockSize]
}

// findNewestReplica returns the primary in state, unless that has lost its disk.
func (u *unit) findNewestReplica(state *metadata.State) *replica {
	primary := u.getPrimary(state)
	if primary.disk.designator != (control.Designator{}) {
		return primary.getPeer()
	}
	return primary
}

// checkRestore verifies that no file shows another's data, and that no block that
// a file has held since the backup has lost a saved write. It returns the restored state.
func (c *checker) checkRestore(backup *metadata.State, backupTime time.Duration) *metadata.State {
	input := metadata.RestoreInput{Term: c.state.Term() + metadata.RestoreTermGap, HighestKey: c.state.HighestKey(), Units: map[base.UnitID]metadata.RestoredUnit{}}
	for _, unit := range backup.ListUnits() {
		u := c.units[unit.ID-1]
		newest := u.findNewestReplica(c.state)
		input.Units[unit.ID] = metadata.RestoredUnit{
			Records: newest.disk.records[unit.GetReuseLogStart():], Replicas: u.newAddCommand().Replicas,
			Mirror: base.ReplicaSet{Epoch: newest.disk.epoch + restoreEpochGap, PrimaryIndex: newest.index},
		}
	}
	input.ComputeChecksum = func(extent base.Extent) (uint32, error) { return computeChecksum(c.readBlocks(c.state, extent)), nil }
	input.ComputeDigest = func(extent base.Extent) ([sha256.Size]byte, error) {
		return sha256.Sum256(fmt.Append(nil, c.readBlocks(c.state, extent))), nil
	}
	restored := backup.Clone()
	report, err := restored.PrepareRestore(input)
	if problems := restored.Check(); err != nil || len(problems) > 0 || len(report.MissingPaths) > 0 {
		c.reportFailure("the restore of the backup at %s gave %+v, the error %v and the problems %q", backupTime, report, err, problems)
	}
	for _, name := range fileNames {
		file, err := restored.Lookup(metadata.RootID, name)
		for index := 0; index < blocksPerFile && err == nil; index++ {
			address := blockAddress{file.ID, index}
			data := c.readBlocks(c.state, restored.MapExtents(file, address.getRange(), 1)[0])[0]
			if data != nil && data.blockAddress != address {
				c.reportFailure("the restore of the backup at %s shows the %s in file %d block %d", backupTime, data, file.ID, index)
			}
			if c.hasHeldBlock(backup, backupTime, address) && !slices.Contains(report.UncertainPaths, name) {
				c.checkRead("the restore of the backup at "+backupTime.String(), address, c.now, data)
			}
		}
	}
	c.record("restore verified", backupTime, report)
	if len(report.FollowedPaths) > 0 {
		c.record("restore followed a relocation")
	}
	return restored
}

// hasHeldBlock reports whether backup maps a block that has been neither discarded nor deleted since.
func (c *checker) hasHeldBlock(backup *metadata.State, backupTime time.Duration, address blockAddress) bool {
	file, _ := backup.GetFile(address.file)
	_, err := c.state.GetFile(address.file)
	return err == nil && backup.MapExtents(file, address.getRange(), 1)[0].State != base.NoneData &&
		!slices.ContainsFunc(c.writes[address], func(w *write) bool { return w.isDiscard && w.saveTime >= backupTime })
}
