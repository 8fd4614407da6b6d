package mirror

import (
	"errors"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/unit/store"
)

const (
	maxCopyBlockCount = 128
	// concurrentReadCount hides the latency of the disks and the network.
	concurrentReadCount = 32
)

type copyBuffer struct {
	data     [maxCopyBlockCount * base.BlockSize]byte
	versions [maxCopyBlockCount]store.Change
}

var copyBuffers = sync.Pool{New: func() any { return new(copyBuffer) }}

// copyBlocks sends link the current versions of up to maxCopyBlockCount ascending blocks, with their change numbers.
func (p *primary) copyBlocks(link *link, blocks []store.BlockNumber) (dataSize int, err error) {
	if len(blocks) == 0 {
		return 0, nil
	}
	buffer := copyBuffers.Get().(*copyBuffer)
	defer copyBuffers.Put(buffer)
	w := p.sequencer.startWatch(blocks...)
	defer p.sequencer.stopWatch(w)
	versions, err := buffer.readVersions(p.volume.store, blocks)
	if err != nil {
		return 0, err
	}
	for _, version := range versions {
		if version.Kind != store.ChangeInvalidate {
			continue
		}
		// A repair is a new record, so w then drops this version. Otherwise an older copy must give an error too.
		err := p.repairBlock(version.Block)
		if errors.Is(err, errNoIntactCopy) {
			p.volume.options.Logger.Error("a corrupt block is lost until it is overwritten", "offset", version.Block.Offset(), "error", err)
		} else if err != nil {
			return 0, err
		}
	}
	dataSize = p.sequencer.sendCopies(link, w, versions)
	p.volume.copiedBytes.Add(uint64(dataSize))
	return dataSize, nil
}

// readVersions reads each run of consecutive blocks with one call.
func (b *copyBuffer) readVersions(source store.Store, blocks []store.BlockNumber) ([]store.Change, error) {
	var group errgroup.Group
	group.SetLimit(concurrentReadCount)
	for next := 0; next < len(blocks); {
		first, end := next, next+1
		for end < len(blocks) && blocks[end] == blocks[end-1]+1 {
			end++
		}
		group.Go(func() error {
			return source.ReadVersions(b.data[first*base.BlockSize:end*base.BlockSize], blocks[first], b.versions[first:end])
		})
		next = end
	}
	return b.versions[:len(blocks)], group.Wait()
}
