package coordinator

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/server/units"
)

// A fencefs client's overwrite of an image has no log entry. A leader that is reverted to a time when it
// held such a request would perform it again, over later writes, and every server would confirm it.
//
// The revert breaks both the unit session that carried the write and the connection that carried
// the reply. So the requests of a connection write through a session only once the client has
// answered a ping that was sent after that session opened (safety rule 15).

// pingTimeout bounds a write's wait for the answer, which can be queued behind requests that wait for the write's memory.
const pingTimeout = time.Second

// Origin is the connection on which requests arrive.
type Origin struct {
	// ping returns nil once the client has answered, and an error if the connection ends first.
	ping func() error

	mutex       sync.Mutex
	pingsByUnit map[base.UnitID]*sessionPing
}

// sessionPing is a ping that was sent after session opened.
type sessionPing struct {
	session *initiator.Session
	done    chan struct{}
	err     error // Valid once done is closed.
}

// NewOrigin returns the Origin of a connection, on which ping makes one round trip.
func NewOrigin(ping func() error) *Origin {
	return &Origin{ping: ping, pingsByUnit: map[base.UnitID]*sessionPing{}}
}

// getPing returns the ping for the session of a unit, which the first call sends.
func (o *Origin) getPing(id base.UnitID, session *initiator.Session) *sessionPing {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if latest := o.pingsByUnit[id]; latest != nil && latest.session == session {
		return latest
	}
	started := &sessionPing{session: session, done: make(chan struct{})}
	o.pingsByUnit[id] = started
	go func() {
		defer close(started.done)
		started.err = o.ping()
	}()
	return started
}

// waitForAnswer fails with ErrDelay, so a client that still awaits its write sends it again.
func (p *sessionPing) waitForAnswer() error {
	select {
	case <-p.done: // The usual case needs no timer.
	default:
		select {
		case <-p.done:
		case <-time.After(pingTimeout):
			return fmt.Errorf("%w: the client has not answered a ping within %v", ErrDelay, pingTimeout)
		}
	}
	if p.err != nil {
		return fmt.Errorf("%w: %s", ErrDelay, p.err.Error())
	}
	return nil
}

// runWrite is units.Manager.RunFileWrite on behalf of a.
func (c *Coordinator) runWrite(a *access, recordCounters units.CounterRecorder, operation units.Operation) error {
	a.restorableClaims.Ranges = nil
	if a.Origin == nil {
		return c.Units.RunFileWrite(recordCounters, operation)
	}
	afterPing := func(ctx context.Context, sessions extentio.Sessions) error {
		return operation(ctx, func(ctx context.Context, id base.UnitID) (*initiator.Session, error) {
			session, err := sessions(ctx, id)
			if err == nil {
				err = a.Origin.getPing(id, session).waitForAnswer()
			}
			if err != nil {
				return nil, err
			}
			return session, nil
		})
	}
	return c.runUnlessFull(a, func() error { return c.Units.RunFileWrite(recordCounters, afterPing) })
}
