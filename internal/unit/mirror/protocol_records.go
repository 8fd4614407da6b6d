package mirror

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/datahash"
	"github.com/fencefs/fencefs/internal/unit/mirror/records"
	"github.com/fencefs/fencefs/internal/unit/mirror/stream"
	"github.com/fencefs/fencefs/internal/unit/store"
	"github.com/fencefs/fencefs/internal/unit/store/ring"
)

// recordProtocol is fencefs-mirror/3 or /4, between two ring stores. The store itself passes its records to sender.
type recordProtocol struct {
	volume *Volume
	link   *link
	sender *records.Sender
}

func newRecordProtocol(v *Volume, link *link) recordProtocol {
	return recordProtocol{v, link, records.NewSender(records.SenderOptions{
		Log: v.store.GetRecordLog(), GetBounds: v.getBounds, Outbox: link.Outbox, Call: link.call, RepairBlock: v.repairCopiedBlock,
		GetKeys:        func() (own, peer datahash.Key) { return link.ownKey, link.peerKey },
		BytesPerSecond: v.options.ResyncBytesPerSecond, CopiedBytes: &v.copiedBytes, Offset: &v.resyncOffset,
	})}
}

func (p recordProtocol) copyStaleData(ctx context.Context) error {
	p.volume.changes.Store(nil)
	p.volume.link.Store(p.link)
	return p.sender.RunPass(ctx)
}

func (p recordProtocol) copyRanges(ctx context.Context, ranges []base.DeviceRange) error {
	return p.sender.CopyRanges(ctx, ranges...)
}

func (p recordProtocol) requireChanges() bool { return p.sender.RequireRecords() }

func (p recordProtocol) forwardsWithoutWaiting() bool { return p.sender.IsDelivering() }

func (recordProtocol) forwardChange(stream.Message)       {}
func (recordProtocol) forwardFailedChange(stream.Message) {}
func (recordProtocol) noteFlush(uint64)                   {}

func (p recordProtocol) copyChunk(ctx context.Context, content chunkContent) error {
	return p.sender.CopyRanges(ctx, content.extent)
}

func (p recordProtocol) copyHoles(ctx context.Context, extent base.DeviceRange) error {
	return p.sender.CopyHole(ctx, extent)
}

func (p recordProtocol) end() { p.sender.Detach() }

// repairCopiedBlock implements records.SenderOptions.RepairBlock.
func (v *Volume) repairCopiedBlock(offset base.DeviceOffset) (records.RepairOutcome, error) {
	err := v.store.Read(make([]byte, base.BlockSize), offset)
	corruption, isCorrupt := errors.AsType[*store.ChecksumError](err)
	if !isCorrupt {
		return records.RepairSucceeded, err
	}
	v.Statistics.CorruptBlockCount.Add(1)
	err = v.repairBlock(offset)
	if errors.Is(err, errUnprovenCopy) {
		_, tableError := v.store.GetChecksum(offset)
		err = cmp.Or(tableError, err)
	}
	outcome := records.RepairFailedPeerUnproven
	switch _, isTableUnreadable := errors.AsType[*store.ChecksumError](err); {
	case errors.Is(err, errAmbiguousChecksum):
		outcome = records.RepairFailedChecksumAmbiguous
	case isTableUnreadable && v.mayGiveUpTable(offset), errors.Is(err, errUnprovenCopy):
	case errors.Is(err, errNoIntactCopy):
		outcome = records.RepairFailedPeerCurrent
	default:
		return records.RepairSucceeded, err
	}
	return outcome, v.reportUncopiedBlock(corruption)
}

// tableRetryDuration is how long a catch-up fails at an unreadable page of the table. Once it is readable, it identifies the peer's copies.
const tableRetryDuration = 5 * time.Second

// mayGiveUpTable reports whether a catch-up continues without the unreadable checksum of the block at offset.
// The secondary then saves its copy as unproven, and gets the block once the primary can read it.
func (v *Volume) mayGiveUpTable(offset base.DeviceOffset) bool {
	firstTime, _ := v.tableFailureTimes.LoadOrStore(ring.BlockAt(offset)/ring.BlocksPerRegion, time.Now())
	return time.Since(firstTime.(time.Time)) > tableRetryDuration && v.unreadableBlocks.countBlocks() < maxUnreadableBlockCount
}

// acceptsRecords reports whether this replica can be either end of fencefs-mirror/3.
func (v *Volume) acceptsRecords() bool { return v.store.GetRecordLog() != nil }

// PermitRecords lets this replica, as a primary, offer fencefs-mirror/3 from now on.
func (v *Volume) PermitRecords() { v.permitRecords() }

func (v *Volume) offersRecords() bool { return v.acceptsRecords() && v.recordPermission.Err() != nil }

// shareBaseline gives both replicas of a synchronized writeProtocol the same lineage, so that
// a later recordProtocol copies only what has changed since. It does nothing unless the secondary has asked for that.
func (v *Volume) shareBaseline(link *link) error {
	log := v.store.GetRecordLog()
	if log == nil || !link.needsBaseline {
		return nil
	}
	defer v.locks.excludeChanges(v.getBounds())()
	if v.failedChangeCount.Load() > 0 { // The secondary lacks a part of that change, so the replicas are not equal.
		return nil
	}
	position, err := log.Lead()
	if err != nil {
		return err
	}
	id := rand.Uint64()
	reply, err := link.call(stream.Message{Type: stream.TypeBaseline, Offset: base.DeviceOffset(id), Value: uint64(position.Head + 1)})
	if err == nil {
		_, err = log.SetBaseline(id, ring.Sequence(reply.Value))
	}
	return err
}

// errRecordsPermitted ends a stream, so that the next epoch selects fencefs-mirror/3.
var errRecordsPermitted = errors.New("the leader has permitted record replication")

// waitForEnd returns why link, which is synchronized, has ended or should. hasOfferedRecords is that of its handshake.
func (v *Volume) waitForEnd(link *link, hasOfferedRecords bool) error {
	var permitted <-chan struct{}
	if !hasOfferedRecords && v.acceptsRecords() && link.needsBaseline {
		permitted = v.recordPermission.Done()
	}
	select {
	case <-link.ended:
		return link.err
	case <-permitted:
		return errors.Join(errRecordsPermitted, v.shareBaseline(link))
	}
}
