package fence

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/scsi"
	"github.com/fencefs/fencefs/internal/scsi/reservation"
)

const (
	testTerm           base.Term = 5
	fencedKey, liveKey base.Key  = 1, 2
)

var errReplyLost = errors.New("reply lost")

// fakeCluster is a plain SPC-4 unit and an unreplicated log, as the leader of testTerm sees them.
type fakeCluster struct {
	reservations reservation.State
	state        *metadata.State
	driver       *Driver
	// The call that brings callsUntilFailure to zero takes effect, but returns errReplyLost.
	callsUntilFailure int
	// hasUnflushedWrites is set by each preempt, whose victim may have written until then.
	hasUnflushedWrites bool
}

// newFakeCluster returns a cluster whose previous leader began to fence fencedKey.
func newFakeCluster(t *testing.T) *fakeCluster {
	c := &fakeCluster{state: metadata.NewState()}
	c.driver = NewDriver(testTerm, 1, c, c)
	mustApply(t, c, metadata.AddUnit{UnitSpec: metadata.UnitSpec{Name: "unit", Size: 1 << 20, ThirdParty: true}, Replicas: []metadata.Replica{{}}})
	for _, host := range []string{"fenced", "live"} {
		client := mustApply(t, c, metadata.ExchangeID{ClientIdentity: metadata.ClientIdentity{Host: host}})
		mustApply(t, c, metadata.CreateSession{Client: client.ID, Host: host, Sequence: 1, SlotCount: 1})
	}
	mustApply(t, c, metadata.BeginFence{Key: fencedKey})
	mustApply(t, c, metadata.BeginTerm{Term: testTerm})
	oldLeader := base.LeaderKey(testTerm - 1)
	require.NoError(t, errors.Join(c.registerKey(fencedKey), c.registerKey(liveKey), c.registerKey(oldLeader), c.send(oldLeader, scsi.Reserve, 0)))
	return c
}

func mustApply[R any](t *testing.T, c *fakeCluster, command metadata.Command[R]) R {
	t.Helper()
	result, err := metadata.Execute(c.state, metadata.Header{}, command)
	require.NoError(t, err)
	return result
}

func (c *fakeCluster) finishCall(err error) error {
	if c.callsUntilFailure--; c.callsUntilFailure == 0 {
		return errReplyLost
	}
	return err
}

func (c *fakeCluster) send(sender base.Key, action scsi.ReserveOutAction, actionKey base.Key) error {
	_, err := c.reservations.Apply(reservation.Command{
		Nexus: reservation.Nexus{InitiatorName: sender.String()}, Action: action,
		Type: scsi.ExclusiveAccessRegistrantsOnly, Key: sender, ActionKey: actionKey,
	})
	return c.finishCall(err)
}

func (c *fakeCluster) registerKey(key base.Key) error {
	return c.send(key, scsi.RegisterAndIgnoreExistingKey, key)
}

func (c *fakeCluster) Register(context.Context) error { return c.registerKey(c.driver.key) }

func (c *fakeCluster) Reserve(context.Context) error { return c.send(c.driver.key, scsi.Reserve, 0) }

func (c *fakeCluster) PreemptAndAbort(_ context.Context, victim base.Key) error {
	c.hasUnflushedWrites = true
	return c.send(c.driver.key, scsi.PreemptAndAbort, victim)
}

func (c *fakeCluster) Flush(context.Context) error {
	c.hasUnflushedWrites = false
	return c.finishCall(nil)
}

func (c *fakeCluster) ReadKeys(context.Context) ([]base.Key, error) {
	return c.reservations.ListKeys(), c.finishCall(nil)
}

func (c *fakeCluster) ReadIndex(context.Context) error { return c.finishCall(nil) }

func (c *fakeCluster) Confirm(_ context.Context, command metadata.ConfirmFence) error {
	return c.propose(command)
}

func (c *fakeCluster) Activate(_ context.Context, command metadata.ActivateUnit) error {
	return c.propose(command)
}

