package cli_test

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/server/units"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/unit/control"
)

// The silent member's archive lacks the later image.
func TestLabelThatAZeroingRepairsStillNamesTheArchive(t *testing.T) {
	o, data := newOperator(t, testcluster.Options{ServerCount: 1, UnitCount: 2}), generateData(1, mebibyte)
	o.waitForMembers(2)
	o.RunCLI("unit", "drain", "unit1") // It only keeps an archive.
	o.importImage("deleted", "unit0", generateData(2, mebibyte))
	o.waitForZeroing()
	o.Units[1].Kill()
	unit, err := o.readState().LookupUnit("unit0")
	require.NoError(t, err)
	require.NoError(t, control.FaultClient{MetricsURL: o.Units[0].MetricsURL}.Corrupt(t.Context(), units.GetLabelGroup(unit)))
	o.deleteImage("deleted")
	o.importImage("later", "unit0", data)

	o.eraseNodes(o.Servers...)
	o.rebootNodes(o.Units[1])
	o.restoreFromArchive()
	o.requireImages("later")
	requireImageContents(t, o.CLI, "later", data)
}

// One unit has no archive, and one is a third-party target, which the leader dates by its label.
func TestReplacedSecretRewritesEveryLabel(t *testing.T) {
	o, data := newOperator(t, testcluster.Options{ServerCount: 1, UnitCount: 3}), generateData(1, mebibyte)
	o.RunCLI("unit", "add", "san0", "--url", startThirdPartyUnit(t))
	o.importImage("vm1", "san0", data)
	o.waitForMembers(3)
	testcluster.WaitUntil(t, "san0, which has its own failure domain, has replaced a member", func() bool {
		state := o.readState()
		thirdParty, _ := state.LookupUnit("san0")
		return thirdParty.Archive.IsMember && slices.ContainsFunc(state.ListUnits(), func(unit metadata.Unit) bool { return !unit.Archive.HasAreas() })
	})
	o.waitForZeroing() // A later batch would rewrite the label without the message.
	server := o.Servers[0]
	server.Kill()
	secret, secretPath := bytes.Repeat([]byte("new secret"), 4), filepath.Join(filepath.Dir(server.ConfigPath), "cluster.secret")
	require.NoError(t, os.WriteFile(secretPath, secret, 0o600))
	require.NoError(t, os.Remove(filepath.Join(server.DataDirectory, "cluster-id.v1")))
	o.startNodes(server)
	o.GetLeader()
	o.RequireHealthy()
	o.importImage("vm2", "unit0", data)
	testcluster.WaitUntil(t, "the leader has rewritten the label of the unit without an archive", func() bool {
		log, err := os.ReadFile(server.LogPath)
		return err == nil && bytes.Contains(log, []byte("rewrote a lost label"))
	})

	o.eraseNodes(server)
	require.NoError(t, os.WriteFile(secretPath, append(secret, 'x'), 0o600))
	requireFailure(t, o.CLI, "cluster.secret", o.newArchiveRestoreCommand()...)
	require.NoError(t, os.WriteFile(secretPath, secret, 0o600))
	o.restoreFromArchive()
	requireImageContents(t, o.CLI, "vm1", data)
	requireImageContents(t, o.CLI, "vm2", data)
}
