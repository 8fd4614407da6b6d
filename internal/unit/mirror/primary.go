package mirror

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/datahash"
	"github.com/fencefs/fencefs/internal/unit/control"
	"github.com/fencefs/fencefs/internal/unit/mirror/stream"
	"github.com/fencefs/fencefs/internal/wait"
)

const (
	reconnectInterval = 100 * time.Millisecond
	// blockedSessionTimeout is how long a blocked primary keeps its sessions. If the
	// leader can reach it, the next epoch arrives sooner; if not, it is probably deposed.
	blockedSessionTimeout = 600 * time.Millisecond
)

// errEpochSuperseded ends an epoch whose primary is also the primary of the next one.
var errEpochSuperseded = errors.New("mirror epoch superseded")

// primary is the role of the primary in one epoch. Its state goes from MirrorAlone to
// MirrorSynchronized to MirrorBlocked. It may skip the second, and never goes back.
type primary struct {
	volume        *Volume
	assignment    control.MirrorAssignment
	state         atomic.Pointer[control.MirrorState]
	streamEndTime atomic.Pointer[time.Time] // Or that of the epoch's start.
	cancel        context.CancelCauseFunc
	workers       sync.WaitGroup
}

func (p *primary) getState() control.MirrorState { return *p.state.Load() }

func (p *primary) setState(state control.MirrorState) { p.state.Store(&state) }

func (p *primary) end(cause error) {
	p.cancel(cause)
	p.workers.Wait()
}

// BecomePrimary starts an epoch in which this replica alone is in sync. Barriers
// that wait for the previous epoch's secondary therefore pass.
func (v *Volume) BecomePrimary(assignment control.MirrorAssignment) {
	ctx, cancel := context.WithCancelCause(context.Background())
	p := &primary{volume: v, assignment: assignment, cancel: cancel}
	p.setState(control.MirrorAlone)
	p.streamEndTime.Store(new(time.Now()))
	v.replaceRole(p, errEpochSuperseded)
	v.requiredLink.Store(nil)
	v.resyncOffset.Store(0)
	base.RaiseCounter(&v.issuedCounter, uint64(v.store.FlushCounter()))

	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.assignment = assignment
	if assignment.Peer != (control.Replica{}) {
		p.workers.Go(func() { p.runEpoch(ctx) })
	}
}

// SendState queues the unit's state for a secondary that has caught up.
func (v *Volume) SendState(state []byte) {
	if link := v.requiredLink.Load(); link != nil {
		link.Enqueue(stream.Message{Type: stream.TypeState, Payload: state})
		link.SendBacklog()
	}
}

// runEpoch opens streams until one brings the secondary up to date. There is none after that one.
func (p *primary) runEpoch(ctx context.Context) {
	v, assignment := p.volume, p.assignment
	logger := v.options.Logger.With("epoch", assignment.Epoch, "peer", assignment.Peer.Name)
	failureLog := rate.Sometimes{First: 2, Interval: time.Minute}
	for {
		err := p.runStream(ctx)
		if ctx.Err() != nil {
			return
		}
		if v.requiredLink.Load() != nil {
			logger.Warn("lost the secondary; flushes and reads wait for a new epoch", "error", err)
			p.setState(control.MirrorBlocked)
			if wait.Sleep(ctx, blockedSessionTimeout) {
				v.options.Owner.DisconnectHosts()
			}
			return
		}
		failureLog.Do(func() { logger.Info("cannot resynchronize the secondary; retrying", "error", err) })
		wait.Sleep(ctx, reconnectInterval)
	}
}

func (p *primary) runStream(ctx context.Context) error {
	v, assignment := p.volume, p.assignment
	connectionContext, closeConnections := context.WithCancel(ctx)
	defer closeConnections()
	offersRecords, key := v.offersRecords(), v.initializeKey(datahash.NoKey)
	transport, err := p.openConnection(connectionContext, offersRecords)
	if err != nil {
		return err
	}
	link := startLink(v, transport)
	link.ownKey = key
	defer func() {
		closeConnections()
		<-link.ended
		link.protocol.end()
		if v.link.Load() != nil {
			p.streamEndTime.Store(new(time.Now()))
		}
		v.link.Store(nil)
	}()

	startTime, copiedBytes := time.Now(), v.copiedBytes.Load()
	if link.peerCounter, err = p.exchangeHello(connectionContext, link); err != nil {
		return err
	}
	if err := v.resynchronize(ctx, link); err != nil {
		return err
	}
	if err := p.requireSecondary(ctx, link); err != nil {
		return err
	}
	if err := v.recordCommonCounter(); err != nil {
		return err
	}
	if err := v.shareBaseline(link); err != nil {
		return err
	}
	v.options.Logger.Info("mirror synchronized", "epoch", assignment.Epoch, "peer", link.PeerName, "sends_records", link.CarriesRecords,
		"duration", time.Since(startTime), "copied_bytes", v.copiedBytes.Load()-copiedBytes)
	p.setState(control.MirrorSynchronized)
	p.workers.Go(func() { v.retryUnreadableBlocks(ctx, link) })
	if protocol, carriesRecords := link.protocol.(recordProtocol); carriesRecords && link.IsSpread {
		p.workers.Go(func() { protocol.sender.ShareDurableSequence(connectionContext) })
	}
	return v.waitForEnd(link, offersRecords)
}

func (p *primary) exchangeHello(ctx context.Context, link *link) (peerCounter uint64, err error) {
	v := p.volume
	hello := stream.Message{Type: stream.TypeHello, Offset: v.getBounds().End, Value: uint64(p.assignment.Epoch), Payload: v.encodeIdentity(link.ownKey)}
	reply, err := link.call(hello)
	if len(reply.Payload) > 0 {
		return 0, fmt.Errorf("secondary refused the stream: %s", reply.Payload)
	}
	if err != nil {
		return 0, err
	}
	if err := v.checkCommonCounter(base.FlushCounter(reply.Value)); err != nil {
		return 0, err
	}
	v.mutex.Lock()
	v.lowestPeerCounter = min(v.lowestPeerCounter, reply.Value)
	v.mutex.Unlock()
	link.needsBaseline = !link.CarriesRecords && reply.Offset == stream.NeedsBaseline
	v.crossCounterGap()
	base.RaiseCounter(&v.issuedCounter, reply.Value) // A former primary may be ahead.
	if link.IsSpread {
		err = p.spreadStream(ctx, link, uint64(reply.Offset))
	}
	return reply.Value, err
}

// requireSecondary makes barriers wait for link for the rest of the epoch. It
// returns once the secondary durably has everything acknowledged without it.
func (p *primary) requireSecondary(ctx context.Context, link *link) error {
	v := p.volume
	v.requiredLink.Store(link)
	v.options.Logger.Info("resynchronized; waiting for the secondary from now on", "epoch", p.assignment.Epoch)
	p.workers.Go(func() {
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
	p.workers.Go(func() {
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

func (v *Volume) getBounds() base.DeviceRange {
	return base.DeviceRange{End: base.DeviceOffset(v.GetSize())}
}
