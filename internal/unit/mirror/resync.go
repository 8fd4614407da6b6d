package mirror

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/unit/mirror/lineage"
	"github.com/fencefs/fencefs/internal/unit/store"
	"github.com/fencefs/fencefs/internal/wait"
)

// progressInterval bounds the work that an interruption wastes.
const progressInterval = time.Second

// primaryPosition is the payload of a recordFollow.
type primaryPosition struct {
	Branches []lineage.Branch `json:"branches"`
	Head     store.Sequence   `json:"head"`
}

// secondaryPosition is the payload of the reply to a recordFollow.
type secondaryPosition struct {
	ProcessID     uint64               `json:"process_id"`
	HighestNumber store.Sequence       `json:"highest_number"`
	StaleRanges   []lineage.StaleRange `json:"stale_ranges"`
}

// resynchronization makes a secondary's data equal to the primary's while hosts write.
//
// The link carries every new record, so a block can differ only if it has not changed since the link
// was attached. One pass in address order therefore always finishes, however fast the hosts write.
type resynchronization struct {
	link     *link
	primary  *primary
	limiter  *rate.Limiter
	position secondaryPosition

	batch         []store.BlockNumber
	previousBatch <-chan record // The reply that says that the secondary has applied it.
	progressTime  time.Time
	lastCounter   uint64 // The issued flush counter at the last batch.
	copiedBytes   int
}

func newResynchronization(link *link) *resynchronization {
	p := link.replicator.primary
	return &resynchronization{
		link: link, primary: p, progressTime: time.Now(),
		limiter: rate.NewLimiter(rate.Limit(p.volume.options.ResyncBytesPerSecond), maxCopyBlockCount*base.BlockSize),
	}
}

func (r *resynchronization) run(ctx context.Context) error {
	if r.link.isVersion1 {
		return r.copyToVersion1(ctx)
	}
	err := r.exchangePositions()
	if err != nil {
		return err
	}
	firstSequence, err := r.primary.sequencer.attachLink(r.link, r.position.HighestNumber)
	if err != nil {
		return err
	}
	bounds, staleRanges := r.primary.volume.getBounds(), r.position.StaleRanges
	for index, stale := range staleRanges {
		extent := base.DeviceRange{Start: stale.Start, End: bounds.End}
		if index+1 < len(staleRanges) {
			extent.End = min(extent.End, staleRanges[index+1].Start)
		}
		err = r.copyChanges(ctx, changeQuery{Extent: extent, Since: stale.Since, Before: firstSequence})
		if err != nil {
			return err
		}
	}
	_, err = r.link.call(record{recordType: recordProgress, value: 1})
	return err
}

func (r *resynchronization) exchangePositions() error {
	payload, _ := json.Marshal(primaryPosition{r.primary.branches, r.primary.sequencer.getLastSequence()}) // Integers always encode.
	reply, err := r.link.call(record{recordType: recordFollow, payload: payload})
	if err != nil {
		return err
	}
	err = json.Unmarshal(reply.payload, &r.position)
	if err != nil {
		return fmt.Errorf("decode the secondary's position: %w", err)
	}
	return nil
}

// copyChanges copies the blocks that match query on either replica.
func (r *resynchronization) copyChanges(ctx context.Context, query changeQuery) error {
	for !query.Extent.IsEmpty() {
		page, err := r.listChanges(query)
		if err != nil {
			return err
		}
		for block := range page.allBlocks {
			r.batch = append(r.batch, block)
			if len(r.batch) == maxCopyBlockCount {
				err = r.copyBatch(ctx, (block + 1).Offset())
			}
			if err != nil {
				return err
			}
		}
		err = r.copyBatch(ctx, page.end)
		if err != nil {
			return err
		}
		query.Extent.Start = page.end
	}
	return nil
}

// listChanges includes the secondary's own changes, which may be records that the primary never had or has lost.
func (r *resynchronization) listChanges(query changeQuery) (changePage, error) {
	local, err := listChanges(r.primary.volume.store, query)
	if err != nil || r.link.isVersion1 {
		return local, err
	}
	query.Extent.End = local.end
	reply, err := r.link.call(query.encode())
	if err != nil {
		return local, err
	}
	remote, err := decodeChangePage(reply, query.Extent)
	return changePage{ranges: base.NewRangeSet(append(local.ranges, remote.ranges...)), end: remote.end}, err
}

// copyBatch sends r.batch, which has all remaining blocks below end.
func (r *resynchronization) copyBatch(ctx context.Context, end base.DeviceOffset) error {
	startTime := time.Now()
	dataSize, err := r.primary.copyBlocks(r.link, r.batch)
	if err != nil {
		return err
	}
	r.batch, r.copiedBytes = r.batch[:0], r.copiedBytes+dataSize
	workDuration := time.Since(startTime)
	r.link.replicator.update(func() { r.link.replicator.status.ResyncOffset = end })

	request := record{recordType: recordConfirm}
	if time.Since(r.progressTime) >= progressInterval && !r.link.isVersion1 {
		request, r.progressTime = record{recordType: recordProgress, offset: end}, time.Now()
	}
	// At most two batches are in the stream, so the hosts' records never queue behind more.
	previous := r.previousBatch
	r.previousBatch = r.link.startCall(request)
	if previous != nil {
		_, err = r.link.waitForReply(previous)
	}
	if err != nil || r.link.replicator.peer.IsInSync { // Hosts wait for a member, so its copy does not yield.
		return err
	}
	return r.yieldToHosts(ctx, workDuration, dataSize)
}

// yieldToHosts leaves at least half of the primary's time to hosts, if they are saving writes.
func (r *resynchronization) yieldToHosts(ctx context.Context, workDuration time.Duration, dataSize int) error {
	if counter := r.primary.issuedCounter.Load(); counter != r.lastCounter {
		r.lastCounter = counter
		wait.Sleep(ctx, workDuration)
	}
	return r.limiter.WaitN(ctx, dataSize)
}
