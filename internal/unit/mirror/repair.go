package mirror

import (
	"cmp"
	"errors"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/unit/store"
)

var errNoIntactCopy = errors.New("the mirror has no intact copy of its last version")

// Read fills buffer from the local store, and repairs corrupt blocks from the
// secondary. The data may be used once a later Confirm has passed.
func (v *Volume) Read(buffer []byte, offset base.DeviceOffset) error {
	read := func() error { return v.store.Read(buffer, offset) }
	return v.repairAndRetry(read(), len(buffer)/base.BlockSize+2, read)
}

// recoverChange handles the failure of change with err. Changing part of a block fails if that block is corrupt.
func (v *Volume) recoverChange(change record, err error) error {
	const maxPartialBlockCount = 2
	err = v.repairAndRetry(err, maxPartialBlockCount, func() error { return v.attemptChange(change) })
	if link := v.link.Load(); err != nil && link != nil && change.recordType == recordWrite {
		// The secondary gets the sectors that were written, or a promotion would revert data that
		// a host has read. What cannot be read here has not been read by a host either.
		extent, buffer := change.getRange(), make([]byte, base.BlockSize)
		for offset := extent.Start - extent.Start%base.BlockSize; offset < extent.End; offset += base.BlockSize {
			_ = v.copyRange(link, base.NewRange(offset, base.BlockSize), buffer)
		}
	}
	return err
}

// repairAndRetry repairs the block that err names and calls retry, at most maxRepairCount times.
func (v *Volume) repairAndRetry(err error, maxRepairCount int, retry func() error) error {
	for range maxRepairCount {
		corruption, ok := errors.AsType[*store.ChecksumError](err)
		if !ok {
			break
		}
		v.Statistics.CorruptBlockCount.Add(1)
		if repairErr := v.repairBlock(corruption.Offset); repairErr != nil {
			return errors.Join(err, repairErr)
		}
		err = retry()
	}
	return err
}

func (v *Volume) repairBlock(offset base.DeviceOffset) error {
	defer v.locks.excludeChanges(base.NewRange(offset, base.BlockSize))()
	link := v.link.Load()
	if link == nil {
		return errors.New("no mirror to repair it from")
	}
	return v.restoreBlock(link, offset)
}

// restoreBlock overwrites a corrupt block with the secondary's copy. A secondary that is
// not in sync may have an older version, which the checksum exposes. The caller excludes changes.
func (v *Volume) restoreBlock(link *link, offset base.DeviceOffset) error {
	isInSync := link == v.requiredLink.Load()
	reply, err := link.call(newRangeRecord(recordFetch, base.NewRange(offset, base.BlockSize)))
	if err != nil {
		return err
	}
	isCurrent := len(reply.payload) == base.BlockSize
	if isCurrent && !isInSync {
		isCurrent, err = v.store.MatchesChecksum(reply.payload, offset)
	}
	if err != nil || !isCurrent {
		return cmp.Or(err, errNoIntactCopy)
	}
	err = v.store.Write(reply.payload, offset)
	if err == nil {
		v.Statistics.RepairedBlockCount.Add(1)
		v.options.Logger.Warn("repaired a corrupt block from the mirror", "offset", offset)
	}
	return err
}
