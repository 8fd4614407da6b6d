package metadata

import (
	"testing"

	"github.com/fencefs/fencefs/internal/base"
)

func TestKeyFromBeforeVersion8IsAnUnstampedWriterUntilItsSlotAndTheNextStamp(t *testing.T) {
	f := newFixture(t, 0)
	f.last.ClusterVersion = base.ClusterVersion7
	unit := mustApply(f, AddUnit{UnitSpec{Name: "san", Size: testUnitSize, ThirdParty: true}, []Replica{{Name: "san"}}}).ID
	mustApply(f, ActivateUnit{Unit: unit})
	f.zeroDirtySpace()
	startWriter := func(host string) (Client, base.FileID) {
		client, file := f.connectNative(host), f.createSharedFile(host)
		mustApply(f, newWriteLayout(newRequester(client), file, 0, 1))
		return client, file
	}
	requireWriters := func(expected ...string) {
		t.Helper()
		requireEqual(f, "unstamped writers", f.ListUnstampedWriters(unit), expected)
	}
	recordStamp := func() {
		current, _ := f.GetUnit(unit)
		mustApply(f, RecordUnitStamp{Unit: unit, Generation: 1, EndedLayoutCount: current.Target.EndedLayoutCount})
	}
	staying, _ := startWriter("staying")
	leaving, file := startWriter("leaving")
	requireWriters("staying", "leaving")

	mustApply(f, RaiseClusterVersion{base.ClusterVersion8})
	startWriter("later")
	recordStamp()
	requireWriters("staying", "leaving")

	f.returnLayout(leaving, file)
	mustApply(f, AssignStampSlot{Unit: unit, Key: staying.Key, BlockCount: 1})
	requireWriters("leaving", "staying")
	recordStamp()
	requireWriters()
}
