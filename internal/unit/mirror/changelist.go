package mirror

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/unit/store"
)

const (
	// A page ends after maxPageRangeCount ranges, or after the first step that ends beyond maxPageDuration.
	maxPageRangeCount = 1 << 16
	maxPageDuration   = time.Second
	listingStepSize   = 64 << 30

	encodedRangeSize = 16
)

var errPageFull = errors.New("page of changes is full")

// changeQuery selects the blocks of Extent whose change numbers are damaged, or lie strictly between Since and Before.
type changeQuery struct {
	Extent        base.DeviceRange
	Since, Before store.Sequence
}

// changePage is the result of a changeQuery, up to end.
type changePage struct {
	ranges []base.DeviceRange // Ascending.
	end    base.DeviceOffset
}

func listChanges(source store.Store, query changeQuery) (changePage, error) {
	page := changePage{end: query.Extent.Start}
	addChange := func(change store.Change) error {
		if change.Number >= query.Before && change.Number != store.MaxSequence {
			return nil
		}
		return page.addRange(getChangeRange(change))
	}
	for startTime := time.Now(); ; {
		step := base.NewRange(page.end, listingStepSize).Intersect(query.Extent)
		page.end = step.End
		err := source.ListChanges(query.Since, step, addChange)
		if errors.Is(err, errPageFull) {
			return page, nil
		}
		if err != nil || page.end == query.Extent.End || time.Since(startTime) > maxPageDuration {
			return page, err
		}
	}
}

func getChangeRange(change store.Change) base.DeviceRange {
	return base.NewRange(change.Block.Offset(), uint64(change.BlockCount)*base.BlockSize)
}

func (p *changePage) addRange(extent base.DeviceRange) error {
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

func (p *changePage) allBlocks(yield func(store.BlockNumber) bool) {
	for _, extent := range p.ranges {
		for block := store.BlockAt(extent.Start); block.Offset() < min(extent.End, p.end); block++ {
			if !yield(block) {
				return
			}
		}
	}
}

func (q changeQuery) encode() record {
	payload, _ := binary.Append(nil, binary.BigEndian, q) // It has a fixed size.
	return record{recordType: recordListChanges, payload: payload}
}

func decodeChangeQuery(payload []byte) (query changeQuery, err error) {
	_, err = binary.Decode(payload, binary.BigEndian, &query)
	return query, err
}

func (p *changePage) encode() record {
	payload := make([]byte, 0, len(p.ranges)*encodedRangeSize)
	for _, extent := range p.ranges {
		payload = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(payload, uint64(extent.Start)), uint64(extent.End))
	}
	return record{offset: p.end, payload: payload}
}

func decodeChangePage(reply record, queried base.DeviceRange) (changePage, error) {
	page := changePage{end: reply.offset}
	if page.end <= queried.Start || page.end > queried.End || len(reply.payload)%encodedRangeSize != 0 {
		return page, fmt.Errorf("page of %d bytes up to offset %d does not answer a query of %v", len(reply.payload), page.end, queried)
	}
	for rest := reply.payload; len(rest) > 0; rest = rest[encodedRangeSize:] {
		start, end := binary.BigEndian.Uint64(rest), binary.BigEndian.Uint64(rest[8:])
		page.ranges = append(page.ranges, base.DeviceRange{Start: base.DeviceOffset(start), End: base.DeviceOffset(end)})
	}
	return page, nil
}
