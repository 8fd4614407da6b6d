package inference

import (
	"context"
	"slices"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/server/restore/survey"
	"github.com/fencefs/fencefs/internal/server/reuselog"
)

type memoryDevice struct {
	survey.Device
	data []byte
}

func (d memoryDevice) ReadBlocks(_ context.Context, blocks base.DeviceRange) ([]byte, error) {
	return d.data[blocks.Start:blocks.End], nil
}

func (memoryDevice) ListRisks() []survey.Risk { return nil }

func mustExecute[Result any](t *testing.T, state *metadata.State, command metadata.Command[Result]) Result {
	t.Helper()
	result, err := metadata.Execute(state, metadata.Header{}, command)
	require.NoError(t, err)
	return result
}

func TestBackupOfVersion1NeedsAFlagIfAnotherUnitHasLaterData(t *testing.T) {
	const unitSize = 8 << 20
	backup := metadata.NewVersion1State()
	s := &survey.Survey{Base: backup, Latest: backup, Term: metadata.RestoreTermGap, History: base.NewSuccessorHistory()}
	mustExecute(t, backup, metadata.BeginTerm{Term: 1})
	addUnit := func(name string) (data []byte) {
		id := mustExecute(t, backup, metadata.AddUnit{UnitSpec: metadata.UnitSpec{Name: name, Size: unitSize}, Replicas: []metadata.Replica{{}}}).ID
		record := reuselog.Record{Ranges: []base.DeviceRange{{End: unitSize}}}
		mustExecute(t, backup, metadata.ActivateUnit{Unit: id})
		mustExecute(t, backup, metadata.MarkZeroed{Unit: id, Ranges: record.Ranges})
		unit, _ := backup.GetUnit(id)
		data = slices.Concat(make([]byte, unitSize), record.Encode(), make([]byte, reuselog.MaxReadSize))
		s.Units = append(s.Units, &survey.Unit{Unit: unit, Device: memoryDevice{data: data}})
		return data
	}
	addUnit("source")
	file := mustExecute(t, backup, metadata.CreateImage{Directory: metadata.RootID, Name: "vm1", Size: base.BlockSize, Shared: true})
	client := mustExecute(t, backup, metadata.ExchangeID{ClientIdentity: metadata.ClientIdentity{Host: "host0", Owner: "agent"}})
	mustExecute(t, backup, metadata.CreateSession{Client: client.ID, Host: client.Host, Sequence: 1, SlotCount: 1})
	mustExecute(t, backup, metadata.PrepareWrite{Requester: metadata.Requester{Client: client.ID}, File: file.ID, Range: base.FileRange{End: base.BlockSize}})
	target := addUnit("target")

	for _, firstByte := range []byte{0, 1} {
		target[0] = firstByte
		plan, err := NewPlanner(s).MakePlan(t.Context())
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
		surveyed := &survey.Unit{Unit: unit, Device: memoryDevice{data: make([]byte, 2<<20)}, Found: survey.Inspection{Term: test.keyTerm}}
		plan, err := NewPlanner(&survey.Survey{Base: backup, Latest: backup, Units: []*survey.Unit{surveyed}}).MakePlan(t.Context())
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
		unit := &survey.Unit{Unit: backup.ListUnits()[0], Device: device, Found: survey.Inspection{Term: term}}
		plan, err := NewPlanner(&survey.Survey{Base: backup, Latest: backup, Units: []*survey.Unit{unit}}).MakePlan(t.Context())
		require.NoError(t, err)
		if len(plan.Risks) != expectedCount {
			t.Errorf("with term %d on the unit the risks are %v, expected %d", term, plan.Risks, expectedCount)
		}
	}
}

func TestRestoreKeepsTheVersionOfItsUnits(t *testing.T) {
	unit := &survey.Unit{IsLeftOut: true, Found: survey.Inspection{Versions: []base.ClusterVersion{base.MinClusterVersion}}}
	s := &survey.Survey{Base: metadata.NewVersion1State(), Latest: metadata.NewVersion1State(), Units: []*survey.Unit{unit}}
	plan, err := NewPlanner(s).MakePlan(t.Context())
	require.NoError(t, err)
	if version := plan.State.GetClusterVersion(); version != base.MinClusterVersion {
		t.Fatalf("the restored cluster has version %d, expected 6", version)
	}
}
