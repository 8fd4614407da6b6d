package records

import (
	"errors"
	"fmt"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/unit/mirror/stream"
	"github.com/fencefs/fencefs/internal/unit/store"
	"github.com/fencefs/fencefs/internal/unit/store/ring"
)

// A page ends after maxPageRangeCount ranges, or with the step that exceeds maxPageDuration. A
// step that finds no change can read 64 MiB of tables, which must fit the timeout of a request.
const (
	maxPageRangeCount = stream.MaxRangeCount
	maxPageDuration   = time.Second
	listingStepSize   = 16 << 30
)

var errPageFull = errors.New("the page is full")

// page is the result of a listing, up to end.
type page struct {
	ranges []base.DeviceRange // Ascending.
	end    base.DeviceOffset
}

// addRange ends the page before extent if there is no space for it.
func (p *page) addRange(extent base.DeviceRange) error {
	switch count := len(p.ranges); {
	case count > 0 && p.ranges[count-1].End == extent.Start:
		p.ranges[count-1].End = extent.End
	case count == maxPageRangeCount:
		p.end = extent.Start
		return errPageFull
	default:
		p.ranges = append(p.ranges, extent)
	}
	return nil
}

// fillPage calls listStep, which must advance the page's end, until the page is complete.
func fillPage(extent base.DeviceRange, listStep func(p *page, remaining base.DeviceRange) error) (page, error) {
	p := page{end: extent.Start}
	for startTime := time.Now(); ; {
		err := listStep(&p, base.DeviceRange{Start: p.end, End: extent.End})
		if errors.Is(err, errPageFull) {
			return p, nil
		}
		if err != nil || p.end >= extent.End || time.Since(startTime) > maxPageDuration {
			return p, err
		}
	}
}

// listChanges returns the blocks of extent whose change numbers are above since, or lost.
//
// It leaves out no block because its number lies among the records that the stream has carried:
// after damage to its tables, a store knows only an upper bound of a number.
func listChanges(log store.RecordLog, extent base.DeviceRange, since ring.Sequence) (page, error) {
	return fillPage(extent, func(p *page, remaining base.DeviceRange) error {
		step := base.NewRange(remaining.Start, listingStepSize).Intersect(remaining)
		p.end = step.End
		return log.ListChanges(since, step, func(change ring.Change) error { return p.addRange(store.GetChangeRange(change)) })
	})
}

func listAllocated(source store.Store, extent base.DeviceRange) (page, error) {
	return fillPage(extent, func(p *page, remaining base.DeviceRange) error {
		run, err := source.AllocationStatus(remaining)
		p.end += base.DeviceOffset(run.Length)
		if err != nil || !run.IsAllocated {
			return err
		}
		return p.addRange(base.NewRange(remaining.Start, run.Length))
	})
}

func (p page) encode() stream.Message {
	return stream.Message{Offset: p.end, Payload: stream.EncodeRanges(p.ranges)}
}

func decodePage(reply stream.Message, requested base.DeviceRange) (page, error) {
	if reply.Offset <= requested.Start || reply.Offset > requested.End {
		return page{}, fmt.Errorf("a page up to offset %d does not answer a listing of %v", reply.Offset, requested)
	}
	return page{stream.DecodeRanges(reply.Payload, requested), reply.Offset}, nil
}
