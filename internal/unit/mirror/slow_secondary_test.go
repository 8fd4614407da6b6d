package mirror

import (
	"bytes"
	"errors"
	"log/slog"
	"net"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/unit/control"
	"github.com/fencefs/fencefs/internal/unit/mirror/stream"
	"github.com/fencefs/fencefs/internal/unit/store"
	"github.com/fencefs/fencefs/internal/unit/store/ring"
)

// slowOwner takes 8 s to store a state of one byte, and then returns result.
type slowOwner struct {
	Owner
	result error

	mutex  sync.Mutex
	stored []byte
}

func (o *slowOwner) AdoptState(state []byte) error {
	time.Sleep(8 * time.Second)
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.stored = append(o.stored, state...)
	return o.result
}

func (o *slowOwner) getStoredStates() []byte {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return bytes.Clone(o.stored)
}

// newSimulatedVolume returns a volume with the ring engine, for use under synctest.
func newSimulatedVolume(t *testing.T, owner Owner) *Volume {
	opened, err := store.Open(store.Options{Size: testStoreSize, Engine: store.EngineRing, SimulatedDisk: ring.NewSimulatedDisk()})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, opened.Close()) })
	return NewVolume(Options{Store: opened, Owner: owner, Logger: slog.New(slog.DiscardHandler), AcknowledgedCounter: new(control.WitnessCounter)})
}

// newPipeTransports returns the ends of a stream. The secondary's sends heartbeats.
func newPipeTransports(t *testing.T) (primary stream.Transport, secondary *stream.Outbox) {
	conn, peerConn := net.Pipe()
	primary = stream.NewCleartextTransport(stream.NewSocket(conn, nil), "")
	secondary = stream.NewOutbox(stream.NewCleartextTransport(stream.NewSocket(peerConn, nil), ""))
	go secondary.RunSender(nil)
	t.Cleanup(func() { _, _ = primary.Socket.Close(), secondary.Socket.Close() })
	return primary, secondary
}

func TestReplyTimeoutIsShortOnlyIfAHostCanWait(t *testing.T) {
	for name, test := range map[string]struct {
		carriesRecords, isRequired bool
		request                    stream.Type
		expected                   time.Duration
	}{
		"catch-up":                 {true, false, stream.TypeProgress, catchUpTimeout},
		"repair during a catch-up": {true, false, stream.TypeFetch, replyTimeout},
		"in sync":                  {true, true, stream.TypeFlush, replyTimeout},
		"catch-up without records": {false, false, stream.TypeFlush, replyTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				transport, _ := newPipeTransports(t)
				transport.CarriesRecords = test.carriesRecords
				l := startLink(newSimulatedVolume(t, nil), transport)
				if test.isRequired {
					l.volume.requiredLink.Store(l)
				}
				startTime := time.Now()
				_, err := l.call(stream.Message{Type: test.request})
				require.ErrorIs(t, err, errLinkLost)
				if duration := time.Since(startTime).Truncate(time.Second); duration != test.expected {
					t.Errorf("the stream ended after %v, expected %v: %v", duration, test.expected, err)
				}
			})
		})
	}
}

// startSlowSecondary returns a stream whose secondary has been sent stateCount states, and the result of its applier.
func startSlowSecondary(t *testing.T, owner *slowOwner, stateCount int) (*link, <-chan error) {
	transport, outbox := newPipeTransports(t)
	result := make(chan error, 1)
	a := &applier{volume: newSimulatedVolume(t, owner), outbox: outbox}
	go func() { result <- a.run() }()
	l := startLink(NewVolume(Options{AcknowledgedCounter: new(control.WitnessCounter)}), transport)
	l.volume.requiredLink.Store(l)
	for index := range byte(stateCount) {
		l.Enqueue(stream.Message{Type: stream.TypeState, Payload: []byte{index}})
	}
	return l, result
}

func TestOnlyConfirmBarriersWaitForStates(t *testing.T) {
	for stateCount, expected := range map[int][]byte{1: {0}, 2: {0, 1}, 5: {0, 4}} {
		synctest.Test(t, func(t *testing.T) {
			owner := new(slowOwner)
			l, _ := startSlowSecondary(t, owner, stateCount)
			_, err := l.call(stream.Message{Type: stream.TypeFlush})
			require.NoError(t, err)
			if stored := owner.getStoredStates(); len(stored) > 0 {
				t.Errorf("a flush has waited for the states %v", stored)
			}
			go func() {
				<-l.ended
				l.resolveBarriers(l.err)
			}()
			require.NoError(t, WaitFor(l.volume.Confirm)) // Two states take longer than replyTimeout.
			if stored := owner.getStoredStates(); !bytes.Equal(stored, expected) {
				t.Errorf("a confirm barrier has passed after the states %v, expected %v", stored, expected)
			}
		})
	}
}

func TestNoConfirmBarrierPassesAfterAFailedState(t *testing.T) {
	for stateCount := 1; stateCount <= 2; stateCount++ {
		synctest.Test(t, func(t *testing.T) {
			l, result := startSlowSecondary(t, &slowOwner{result: syscall.EIO}, stateCount)
			_, err := l.call(stream.Message{Type: stream.TypeConfirm})
			require.ErrorIs(t, err, errLinkLost)
			if err := <-result; !errors.Is(err, syscall.EIO) {
				t.Errorf("the applier returned %v, expected EIO", err)
			}
		})
	}
}
