package unit_test

import (
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/netfault"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/unit/control"
	"github.com/fencefs/fencefs/internal/unit/unittest"
)

func TestDelayedStockWriteDoesNotLandInARangeThatIsAdmittedAgain(t *testing.T) {
	const key = unittest.HostCount + 1
	u, name := unittest.StartUnit(t, 1), unittest.GetInitiatorName(key)
	admissions := control.Admissions{
		Initiators:     []control.Initiator{{Name: name, CHAPSecret: unittest.CHAPSecret}},
		Grants:         []control.Grant{{Key: key, InitiatorName: name, IsStock: true}},
		WritableRanges: []control.KeyRanges{{Key: key, Ranges: []base.DeviceRange{{End: base.BlockSize}}}},
	}
	admitAgain := func() {
		require.NoError(t, u.GetClient(0).Withdraw(t.Context(), admissions.WritableRanges))
		require.NoError(t, u.GetClient(0).Admit(t.Context(), admissions))
	}
	admitAgain()
	registerKey(t, u, key)
	var gate netfault.Gate
	config := newLoginConfig(getPrimary(u), key)
	config.Dial = gate.DialContext
	host := logInWith(t, config, key)
	admitAgain()
	require.NoError(t, host.runCommand(newWrite(0, 1, 1))) // A session that answers stays open.

	gate.Hold()
	result := host.startCommand(newWrite(0, 1, 2))
	admitAgain()
	gate.Release()
	if <-result == nil {
		t.Error("the delayed write succeeded")
	}
	registerKey(t, u, 1).requireBlocks(0, 1, 1)
	require.NoError(t, logIn(t, u, key).runCommand(newWrite(0, 1, 3)))
}
