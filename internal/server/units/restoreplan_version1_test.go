package units

import (
	"context"
	"slices"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/server/reuselog"
)

type memoryDevice struct {
	device
	data []byte
}

func (d memoryDevice) readBlocks(_ context.Context, blocks base.DeviceRange) ([]byte, error) {
	return d.data[blocks.Start:blocks.End], nil
}

func (memoryDevice) listRisks() []Risk { return nil }

func mustExecute[Result any](t *testing.T, state *metadata.State, command metadata.Command[Result]) Result {
	t.Helper()
	result, err := metadata.Execute(state, metadata.Header{}, command)
	require.NoError(t, err)
	return result
}

func TestBackupOfVersion1NeedsAFlagIfAnotherUnitHasLaterData(t *testing.T) {
	const unitSize = 8 << 20
	backup := metadata.NewVersion1State()
	survey := &Survey{backup: backup, term: metadata.RestoreTermGap, history: base.NewSuccessorHistory()}
	mustExecute(t, backup, metadata.BeginTerm{Term: 1})
	addUnit := func(name string) (data []byte) {
		id := mustExecute(t, backup, metadata.AddUnit{UnitSpec: metadata.UnitSpec{Name: name, Size: unitSize}, Replicas: []metadata.Replica{{}}}).ID
		record := reuselog.Record{Ranges: []base.DeviceRange{{End: unitSize}}}
		mustExecute(t, backup, metadata.ActivateUnit{Unit: id})
		mustExecute(t, backup, metadata.MarkZeroed{Unit: id, Ranges: record.Ranges})
		unit, _ := backup.GetUnit(id)
		data = slices.Concat(make([]byte, unitSize), record.Encode(), make([]byte, reuselog.MaxReadSize))
		survey.units = append(survey.units, &surveyedUnit{Unit: unit, device: memoryDevice{data: data}})
		return data
	}
	addUnit("source")
	file := mustExecute(t, backup, metadata.CreateImage{Directory: metadata.RootID, Name: "vm1", Size: base.BlockSize, Shared: true})
	client := mustExecute(t, backup, metadata.ExchangeID{ClientIdentity: metadata.ClientIdentity{Host: "host0", Owner: "agent"}})
	mustExecute(t, backup, metadata.CreateSession{Client: client.ID, Host: client.Host, Sequence: 1, SlotCount: 1})
	mustExecute(t, backup, metadata.PrepareWrite{Requester: metadata.Requester{Client: client.ID}, File: file.ID, Range: base.FileRange{End: base.BlockSize}})
	target := addUnit("target")

	for _, firstByte := range []byte{0, 1} {
		target[0], survey.units[1].hasLaterData = firstByte, nil
		plan, err := survey.Plan(t.Context())
		require.NoError(t, err)
		if len(plan.Risks) != int(firstByte) || firstByte == 1 && !slices.Equal(plan.Risks[0].Paths, []string{"vm1"}) {
			t.Errorf("with the byte %d on the other unit, the risks are %+v", firstByte, plan.Risks)
		}
	}
}

func TestThirdPartyUnitThatMayHaveAnotherUserIsARisk(t *testing.T) {
	for name, test := range map[string]struct {
		version base.ClusterVersion
		keyTerm base.Term
		isRisk  bool
	}{"unchanged": {base.ClusterVersion3, 1, false}, "cleared": {base.ClusterVersion3, 0, true}, "old backup": {base.ClusterVersion2, 1, true}} {
		backup := metadata.NewVersion1State()
		mustExecute(t, backup, metadata.RaiseClusterVersion{Version: test.version})
		unit := mustExecute(t, backup, metadata.AddUnit{UnitSpec: metadata.UnitSpec{Name: "san0", Size: 1 << 20, ThirdParty: true}, Replicas: []metadata.Replica{{}}})
		surveyed := &surveyedUnit{Unit: unit, device: memoryDevice{data: make([]byte, 2<<20)}, found: inspection{term: test.keyTerm}}
		plan, err := (&Survey{backup: backup, units: []*surveyedUnit{surveyed}}).Plan(t.Context())
		require.NoError(t, err)
		if len(plan.Risks) > 0 != test.isRisk {
			t.Errorf("%s: the risks are %v, expected isRisk = %v", name, plan.Risks, test.isRisk)
		}
	}
}

func TestUnconfirmedAllocationIsARiskAfterALaterLeader(t *testing.T) {
	const unitSize = 8 << 20
	backup, record := metadata.NewState(), reuselog.Record{Ranges: []base.DeviceRange{{End: unitSize}}}
	mustExecute(t, backup, metadata.BeginTerm{Term: 1})
	id := mustExecute(t, backup, metadata.AddUnit{UnitSpec: metadata.UnitSpec{Name: "unit0", Size: unitSize}, Replicas: []metadata.Replica{{}}}).ID
	mustExecute(t, backup, metadata.ActivateUnit{Unit: id})
	mustExecute(t, backup, metadata.MarkZeroed{Unit: id, Ranges: record.Ranges})
	file := mustExecute(t, backup, metadata.CreateImage{Directory: metadata.RootID, Name: "vm1", Size: base.BlockSize, Shared: true})
	client := mustExecute(t, backup, metadata.ExchangeID{ClientIdentity: metadata.ClientIdentity{Host: "host0", Owner: "agent"}})
	mustExecute(t, backup, metadata.CreateSession{Client: client.ID, Host: client.Host, Sequence: 1, SlotCount: 1})
	backup.ApplyUnconfirmed(metadata.Encode(metadata.Header{}, metadata.PrepareWrite{Requester: metadata.Requester{Client: client.ID}, File: file.ID, Range: base.FileRange{End: base.BlockSize}}))

	device := memoryDevice{data: slices.Concat(make([]byte, unitSize), record.Encode(), make([]byte, reuselog.MaxReadSize))}
	for term, expectedCount := range map[base.Term]int{1: 0, 2: 1, metadata.RestoreTermGap + 1: 0, metadata.RestoreTermGap + 2: 1} {
		unit := &surveyedUnit{Unit: backup.ListUnits()[0], device: device, found: inspection{term: term}}
		plan, err := (&Survey{backup: backup, units: []*surveyedUnit{unit}}).Plan(t.Context())
		require.NoError(t, err)
		if len(plan.Risks) != expectedCount {
			t.Errorf("with term %d on the unit the risks are %v, expected %d", term, plan.Risks, expectedCount)
		}
	}
}
