package mirror

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"golang.org/x/time/rate"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/pki"
	"github.com/fencefs/fencefs/internal/unit/control"
	"github.com/fencefs/fencefs/internal/wait"
)

const (
	dialTimeout       = time.Second
	reconnectInterval = 100 * time.Millisecond
	// blockedSessionTimeout is how long a blocked primary keeps its sessions. If the
	// leader can reach it, the next epoch arrives sooner; if not, it is probably deposed.
	blockedSessionTimeout = 600 * time.Millisecond
)

// errEpochSuperseded ends an epoch whose primary is also the primary of the next one.
var errEpochSuperseded = errors.New("mirror epoch superseded")

// BecomePrimary starts an epoch in which this replica alone is in sync. Barriers
// that wait for the previous epoch's secondary therefore pass.
func (v *Volume) BecomePrimary(assignment control.MirrorAssignment) {
	v.endRole(errEpochSuperseded, control.MirrorAlone)
	v.requiredLink.Store(nil)
	v.resyncOffset.Store(0)
	base.RaiseCounter(&v.issuedCounter, uint64(v.store.FlushCounter()))

	ctx, cancel := context.WithCancelCause(context.Background())
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.assignment, v.cancel = assignment, cancel
	if assignment.Peer != (control.Replica{}) {
		v.workers.Go(func() { v.runEpoch(ctx, assignment) })
	}
}

// SendState queues the unit's state for a secondary that has caught up.
func (v *Volume) SendState(state []byte) {
	if link := v.requiredLink.Load(); link != nil {
		link.enqueue(record{recordType: recordState, payload: state})
		link.wakeSender()
	}
}

// runEpoch opens streams until one brings the secondary up to date. There is none after that one.
func (v *Volume) runEpoch(ctx context.Context, assignment control.MirrorAssignment) {
	logger := v.options.Logger.With("epoch", assignment.Epoch, "peer", assignment.Peer.Name)
	failureLog := rate.Sometimes{First: 2, Interval: time.Minute}
	for {
		err := v.runStream(ctx, assignment)
		if ctx.Err() != nil {
			return
		}
		if v.requiredLink.Load() != nil {
			logger.Warn("lost the secondary; flushes and reads wait for a new epoch", "error", err)
			v.setPrimaryState(ctx, control.MirrorBlocked)
			if wait.Sleep(ctx, blockedSessionTimeout) {
				v.options.Owner.DisconnectHosts()
			}
			return
		}
		failureLog.Do(func() { logger.Info("cannot resynchronize the secondary; retrying", "error", err) })
		wait.Sleep(ctx, reconnectInterval)
	}
}

func (v *Volume) runStream(ctx context.Context, assignment control.MirrorAssignment) error {
	conn, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, "tcp", assignment.Peer.MirrorAddress)
	if err != nil {
		return err
	}
	socket := newMonitoredSocket(conn, v.options.Gate)
	closeSocket := func() { _ = socket.Close() }
	defer context.AfterFunc(ctx, closeSocket)()
	transport, err := openTransport(socket, rolePrimary, v.options.Credentials.NewClientConfig(pki.RoleUnit, assignment.Peer.Name), v.listProtocols())
	if err != nil {
		closeSocket()
		return err
	}
	link := startLink(v, transport)
	defer func() {
		closeSocket()
		<-link.ended
		v.link.Store(nil)
	}()

	startTime, copiedBytes := time.Now(), v.copiedBytes.Load()
	peerCounter, err := v.exchangeHello(link, assignment.Epoch)
	if err != nil {
		return err
	}
	if err := v.resynchronize(ctx, link, peerCounter); err != nil {
		return err
	}
	if err := v.requireSecondary(ctx, link); err != nil {
		return err
	}
	v.options.Logger.Info("mirror synchronized", "epoch", assignment.Epoch, "peer", link.peerName,
		"duration", time.Since(startTime), "copied_bytes", v.copiedBytes.Load()-copiedBytes)
	v.setPrimaryState(ctx, control.MirrorSynchronized)
	<-link.ended
	return link.err
}

func (v *Volume) exchangeHello(link *link, epoch control.Epoch) (peerCounter uint64, err error) {
	hello := record{recordType: recordHello, offset: v.getBounds().End, value: uint64(epoch), payload: v.encodeIdentity()}
	reply, err := link.call(hello)
	if len(reply.payload) > 0 {
		return 0, fmt.Errorf("secondary refused the stream: %s", reply.payload)
	}
	base.RaiseCounter(&v.issuedCounter, reply.value) // A former primary may be ahead.
	return reply.value, err
}

// requireSecondary makes barriers wait for link for the rest of the epoch. It
// returns once the secondary durably has everything acknowledged without it.
func (v *Volume) requireSecondary(ctx context.Context, link *link) error {
	v.requiredLink.Store(link)
	v.workers.Go(func() {
		<-ctx.Done()
		<-link.ended
		if errors.Is(context.Cause(ctx), errEpochSuperseded) {
			link.resolveBarriers(nil)
		} else {
			link.resolveBarriers(ErrNotPrimary)
		}
	})

	// These barriers outlast a failure of the link, which must be reported meanwhile.
	result := make(chan error, 1)
	v.workers.Go(func() {
		err := WaitFor(v.Flush)
		if err == nil {
			err = v.options.Owner.ResendState()
		}
		result <- err
	})
	select {
	case err := <-result:
		return err
	case <-link.ended:
		return link.err
	}
}

func (v *Volume) setPrimaryState(epochContext context.Context, state control.MirrorState) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if epochContext.Err() == nil {
		v.state = state
	}
}

func (v *Volume) getBounds() base.DeviceRange {
	return base.DeviceRange{End: base.DeviceOffset(v.store.Size())}
}
