package survey

import (
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/server/reuselog"
	"github.com/fencefs/fencefs/internal/server/units"
	"github.com/fencefs/fencefs/internal/unit/unittest"
)

func TestUnitURLReplacesTheCredentialsOfTheBackup(t *testing.T) {
	unit, _ := units.ParseUnitURL("iscsi://user%old@192.0.2.1/iqn.2027-01.test:san/0")
	unit.ID, unit.Name = 1, "san0"
	units, err := applyUnitURLs([]metadata.Unit{unit}, map[string]string{"san0": "iscsi://user%new@192.0.2.1/iqn.2027-01.test:san/0"})
	if err != nil || len(units) != 1 || units[0].ID != 1 || units[0].CHAPSecret != "new" {
		t.Fatalf("got %+v, %v; expected unit 1 with the new secret", units, err)
	}
}

func TestIncarnationIsReadAfterALeaderHasPreemptedTheProbe(t *testing.T) {
	target, leaderKey := unittest.StartStandalone(t), base.LeaderKey(1)
	registerKey := func(key base.Key) *initiator.Session {
		session, err := initiator.Login(t.Context(), initiator.Config{
			InitiatorName: unittest.GetInitiatorName(key), TargetName: unittest.TargetName, Portals: []string{target.Settings.ISCSIAddress},
		})
		require.NoError(t, err)
		t.Cleanup(session.Close)
		require.NoError(t, session.Register(t.Context(), key))
		return session
	}
	leader, device := registerKey(leaderKey), thirdPartyDevice{session: registerKey(units.ProbeKey)}
	require.NoError(t, leader.Reserve(t.Context(), leaderKey))
	require.NoError(t, leader.PreemptAndAbort(t.Context(), leaderKey, units.ProbeKey))
	_, err := device.checkIncarnation(t.Context(), &metadata.Unit{ID: 1})
	require.ErrorIs(t, err, reuselog.ErrNoReuseLog)
}