func (c *fakeCluster) propose(command metadata.Command[metadata.None]) error {
	_, err := metadata.Execute(c.state, metadata.Header{}, command)
	return c.finishCall(err)
}

func (c *fakeCluster) runNextTask(ctx context.Context) error {
	if task, found := c.driver.Plan(c.state); found {
		return c.driver.Execute(ctx, task)
	}
	return nil
}

func TestTakeoverSurvivesLossOfAnyReply(t *testing.T) {
	for callCount, wasInterrupted := 1, true; wasInterrupted; callCount++ {
		c := newFakeCluster(t)
		c.callsUntilFailure = callCount
		wasInterrupted = c.runNextTask(t.Context()) != nil
		if c.reservations.Type == 0 {
			t.Fatalf("the unit is unreserved after call %d", callCount)
		}
		if _, isPending := c.state.FindFence(fencedKey); !isPending && c.hasUnflushedWrites {
			t.Fatalf("the fence was confirmed before a flush, after call %d", callCount)
		}
		if err := c.runNextTask(t.Context()); err != nil {
			t.Fatalf("retry after call %d: %v", callCount, err)
		}
		keys, expected := c.reservations.ListKeys(), []base.Key{liveKey, c.driver.key}
		if _, hasTask := c.driver.Plan(c.state); hasTask || !slices.Equal(keys, expected) || c.reservations.GetHolderKey() != c.driver.key {
			t.Fatalf("after call %d: task remains %t, holder %s, keys %v, expected %v", callCount, hasTask, c.reservations.GetHolderKey(), keys, expected)
		}
	}
}

func TestDeposedLeaderNeitherConfirmsFenceNorRegistersAgain(t *testing.T) {
	c := newFakeCluster(t)
	successor := base.LeaderKey(testTerm + 1)
	require.NoError(t, errors.Join(c.runNextTask(t.Context()), c.registerKey(successor), c.send(successor, scsi.PreemptAndAbort, c.driver.key)))
	mustApply(t, c, metadata.BeginFence{Key: liveKey})
	fenceErr := c.runNextTask(t.Context())
	mustApply(t, c, metadata.SuspendUnit{Unit: 1})
	if takeoverErr := c.runNextTask(t.Context()); !errors.Is(fenceErr, ErrKeyLost) || !errors.Is(takeoverErr, ErrKeyLost) {
		t.Errorf("fence returned %v and takeover %v, expected ErrKeyLost", fenceErr, takeoverErr)
	}
	if _, isPending := c.state.FindFence(liveKey); !isPending || c.reservations.HasKey(c.driver.key) {
		t.Errorf("fence pending: %t, registered keys: %v", isPending, c.reservations.ListKeys())
	}
}

func TestTakeoverRemovesKeysOfDeferredFences(t *testing.T) {
	c := newFakeCluster(t)
	command, _ := PlanDeferral(c.state, 1)
	if mustApply(t, c, command); len(c.state.ListFences()) > 0 {
		t.Fatalf("fences %+v are pending on a unit that is out of service", c.state.ListFences())
	}
	if err := c.runNextTask(t.Context()); err != nil || c.reservations.HasKey(fencedKey) {
		t.Errorf("the takeover returned %v and left keys %v", err, c.reservations.ListKeys())
	}
	mustApply(t, c, metadata.BeginFence{Key: liveKey})
	if command, found := PlanDeferral(c.state, 1); found {
		t.Errorf("%+v defers a fence on a unit in service", command)
	}
}

func TestNewSessionToAThirdPartyUnitRestoresItsReservation(t *testing.T) {
	c := newFakeCluster(t)
	require.NoError(t, c.runNextTask(t.Context()))
	c.reservations, c.driver = reservation.State{}, NewDriver(testTerm, 1, c, c) // The target restarts.
	require.NoError(t, c.runNextTask(t.Context()))
	if holder := c.reservations.GetHolderKey(); holder != c.driver.key {
		t.Errorf("the reservation holder is %v, expected %v", holder, c.driver.key)
	}
}
