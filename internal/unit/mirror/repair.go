package mirror

import (
	"errors"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/unit/store"
)

var errNoIntactCopy = errors.New("no mirror has an intact copy of its last version")

// Read fills buffer from the local store, and repairs corrupt blocks from a
// secondary. The data may be used once a later Confirm has passed.
func (v *Volume) Read(buffer []byte, offset base.DeviceOffset) error {
	read := func() error { return v.store.Read(buffer, offset) }
	return v.repairAndRetry(read(), len(buffer)/base.BlockSize+2, read)
}

// repairAndRetry repairs the block that err names and calls retry, at most maxRepairCount times.
func (v *Volume) repairAndRetry(err error, maxRepairCount int, retry func() error) error {
	for range maxRepairCount {
		corruption, ok := errors.AsType[*store.ChecksumError](err)
		if !ok {
			break
		}
		v.Statistics.CorruptBlockCount.Add(1)
		repairErr := v.primary.Load().repairBlock(store.BlockAt(corruption.Offset))
		if repairErr != nil {
			return errors.Join(err, repairErr)
		}
		err = retry()
	}
	return err
}

// repairBlock overwrites a corrupt block with a secondary's copy.
func (p *primary) repairBlock(block store.BlockNumber) error {
	w := p.sequencer.startWatch(block)
	defer p.sequencer.stopWatch(w)
	for _, link := range p.sequencer.links.list() {
		isCurrent := link.getPhase() >= phaseCurrent
		reply, err := link.call(newRangeRecord(recordFetch, base.NewRange(block.Offset(), base.BlockSize)))
		if err != nil || len(reply.payload) != base.BlockSize || !isCurrent && !p.matchesChecksum(block, reply.payload) {
			continue
		}
		err = p.sequencer.appendRepair(w, reply.payload)
		if err == nil {
			p.volume.Statistics.RepairedBlockCount.Add(1)
			link.replicator.logger.Warn("repaired a corrupt block from the mirror", "offset", block.Offset())
		}
		return err
	}
	return errNoIntactCopy
}

// matchesChecksum exposes an older version, which a secondary may have during its resynchronization.
func (p *primary) matchesChecksum(block store.BlockNumber, data []byte) bool {
	var versions [1]store.Change
	err := p.volume.store.ReadVersions(nil, block, versions[:])
	version := &versions[0]
	return err == nil && version.Number != store.MaxSequence && version.Checksum == store.ComputeChecksum(data)
}
