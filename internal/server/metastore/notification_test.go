package metastore_test

import (
	"slices"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/server/metastore"
)

func mustPropose[R any](t *testing.T, leader *metastore.Leader, command metadata.Command[R]) R {
	t.Helper()
	result, err := metastore.Propose(leader, command)
	require.NoError(t, err)
	return result
}

func TestChangeWakesOnlyTheUnitsThatItAffects(t *testing.T) {
	t.Parallel()
	log := &countingLog{store: metastore.NewStore(metadata.NewState())}
	leader := metastore.NewLeader(log.store, log)
	for _, name := range []string{"unit1", "unit2"} {
		mustPropose(t, leader, metadata.AddUnit{UnitSpec: metadata.UnitSpec{Name: name, Size: 1 << 30}, Replicas: []metadata.Replica{{Name: name}}})
	}
	requireWoken := func(change func(), expected ...base.UnitID) {
		t.Helper()
		channels := []<-chan struct{}{leader.WatchChange(), leader.ScopeToUnit(1).WatchChange(), leader.ScopeToUnit(2).WatchChange()}
		change()
		var woken []base.UnitID
		for id, channel := range channels {
			select {
			case <-channel:
				woken = append(woken, base.UnitID(id))
			default:
			}
		}
		if !slices.Equal(woken, expected) {
			t.Errorf("woke the scopes %v, expected %v", woken, expected)
		}
	}
	requireWoken(func() { mustPropose(t, leader, metadata.ActivateUnit{Unit: 2}) }, 0, 2)
	requireWoken(leader.ScopeToUnit(1).NotifyChange, 0, 1)
	requireWoken(leader.NotifyChange, 0, 1, 2)
	requireWoken(func() {
		client := mustPropose(t, leader, metadata.ExchangeID{ClientIdentity: metadata.ClientIdentity{Host: "host"}})
		mustPropose(t, leader, metadata.CreateSession{Client: client.ID, Host: "host", Sequence: 1, SlotCount: 1})
	}, 0)
	requireWoken(func() { mustPropose(t, leader, metadata.FenceHost{Name: "host"}) }, 0, 1, 2)
	requireWoken(func() { mustPropose(t, leader, metadata.ConfirmFence{Unit: 1, Keys: []base.Key{1}}) }, 0, 1)
}
