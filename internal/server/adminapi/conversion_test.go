package adminapi

import (
	"strings"
	"testing"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/require"
)

func TestStatusNamesTheUnitsThatNeedAConversion(t *testing.T) {
	units := []admin.Unit{
		{Name: "converted", Replicas: []admin.UnitReplica{{Engine: admin.RingEngine}, {}}},
		{Name: "mixed", Replicas: []admin.UnitReplica{{Engine: admin.RingEngine}, {Engine: admin.LogEngine}}},
		{Name: "single", Replicas: []admin.UnitReplica{{Engine: admin.LogEngine}}},
		{Name: "converting", Replicas: []admin.UnitReplica{{Engine: admin.LogEngine}}, Conversion: admin.Conversion{Step: "draining"}},
	}
	warnings := listConversionWarnings(units, base.ClusterVersion7)
	if len(warnings) != 2 || !strings.HasSuffix(warnings[1], "`fencefs unit convert` for each: mixed, single") {
		t.Errorf("the warnings are %q, expected one for the conversion and one that names mixed and single", warnings)
	}
	require.Equal(t, len(listConversionWarnings(units[:3], base.ClusterVersion7-1)), 0)
}
