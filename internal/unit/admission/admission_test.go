package admission

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/scsi"
	"github.com/fencefs/fencefs/internal/scsi/reservation"
)

func registerKey(state *State, key base.Key, isServer bool) bool {
	nexus := reservation.Nexus{InitiatorName: key.String()}
	_, err := state.Apply(reservation.Command{Nexus: nexus, Action: scsi.RegisterAndIgnoreExistingKey, ActionKey: key}, isServer)
	return err == nil
}

// The leader issues and fences keys, while its messages arrive late, repeatedly and in any order.
func TestDelayedMessagesNeitherReviveNorRetireAKey(t *testing.T) {
	leaderKey := base.LeaderKey(1)
	for seed := range uint64(200) {
		random, state := rand.New(rand.NewPCG(seed, 0)), &State{Term: 1}
		registerKey(state, leaderKey, true)
		var live []Grant
		var highestKey base.Key
		var messages []func()
		for range 60 {
			if random.IntN(3) > 0 || len(live) == 0 {
				highestKey++
				live = append(live, Grant{Key: highestKey, InitiatorName: highestKey.String()})
			} else {
				index := random.IntN(len(live))
				nexus := reservation.Nexus{InitiatorName: leaderKey.String()}
				_, _ = state.Apply(reservation.Command{Nexus: nexus, Action: scsi.PreemptAndAbort, Key: leaderKey, ActionKey: live[index].Key}, true)
				live = slices.Delete(live, index, index+1)
			}
			grants, watermark := slices.Clone(live), highestKey
			var demanded []Grant
			var otherKeys []base.Key
			for _, grant := range grants {
				if random.IntN(2) == 0 {
					demanded = append(demanded, grant)
				} else {
					otherKeys = append(otherKeys, grant.Key)
				}
			}
			messages = append(messages,
				func() { state.Admit(demanded) }, func() { state.Reconcile(demanded, otherKeys, watermark) },
				func() { state.ReleaseKey(base.Key(random.Uint64N(uint64(watermark) + 1))) })
			messages[random.IntN(len(messages))]()

			informed := state.Clone()
			for key := base.Key(1); key <= highestKey; key++ {
				if _, isAdmitted := informed.Live[key]; !isAdmitted && registerKey(&informed, key, false) {
					t.Fatalf("seed %d: key %v has registered without an admission", seed, key)
				}
				informed.Admit([]Grant{{Key: key, InitiatorName: key.String()}}) // For a dead key, this is a delayed message.
				isLive := slices.ContainsFunc(live, func(grant Grant) bool { return grant.Key == key })
				if registerKey(&informed, key, false) != isLive {
					t.Fatalf("seed %d: key %v has isLive = %t, but its registration had the opposite result", seed, key, isLive)
				}
			}
		}
	}
}

func TestOneHostCannotUseUpTheRegistrations(t *testing.T) {
	state := &State{Term: 1}
	for index := range maxNexusCountPerInitiator + 1 {
		key := base.Key(1 + index/maxNexusCountPerKey)
		state.Admit([]Grant{{Key: key, InitiatorName: "host"}})
		nexus := reservation.Nexus{InitiatorName: "host", ISID: [6]byte{byte(index), byte(index >> 8)}}
		_, err := state.Apply(reservation.Command{Nexus: nexus, Action: scsi.Register, ActionKey: key}, false)
		if (err == nil) != (index < maxNexusCountPerInitiator) {
			t.Fatalf("registration %d returned %v, the limit is %d", index, err, maxNexusCountPerInitiator)
		}
	}
	if !registerKey(state, base.LeaderKey(1), true) {
		t.Error("the leader cannot register")
	}
}

func TestLeaderRegistersInAFullTable(t *testing.T) {
	state := &State{Term: 1}
	for key := base.Key(1); key <= reservation.MaxRegistrationCount; key++ {
		registration := reservation.Registration{Nexus: reservation.Nexus{InitiatorName: key.String()}, Key: key}
		state.Reservations.Registrations = append(state.Reservations.Registrations, registration)
	}
	if !registerKey(state, base.LeaderKey(1), true) {
		t.Error("the leader cannot register")
	}
	key := base.Key(reservation.MaxRegistrationCount + 1)
	state.Admit([]Grant{{Key: key, InitiatorName: key.String()}})
	if registerKey(state, key, false) {
		t.Error("a host has registered beyond the limit")
	}
}

func TestRetiredKeysDoNotAccumulate(t *testing.T) {
	state, leaderKey := &State{Term: 1}, base.LeaderKey(1)
	registerKey(state, leaderKey, true)
	state.Admit([]Grant{{Key: 1, InitiatorName: base.Key(1).String()}}) // This host stays.
	for key := base.Key(2); key < 100; key++ {
		state.Admit([]Grant{{Key: key}})
		nexus := reservation.Nexus{InitiatorName: leaderKey.String()}
		_, _ = state.Apply(reservation.Command{Nexus: nexus, Action: scsi.PreemptAndAbort, Key: leaderKey, ActionKey: key}, true)
	}
	if len(state.Retired) > 0 || len(state.Live) != 1 || !registerKey(state, 1, false) {
		t.Errorf("retired keys are %v and live keys %v, expected none and key 1", state.Retired, state.Live)
	}
}

func TestOnlyAnUnregisteredNativeKeyIsReleased(t *testing.T) {
	state := &State{Term: 1}
	state.Reconcile([]Grant{{1, base.Key(1).String(), false}, {2, base.Key(2).String(), true}, {3, base.Key(3).String(), false}}, []base.Key{4}, 4)
	registerKey(state, 3, false)
	for key := range base.Key(5) {
		state.ReleaseKey(key)
	}
	if expected := []base.Key{1, 4}; !slices.Equal(state.Dormant, expected) || len(state.Live) != 2 {
		t.Errorf("dormant keys are %v and live keys %v, expected %v and keys 2 and 3", state.Dormant, state.Live, expected)
	}
}
