package mirror

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/unit/control"
	"github.com/fencefs/fencefs/internal/unit/mirror/stream"
	"github.com/fencefs/fencefs/internal/unit/store"
	"github.com/fencefs/fencefs/internal/unit/store/ring"
)

// maxStreamDelay is how long after the loss of a stream, or the start of an epoch, a repair waits for the next.
const maxStreamDelay = 3 * time.Second

// maxCounterLead covers the flushes in flight at a crash. Gaps are random within 2^40, so another history is this close once in 2^24.
const maxCounterLead = 1 << 16

// concurrentFetchCount hides the latency of the stream.
const concurrentFetchCount = 16

var (
	errNoStream     = errors.New("no mirror to repair it from")
	errNoIntactCopy = errors.New("the mirror has no intact copy of its last version")
	errUnprovenCopy = fmt.Errorf("%w, and may have another version", errNoIntactCopy)
	// errAmbiguousChecksum says that the secondary must not compare the checksum either, because it may be a CRC.
	errAmbiguousChecksum = fmt.Errorf("%w with the same CRC", errUnprovenCopy)
)

// Read fills buffer from the local store, and repairs corrupt blocks from the
// secondary. The data may be used once a later Confirm has passed.
func (v *Volume) Read(buffer []byte, offset base.DeviceOffset) error {
	return v.readWithRepair(len(buffer), v.repairBlockForHost, func() error { return v.store.Read(buffer, offset) })
}

// verifyRange fills buffer from the disk, since the page cache can have an intact copy of a block that is corrupt there.
func (v *Volume) verifyRange(buffer []byte, offset base.DeviceOffset, repair func(base.DeviceOffset) error) error {
	return v.readWithRepair(len(buffer), repair, func() error { return v.store.ReadUncached(buffer, offset) })
}

func (v *Volume) readWithRepair(length int, repair func(base.DeviceOffset) error, read func() error) error {
	return v.repairAndRetry(read(), length/base.BlockSize+2, repair, read)
}

// isBlockIntact reports whether the block at offset, which was corrupt, has been overwritten or repaired since.
func (v *Volume) isBlockIntact(offset base.DeviceOffset) bool {
	return v.store.ReadUncached(make([]byte, base.BlockSize), offset) == nil
}

// recoverChange handles the failure of change with err. Changing part of a block fails if that block is corrupt.
func (v *Volume) recoverChange(change stream.Message, err error) error {
	const maxPartialBlockCount = 2
	failureCount := int32(1)
	defer func() { v.failedChangeCount.Add(-failureCount) }()
	err = v.repairAndRetry(err, maxPartialBlockCount, v.repairBlockForHost, func() error {
		err := v.attemptChange(change)
		if err != nil {
			failureCount++
		}
		return err
	})
	if link := v.link.Load(); err != nil && link != nil {
		link.protocol.forwardFailedChange(change)
	}
	return err
}

// repairAndRetry repairs the block that err names and calls retry, at most maxRepairCount times.
func (v *Volume) repairAndRetry(err error, maxRepairCount int, repair func(base.DeviceOffset) error, retry func() error) error {
	for range maxRepairCount {
		corruption, ok := errors.AsType[*store.ChecksumError](err)
		if !ok {
			break
		}
		v.Statistics.CorruptBlockCount.Add(1)
		if repairErr := repair(corruption.Offset); repairErr != nil {
			return errors.Join(err, repairErr)
		}
		err = retry()
	}
	return err
}

// repairBlockForHost is repairBlock that outlasts a short break of the stream. A stream's own goroutines must not wait for the next.
func (v *Volume) repairBlockForHost(offset base.DeviceOffset) error {
	for {
		err := v.repairBlock(offset)
		if !errors.Is(err, errNoStream) && !errors.Is(err, errLinkLost) || !v.expectsStream() {
			return err
		}
		time.Sleep(reconnectInterval)
		if v.isBlockIntact(offset) {
			return nil
		}
	}
}

func (v *Volume) expectsStream() bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	p, isPrimary := v.role.(*primary)
	return isPrimary && p.assignment.Peer.Name != "" && (p.getState() == control.MirrorBlocked || time.Since(*p.streamEndTime.Load()) < maxStreamDelay || v.link.Load() != nil)
}

func (v *Volume) repairBlock(offset base.DeviceOffset) error {
	if link := v.link.Load(); link != nil && link != v.requiredLink.Load() {
		if link.CarriesRecords {
			return v.restoreProvenBlock(link, offset)
		}
		_, _ = v.fetchLastVersion(link, offset) // The store's first check can read its whole log, which no change must wait for.
	}
	defer v.locks.excludeChanges(base.NewRange(offset, base.BlockSize))()
	link := v.link.Load()
	if link == nil {
		return errNoStream
	}
	return v.restoreBlock(link, offset)
}

