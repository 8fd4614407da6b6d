package client

import (
	"context"
	"errors"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/retention"
)

const (
	minTickInterval = 10 * time.Millisecond
	// logShrinkTimeout is how long a log stays unused before it releases its memory.
	logShrinkTimeout = 10 * time.Second
)

// startMutation appends as much of a write, discard or zeroing to the log as it can.
func (n *inode) startMutation(request *Request) (prerequisite step, isStarted bool) {
	if n.pipeline.Rejection() != nil {
		return n.planImmediateMutation(request), false
	}
	if !n.canModify(request.file) {
		return n.afterDrain((*inode).addWriter), false
	}
	if request.file.attachment.isWriteThrough {
		n.checkDestinations(request.file)
	}
	if request.isDeallocation {
		return n.startRemapping(request)
	}
	request.file.run.include(request)
	if request.Operation == OperationDiscard && n.planDeallocation(request) {
		return n.startRemapping(request)
	} else if request.Operation == OperationWrite {
		n.discards.recordUse(request.remaining)
	}
	for !request.remaining.IsEmpty() {
		plan, isPermitted := n.cache.PlanMutation(request.remaining, n.getAccess(request))
		if !isPermitted || !n.sessions.Has(plan.Unit()) {
			if n.mustMediate(n.mediateWritesUntil) || request.isZeroing() && !n.isImageTaken() {
				return n.startMediatedMutation(request)
			}
			return n.prepareDirectIO(request)
		}
		if n.isLogMediated() {
			return n.startSaving(), false
		}
		sectors := plan.Sectors()
		if !request.remaining.Covers(sectors) {
			return (*inode).patchSector, false
		}
		mustWait := n.yieldToOtherFiles()
		if mustWait {
			return nil, false
		}
		data := request.getData(sectors)
		err := n.pipeline.Append(plan, data, 0)
		if errors.Is(err, retention.ErrFull) {
			return nil, false
		} else if err != nil {
			n.complete(request, err)
			return nil, true
		}
		n.flow.Add(len(data))
		request.remaining.Start = sectors.End
	}
	if request.Operation == OperationDiscard {
		n.deferDeallocation(request.file)
	}
	n.acknowledgeMutation(request)
	return nil, true
}

// patchSector retains the first sector of a request that covers it only in
// part. The layout keeps other hosts out between the read and the write.
func (n *inode) patchSector(request *Request) error {
	sector := base.NewRange(request.remaining.Start/base.SectorSize*base.SectorSize, base.SectorSize)
	data := make([]byte, base.SectorSize)
	err := n.readSector(sector.Start, data)

	n.mutex.Lock()
	defer n.mutex.Unlock()
	if isFinal := n.checkReadResult(err); !isFinal {
		return nil
	} else if err != nil {
		return err
	}
	patch := request.remaining.Intersect(sector)
	target := data[patch.Start-sector.Start : patch.End-sector.Start]
	clear(target[copy(target, request.getData(patch)):])
	paddingSize := uint32(sector.End - patch.End)
	plan, _ := n.cache.PlanMutation(sector, n.getAccess(request)) // The cache does not change during a step.
	if !plan.IsWritable() {                                       // A zeroing inside a hole.
		data, paddingSize = nil, 0
	}
	err = n.pipeline.Append(plan, data, paddingSize)
	if errors.Is(err, retention.ErrFull) {
		return errTransient
	} else if err != nil {
		return err
	}
	request.remaining.Start = patch.End
	return nil
}

// readSector reads, for a step, one sector as all dirty records leave it.
func (n *inode) readSector(offset base.FileOffset, data []byte) error {
	n.mutex.Lock()
	n.pipeline.SendBuffered()
	n.sendEnqueuedCommands()
	commands := new(extentio.CommandList).AddRead(n.cache.Extents(), offset, data)
	n.mutex.Unlock()
	for _, command := range commands {
		command.Ordered = true
	}
	return extentio.Sessions(func(_ context.Context, unit base.UnitID) (*initiator.Session, error) {
		return n.sessions.Get(unit), nil
	}).Execute(n.client.lifetime, commands)
}

// handleTick sends the records that were already buffered at the previous tick, shrinks an idle log, and frees deferred discards.
func (n *inode) handleTick(now time.Time) {
	n.mutex.Lock()
	if n.isLogMediated() {
		if now.After(n.mediatedSaveTime) && !n.isStepRunning && n.isUsable() {
			n.startStep((*inode).saveMediatedLog, nil)
		}
	} else if !n.pipeline.IsSent(n.logEndAtLastTick) {
		n.pipeline.SendBuffered()
		n.sendEnqueuedCommands()
	}
	if n.logEndAtLastTick != n.pipeline.End() {
		n.logEndAtLastTick, n.lastActiveTick = n.pipeline.End(), now
	} else if now.Sub(n.lastActiveTick) > logShrinkTimeout {
		if err := n.pipeline.ShrinkLog(); err != nil {
			n.client.config.Logger.Warn("cannot shrink a retention log", "file", n.id, "error", err)
		}
	}
	// A deallocation first drains the log, which must not make overwrites wait for a server.
	if n.discards.checkTimeout(now, !n.isLogMediated() && !n.pipeline.HasLayoutUpdate() && !n.isDeallocating()) {
		n.advanceAndUnlock()
	} else {
		n.mutex.Unlock()
	}
}
