package metadata

import (
	"testing"

	"github.com/fencefs/fencefs/internal/base"
)

func TestUpgradeZeroesOnlyThirdPartyUnitsAgain(t *testing.T) {
	f := &fixture{NewVersion1State(), t}
	own := f.addUnit(testUnitSize)
	external := mustApply(f, AddUnit{UnitSpec{Name: "san", Size: testUnitSize, ThirdParty: true}, []Replica{{Name: "san"}}}).ID
	mustApply(f, ActivateUnit{Unit: external})
	f.zeroDirtySpace()
	mustApply(f, RaiseClusterVersion{base.ClusterVersion2})
	f.requireConsistent()
	requireEqual(f, "dirty bytes", [2]uint64{f.GetUnitSpace(own).Dirty, f.GetUnitSpace(external).Dirty}, [2]uint64{0, testUnitSize})
}
