package agent

import (
	"context"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fencefs/fencefs/internal/vhostuser"
	"github.com/fencefs/fencefs/internal/wait"
)

const orderPollInterval = time.Millisecond

// ringOrder decides when a vhost-user guest's requests complete in order.
//
// QEMU migrates or saves a guest even while the agent is dead, and takes along only each ring's used
// index. That describes the ring only if the completed requests are a prefix of those made: the rings
// are then ordered. The marker file exists only while they are ordered and complete in order, so
// it also tells the next agent. Without it, no destination is admitted (safety rule 8).
type ringOrder struct {
	markerPath string
	stop       *stopFile
	hadMarker  bool // The previous agent has left the marker.
	// isRequired makes requests complete in order. It is true while hasMarker is, and changes under mutex.
	isRequired atomic.Bool
	// checkRequests asks the session's watcher to call relax.
	checkRequests chan struct{}

	mutex     sync.Mutex
	hasMarker bool
	running   *vhostuser.Session // Nil while the rings are stopped.
	// mayBePaused means that the rings were started by a reconnection, which QEMU does for a paused guest too.
	mayBePaused bool
	isQEMU      bool // The front end of running.
	// changeCount outdates an answer of the servers that no destination is attached.
	changeCount uint64
	// hasNoDestination holds from such an answer until PrepareHandoff, without which no destination is admitted.
	hasNoDestination bool
}

func newRingOrder(markerPath string, stop *stopFile) *ringOrder {
	_, err := os.Stat(markerPath)
	o := &ringOrder{markerPath: markerPath, stop: stop, hadMarker: err == nil, hasMarker: err == nil, checkRequests: make(chan struct{}, 1)}
	o.isRequired.Store(o.hasMarker)
	return o
}

// sendSignal does not block: events has a capacity of 1.
func sendSignal(events chan<- struct{}) {
	select {
	case events <- struct{}{}:
	default:
	}
}

func (o *ringOrder) getRunningSession() *vhostuser.Session {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.running
}

// hasOutdatedBases reports whether QEMU may have a paused guest, with ring indices that no destination could load.
func (o *ringOrder) hasOutdatedBases() (activity vhostuser.Activity, isOutdated bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.hasOutdatedBasesLocked()
}

func (o *ringOrder) hasOutdatedBasesLocked() (activity vhostuser.Activity, isOutdated bool) {
	if o.running == nil || !o.mayBePaused || !o.isQEMU {
		return activity, false
	}
	activity, isKnown := o.running.GetActivity()
	return activity, !isKnown || !activity.HasRun && activity.HasInheritedRequests
}

// IsRunning implements client.Observer.
func (o *ringOrder) IsRunning() bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.running != nil && (!o.mayBePaused || o.running.HasNewRequest())
}

func (o *ringOrder) recordStart(session *vhostuser.Session, mayBePaused, isQEMU bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.running, o.mayBePaused, o.isQEMU = session, mayBePaused, isQEMU
	sendSignal(o.checkRequests)
}

func (o *ringOrder) recordStop(kind vhostuser.StopKind) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.running = nil
	o.changeCount++
	if kind == vhostuser.StopOrdered {
		o.isRequired.Store(true)
		o.createMarkerLocked()
	}
}

// createMarkerLocked ignores a failure, which only keeps destinations out.
func (o *ringOrder) createMarkerLocked() {
	if !o.hasMarker {
		_ = os.WriteFile(o.markerPath, nil, 0o600)
		_, err := os.Stat(o.markerPath)
		o.hasMarker = err == nil
	}
}

// PrepareHandoff implements client.Observer. It waits for the requests that later ones have overtaken.
func (o *ringOrder) PrepareHandoff(ctx context.Context) bool {
	for ctx.Err() == nil {
		isOrdered := o.requireOrder()
		if isOrdered || o.IsWaitingForSpace() {
			return isOrdered
		}
		wait.Sleep(ctx, orderPollInterval)
	}
	return false
}

// IsWaitingForSpace implements client.SpaceObserver.
func (o *ringOrder) IsWaitingForSpace() bool {
	session := o.getRunningSession()
	return session != nil && session.HasDelayedRequest()
}

func (o *ringOrder) requireOrder() (isOrdered bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.changeCount++
	o.hasNoDestination = false
	wasRequired := o.isRequired.Swap(true)
	if !wasRequired {
		sendSignal(o.checkRequests)
	}
	switch activity, isOutdated := o.hasOutdatedBasesLocked(); {
	case o.running == nil:
		return o.hasMarker && o.stop.getRecord().IsComplete
	case isOutdated:
		return false
	case activity.HasLogGap && !activity.HasRun: // It may have been saved without an agent, with other rings than it has now.
	case !o.hasMarker && o.running.IsOrdered():
		o.createMarkerLocked()
	}
	return o.hasMarker
}

// relax lets running rings complete out of order if the image has no destination, and reports whether it must be called again.
func (o *ringOrder) relax(hasDestination func() (bool, error)) (mustRepeat bool) {
	o.mutex.Lock()
	changeCount, hasNoDestination, isNeeded := o.changeCount, o.hasNoDestination, o.running != nil && o.isRequired.Load()
	o.mutex.Unlock()
	if !isNeeded {
		return false
	}
	var isMigrating bool
	var err error
	if !hasNoDestination {
		isMigrating, err = hasDestination()
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if err != nil || isMigrating || o.changeCount != changeCount {
		return true
	}
	err = os.RemoveAll(o.markerPath)
	if err == nil {
		o.hasMarker, o.hasNoDestination = false, true
		o.isRequired.Store(false)
	}
	return err != nil
}
