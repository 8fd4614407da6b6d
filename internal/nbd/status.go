package nbd

import (
	"cmp"
	"context"
)

// contextStatus is the reply of one metadata context to a block status request.
type contextStatus struct {
	id          uint32
	descriptors []descriptor
}

type descriptor struct{ length, state uint32 }

func (t *transmission) serveBlockStatus(ctx context.Context, r *request) {
	statuses, errno := t.listStatuses(ctx, r.Offset, r.Length)
	// A client resends an unanswered request to a restarted server, but reports an error.
	if ctx.Err() == nil {
		r.completeBlockStatus(statuses, errno)
	}
}

func (t *transmission) listStatuses(ctx context.Context, offset, length int64) (statuses []contextStatus, _ Errno) {
	if t.hasAllocationContext {
		regions, errno := t.device.ListRegions(ctx, offset, length)
		if errno != Success || len(regions) == 0 {
			return nil, cmp.Or(errno, EINVAL)
		}
		status := contextStatus{id: allocationContextID}
		for _, region := range regions {
			status.addDescriptor(region.Length, region.IsHole, stateHole|stateZero)
		}
		statuses = append(statuses, status)
	}
	for index, bitmap := range t.bitmaps {
		runs, errno := bitmap.ListRuns(ctx, offset, length)
		if errno != Success || len(runs) == 0 {
			return nil, cmp.Or(errno, EINVAL)
		}
		status := contextStatus{id: firstBitmapContextID + uint32(index)}
		for _, run := range runs {
			status.addDescriptor(run.Length, run.IsDirty, stateDirty)
		}
		statuses = append(statuses, status)
	}
	return statuses, Success
}

func (s *contextStatus) addDescriptor(length int64, hasState bool, state uint32) {
	if !hasState {
		state = 0
	}
	s.descriptors = append(s.descriptors, descriptor{uint32(length), state})
}

// completeBlockStatus sends one chunk for each context.
func (r *request) completeBlockStatus(statuses []contextStatus, errno Errno) {
	if errno != Success {
		r.reply(errno)
		return
	}
	r.header = r.header[:0]
	for index, status := range statuses {
		var flags uint16
		if index == len(statuses)-1 {
			flags = flagDone
		}
		if r.flags&flagRequestOne != 0 {
			status.descriptors = status.descriptors[:1]
		}
		r.appendChunkHeader(flags, chunkBlockStatus, 4+8*len(status.descriptors))
		r.header = bigEndian.AppendUint32(r.header, status.id)
		for _, d := range status.descriptors {
			r.header = bigEndian.AppendUint32(bigEndian.AppendUint32(r.header, d.length), d.state)
		}
	}
	r.replies.add(r)
}
