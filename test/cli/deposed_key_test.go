package cli_test

import (
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/unit/unittest"
)

func TestLateKeyOfADeposedLeaderIsRemoved(t *testing.T) {
	o, target := newOperator(t, testcluster.Options{ServerCount: 1, UnitCount: 1}), unittest.StartStandalone(t)
	o.RunCLI("unit", "add", "san0", "--url", getTargetURL(target))
	o.RunCLI("check")
	session, err := initiator.Login(t.Context(), initiator.Config{
		InitiatorName: unittest.GetInitiatorName(1), TargetName: unittest.TargetName, Portals: []string{target.Settings.ISCSIAddress},
	})
	require.NoError(t, err)
	defer session.Close()
	require.NoError(t, session.Register(t.Context(), base.LeaderKey(1)))
	testcluster.WaitUntil(t, "the check finds no stray key", func() bool {
		_, err := o.TryCLI("check")
		return err == nil
	})
}
