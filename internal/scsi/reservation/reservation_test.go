package reservation

import (
	"fmt"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/scsi"
)

var nexuses = []Nexus{{InitiatorName: "a"}, {InitiatorName: "b"}, {InitiatorName: "c"}, {InitiatorName: "c", ISID: [6]byte{1}}}

// newReservedState registers keys 1, 2, 3 and 3. The first nexus holds the reservation.
func newReservedState(reservationType scsi.ReservationType) State {
	state := State{Type: reservationType, Holder: nexuses[0]}
	for index, nexus := range nexuses {
		state.Registrations = append(state.Registrations, Registration{nexus, base.Key(min(index+1, 3))})
	}
	return state
}

func TestApply(t *testing.T) {
	const registrantsOnly, allRegistrants = scsi.ExclusiveAccessRegistrantsOnly, scsi.ExclusiveAccessAllRegistrants
	newPreempt := func(key, victim base.Key) Command {
		return Command{Nexus: nexuses[1], Action: scsi.PreemptAndAbort, Type: registrantsOnly, Key: key, ActionKey: victim}
	}
	unregisterHolder := Command{Nexus: nexuses[0], Action: scsi.Register, Key: 1}
	for _, test := range []struct {
		name            string
		reservationType scsi.ReservationType
		command         Command
		expected        string
	}{
		{"PreemptSharedKey", registrantsOnly, newPreempt(2, 3), "keys [0x1 0x2], type 6, holder 0x1, c 2a05, c 2a05"},
		{"PreemptHolder", registrantsOnly, newPreempt(2, 1), "keys [0x2 0x3 0x3], type 6, holder 0x2, a 2a05"},
		{"PreemptChangesType", scsi.WriteExclusive, newPreempt(2, 1), "keys [0x2 0x3 0x3], type 6, holder 0x2, a 2a05, c 2a04, c 2a04"},
		{"PreemptAllRegistrants", allRegistrants, newPreempt(2, 0), "keys [0x2], type 6, holder 0x2, a 2a05, c 2a05, c 2a05"},
		{"PreemptOwnKey", registrantsOnly, newPreempt(2, 2), "keys [0x1 0x3 0x3], type 6, holder 0x1"},
		{"PreemptZeroKey", registrantsOnly, newPreempt(2, 0), scsi.SenseInvalidFieldInParameterList.Err().Error()},
		{"PreemptUnknownKey", registrantsOnly, newPreempt(2, 9), scsi.ErrReservationConflict.Error()},
		{"WrongSenderKey", registrantsOnly, newPreempt(1, 3), scsi.ErrReservationConflict.Error()},
		{"HolderUnregisters", registrantsOnly, unregisterHolder, "keys [0x2 0x3 0x3], type 0, holder 0x0, b 2a04, c 2a04, c 2a04"},
		{"OneOfAllHoldersUnregisters", allRegistrants, unregisterHolder, "keys [0x2 0x3 0x3], type 8, holder 0x0"},
		{"ReleaseByAnother", registrantsOnly, Command{Nexus: nexuses[1], Action: scsi.Release, Key: 2}, "keys [0x1 0x2 0x3 0x3], type 6, holder 0x1"},
		{"ReleaseWithWrongType", registrantsOnly, Command{Nexus: nexuses[0], Action: scsi.Release, Key: 1}, scsi.SenseInvalidRelease.Err().Error()},
		{"Clear", registrantsOnly, Command{Nexus: nexuses[1], Action: scsi.Clear, Key: 2}, "keys [], type 0, holder 0x0, a 2a03, c 2a03, c 2a03"},
	} {
		t.Run(test.name, func(t *testing.T) {
			state := newReservedState(test.reservationType)
			effects, err := state.Apply(test.command)
			actual := fmt.Sprintf("keys %v, type %d, holder %v", state.ListKeys(), state.Type, state.GetHolderKey())
			for _, attention := range effects.Attentions {
				actual += fmt.Sprintf(", %s %x", attention.Nexus.InitiatorName, attention.Sense.Code)
			}
			if err != nil {
				actual = err.Error()
			}
			if actual != test.expected {
				t.Errorf("result = %q, expected %q", actual, test.expected)
			}
		})
	}
}

func TestUnregisteringAnUnregisteredNexusOnlyAdvancesTheGeneration(t *testing.T) {
	var state State
	if _, err := state.Apply(Command{Action: scsi.Register, APTPL: true}); err != nil || !cmp.Equal(state, State{Generation: 1}) {
		t.Errorf("state %+v, error %v; expected only generation 1", state, err)
	}
}

// FuzzCommandSequence runs commands of five bytes each: sender, action, type and both keys.
func FuzzCommandSequence(f *testing.F) {
	f.Add([]byte{0, 0, 0, 0, 1, 1, 6, 0, 0, 2, 0, 1, 6, 1, 0, 1, 5, 8, 2, 1, 1, 4, 8, 2, 2})
	f.Fuzz(func(t *testing.T, script []byte) {
		var state State
		for ; len(script) >= 5; script = script[5:] {
			cdb, parameters := scsi.NewReserveOut(scsi.ReserveOutAction(script[1]), scsi.ReservationType(script[2]), base.Key(script[3]), base.Key(script[4]))
			_, _ = DecodeCommand(Nexus{}, &cdb, script)
			command, err := DecodeCommand(nexuses[int(script[0])%len(nexuses)], &cdb, parameters)
			if err != nil {
				t.Fatal(err)
			}
			previous := state.Clone()
			if _, err := state.Apply(command); err != nil && !cmp.Equal(state, previous) {
				t.Fatalf("%+v failed but changed %+v to %+v", command, previous, state)
			}
			hasHolder := slices.ContainsFunc(state.Registrations, func(r Registration) bool { return state.IsHolder(r.Nexus) })
			if hasHolder != state.Type.IsValid() || state.HasKey(0) {
				t.Fatalf("%+v left the invalid state %+v", command, state)
			}
			state.EncodeReport(scsi.ReserveInAction(script[0] % 4))
		}
	})
}