// fetchLastVersion returns the secondary's copy of a corrupt block. It is valid only while changes are excluded.
func (v *Volume) fetchLastVersion(link *link, offset base.DeviceOffset) ([]byte, error) {
	isInSync := link == v.requiredLink.Load()
	reply, err := link.call(stream.NewRangeMessage(stream.TypeFetch, base.NewRange(offset, base.BlockSize)))
	switch {
	case err != nil || isInSync:
	case link.mayHaveReadError(reply, offset) && v.store.GetHasher().HasCRCBlocks() && !v.getPeerHistory(link, offset).HasCRCVersions:
		err = errAmbiguousChecksum // An equal checksum would make the secondary keep a copy that may be outdated, and readable later.
	default:
		err = v.checkVersion(link, reply.Payload, offset)
	}
	if err == nil && len(reply.Payload) != base.BlockSize {
		err = errNoIntactCopy
	}
	return reply.Payload, err
}

// restoreBlock overwrites a corrupt block with the secondary's copy. The caller excludes changes.
func (v *Volume) restoreBlock(link *link, offset base.DeviceOffset) error {
	content, err := v.fetchLastVersion(link, offset)
	if err != nil {
		return err
	}
	return v.writeRepairedBlock(content, offset)
}

// restoreProvenBlock is restoreBlock for a ring whose secondary is not in sync.
// The checksum is the whole proof, so no change has to wait for that secondary.
func (v *Volume) restoreProvenBlock(link *link, offset base.DeviceOffset) error {
	if err := v.recoverChecksums(link, offset); err != nil {
		return err
	}
	content, err := v.fetchLastVersion(link, offset)
	defer v.locks.excludeChanges(base.NewRange(offset, base.BlockSize))()
	if v.isBlockIntact(offset) {
		return nil
	}
	if err == nil {
		err = v.checkVersion(link, content, offset)
	}
	if err != nil {
		return err
	}
	return v.writeRepairedBlock(content, offset)
}

// recoverChecksums offers the store the checksums of the secondary's copies, if it has lost that of the block at offset.
// It does so once for each region and stream, before a catch-up can invalidate those copies. Its errors are the stream's.
func (v *Volume) recoverChecksums(link *link, offset base.DeviceOffset) error {
	if checksum, _ := v.store.GetChecksum(offset); checksum != store.UnknownChecksum {
		return nil
	}
	const regionSize = ring.BlocksPerRegion * base.BlockSize
	region := base.NewRange(offset-offset%regionSize, regionSize).Intersect(v.getBounds())
	recovery, _ := link.checksumRecoveries.LoadOrStore(region.Start, sync.OnceValue(func() error {
		keys := v.store.GetHasher().ListKeys()
		checksums := make([][ring.BlocksPerRegion]ring.Checksum, len(keys)+1) // The last are the stored ones.
		var group errgroup.Group
		group.SetLimit(concurrentFetchCount)
		for index := range region.Length() / base.BlockSize { // A longer fetch would fail at one corrupt copy.
			group.Go(func() error {
				reply, err := link.call(stream.NewRangeMessage(stream.TypeFetch, base.NewRange(region.Start+base.DeviceOffset(index*base.BlockSize), base.BlockSize)))
				for keyIndex, key := range keys {
					checksums[keyIndex][index] = ring.ComputeBlockChecksum(key, reply.Payload)
				}
				checksums[len(keys)][index] = ring.Checksum(reply.Offset)
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
		if len(keys) == 1 { // They would only tell which function each block has.
			checksums = checksums[:1]
		}
		for keyIndex := range slices.Backward(checksums) {
			_ = v.store.GetRecordLog().RecoverChecksums(ring.BlockAt(offset), &checksums[keyIndex]) // The next read of the block reports a failure.
		}
		return nil
	}))
	return recovery.(func() error)()
}

func (v *Volume) writeRepairedBlock(content []byte, offset base.DeviceOffset) error {
	err := v.store.Write(content, offset)
	if err == nil {
		v.Statistics.RepairedBlockCount.Add(1)
		v.options.Logger.Warn("repaired a corrupt block from the mirror", "offset", offset)
	}
	return err
}

// hasPeerSavedBlock reports whether the peer has every change to the block at offset that was flushed before the store was opened.
//
// An unfinished resynchronization leaves the peer's counter below the primary's (see copyRanges). One
// by this process can raise it above OpenCounter, so the lowest that the peer has shown decides.
func (v *Volume) hasPeerSavedBlock(peerName string, offset base.DeviceOffset) bool {
	v.mutex.Lock()
	peerCounter, openCounter, stored := v.lowestPeerCounter, uint64(v.options.OpenCounter), v.options.Divergence
	v.mutex.Unlock()
	if peerCounter == 0 || openCounter == 0 { // The disk is empty, or its log is corrupt.
		return false
	}
	return isSameHistory(peerCounter, openCounter) ||
		stored != nil && stored.PeerName == peerName && isSameHistory(peerCounter, stored.PeerFlushCounter) && !stored.coversBlock(base.NewRange(offset, base.BlockSize))
}

// isSameHistory reports whether a peer with peerCounter has had the flush with counter. One that is far
// ahead may have crossed another gap of counters, as a primary whose history was discarded, and then lacks that flush.
func isSameHistory(peerCounter, counter uint64) bool {
	return peerCounter >= counter && peerCounter-counter <= maxCounterLead
}
