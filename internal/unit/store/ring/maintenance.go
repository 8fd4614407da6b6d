package ring

import "time"

// reclaimGoal is what the destager does besides keeping slots free. engine.mutex guards it.
type reclaimGoal struct {
	// drainEnd is a position that the tail must reach.
	drainEnd position
	// sweepEnd is a position that destaging waits for the sweep to reach.
	sweepEnd position
	// idleLimit is 0, or the position up to which the head can advance while the store counts as idle.
	idleLimit   position
	isOversized bool
	// mayRelocate is that of the last sizeRange.
	mayRelocate bool
}

// activityTracker decides in each maintenanceInterval whether the log is drained.
type activityTracker struct {
	lastHead  position
	idleCount int
	// idleEnd and releaseEnd are the ends of the last drains of an idle store, and for the space of deallocated blocks.
	idleEnd, releaseEnd position
}

// updateGoal reports whether a new drain starts.
func (a *activityTracker) updateGoal(goal *reclaimGoal, log *logState) (startsDrain bool) {
	if a.idleCount++; log.head-a.lastHead > idleSlotCount {
		a.idleCount, a.idleEnd = 0, 0
	} else if a.idleCount%idleIntervalCount == 0 {
		a.idleEnd = log.head
	}
	if isDrainWorthwhile(log.deallocatedBlockCount, log.head-log.tail) {
		a.releaseEnd = log.head
	}
	a.lastHead, goal.drainEnd, goal.idleLimit = log.head, max(a.idleEnd, a.releaseEnd), 0
	if a.idleCount >= idleIntervalCount {
		goal.idleLimit = log.head + idleSlotCount
	}
	return goal.drainEnd == log.head
}

// runMaintenance does the periodic work, which a busy sweep or destager must not delay.
func (e *engine) runMaintenance() {
	ticker := time.NewTicker(maintenanceInterval)
	defer ticker.Stop()
	tracker, verifier := activityTracker{lastHead: e.firstStaged}, tableVerifier{passStart: time.Now()}
	for {
		select {
		case <-e.stopped:
			return
		case <-ticker.C:
		}
		if e.recordFailure(e.runPeriodicWork(&tracker)) != nil {
			return
		}
		e.verifyNextPages(&verifier)
	}
}

func (e *engine) runPeriodicWork(tracker *activityTracker) error {
	e.mutex.Lock()
	if tracker.updateGoal(&e.goal, &e.log) && e.failure == nil {
		e.sealFrame(frameEndsRecord)
	}
	cursors := e.log.logCursors
	e.mutex.Unlock()
	e.measureSizeRange()
	e.destageRequests.notify() // It also repeats a postponed step.
	err := e.maintainReserve()
	if last := e.checkpoints.getLast(); err == nil && (last.Durable < cursors.durable || last.Swept < cursors.swept) {
		err = e.writeCheckpoint(nil)
	}
	return err
}

// runOnRequest calls step after each request, for as long as it makes progress.
func (e *engine) runOnRequest(requests signal, step func() (hasProgress bool, err error)) {
	for {
		select {
		case <-e.stopped:
			return
		case <-requests:
		}
		hasProgress, err := step()
		if e.recordFailure(err) != nil {
			return
		}
		if hasProgress {
			requests.notify()
		}
	}
}
