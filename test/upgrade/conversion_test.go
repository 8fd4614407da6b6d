package upgrade_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/unit/control"
)

const singleCopyWarning = "only one copy"

// startUpgradedCluster returns a cluster of this release whose data release 0.3.0 wrote, and its running guests.
func startUpgradedCluster(t *testing.T, binary string, flags ...string) (*cluster, []*testcluster.Guest) {
	c := startCluster(t, binary, t.TempDir(), flags...)
	guests := []*testcluster.Guest{c.startGuest("host0", "vm0", 1), c.startGuest("host1", "vm1", 2)}
	for _, node := range c.Nodes {
		c.upgradeNode(node.Name)
	}
	c.waitForNewestVersion()
	return c, guests
}

func (c *cluster) getUnit(name string) admin.Unit {
	var units []admin.Unit
	require.NoError(c.t, json.Unmarshal([]byte(c.RunCLI("unit", "list", "--json")), &units))
	return units[slices.IndexFunc(units, func(unit admin.Unit) bool { return unit.Name == name })]
}

// requireConverted also requires that the unit is in full service, and that no earlier store is left.
func (c *cluster) requireConverted(name string) {
	c.t.Helper()
	unit := c.getUnit(name)
	if !unit.IsConverted() || unit.IsDraining || unit.Conversion != (admin.Conversion{}) {
		c.t.Fatalf("unit %s is %+v, expected ring replicas and no drain or conversion", name, unit)
	}
	for _, replica := range unit.Replicas {
		for _, path := range []string{"store/log", "store.spare"} {
			if _, err := os.Stat(filepath.Join(c.findNode(replica.Name).DataDirectory, path)); err == nil {
				c.t.Errorf("replica %s still has %s", replica.Name, path)
			}
		}
	}
}

// warnsOnlyOfUnconvertedUnits reports whether status has that warning exactly if a unit needs it, and no other.
func warnsOnlyOfUnconvertedUnits(status admin.Status) bool {
	hasLogEngine := func(replica admin.UnitReplica) bool { return replica.Engine == admin.LogEngine }
	warnings := testcluster.ListClusterWarnings(status)
	if !slices.ContainsFunc(status.Units, func(unit admin.Unit) bool { return slices.ContainsFunc(unit.Replicas, hasLogEngine) }) {
		return len(warnings) == 0
	}
	return len(warnings) == 1 && strings.Contains(warnings[0], "`fencefs unit convert`")
}

func (c *cluster) verifyGuests(guests []*testcluster.Guest) {
	c.waitForStatus("it warns only of unconverted units", warnsOnlyOfUnconvertedUnits)
	for _, guest := range guests {
		guest.WaitForProgress()
		guest.VerifyAll(c.findNode("host0").NBDSocket)
	}
	c.RunCLI("check")
}

func TestUnitsOfTheEarlierReleaseConvertUnderLoad(t *testing.T) {
	t.Parallel()
	binary := buildRelease(t, "0.3.0")
	for name, test := range map[string]struct {
		unitCount, replicaCount int
		isInPlace               bool
	}{"drained pairs": {2, 2, false}, "only pair": {1, 2, true}, "unmirrored units": {4, 1, false}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, guests := startUpgradedCluster(t, binary, fmt.Sprint("--units=", test.unitCount), fmt.Sprint("--unit-replicas=", test.replicaCount))
			for index := range test.unitCount {
				unitName := fmt.Sprint("unit", index)
				require.Equal(t, c.getUnit(unitName).Replicas[0].Engine, "log")
				command := c.StartCLI("unit", "convert", unitName)
				command.WaitForOutput("uses the ring engine")
				if output := command.ReadOutput(); strings.Contains(output, singleCopyWarning) != test.isInPlace {
					t.Errorf("the output is %q, expected a warning of one copy: %t", output, test.isInPlace)
				}
				c.requireConverted(unitName)
			}
			c.RunCLI("unit", "convert", "unit0")
			c.requireConverted("unit0")
			c.verifyGuests(guests)
		})
	}
}

// killNode restarts a node that startNode has started.
func (c *cluster) killNode(name string) {
	_ = c.restarted[name].Stop(syscall.SIGKILL)
	c.startNode(c.CLI, name)
}

// holdStateSaves keeps the replicas of a unit from saving their state, which precedes each replacement of a store.
func (c *cluster) holdStateSaves(unitName string) (release func()) {
	replicas := c.getUnit(unitName).Replicas
	setHeld := func(isHeld bool) {
		for _, replica := range replicas {
			faults := control.FaultClient{MetricsURL: c.findNode(replica.Name).MetricsURL}
			require.NoError(c.t, faults.SetFaults(c.t.Context(), control.Faults{AreStateSavesHeld: isHeld}))
		}
	}
	setHeld(true)
	return func() { setHeld(false) }
}

// Each victim is killed once in each step of the conversion that the test observes.
func TestConversionSurvivesKills(t *testing.T) {
	t.Parallel()
	binary := buildRelease(t, "0.3.0")
	for _, method := range [][]string{{"--unit-replicas=2"}, {"--unit-replicas=2", "--no-drain"}, {"--unit-replicas=1"}} {
		for _, victim := range []string{"leader", "primary", "secondary"} {
			if victim == "secondary" && method[0] == "--unit-replicas=1" {
				continue
			}
			t.Run(fmt.Sprint(method, victim), func(t *testing.T) {
				t.Parallel()
				c, guests := startUpgradedCluster(t, binary, method[0], "--fault-injection")
				releaseConversion := sync.OnceFunc(c.holdStateSaves("unit0")) // Otherwise it can end before the first status.
				arguments := append([]string{"unit", "convert", "unit0"}, method[1:]...)
				command := c.StartCLI(arguments...)
				command.WaitForOutput("unit0: ")
				_ = command.Stop(syscall.SIGKILL)
				killedSteps := map[string]bool{}
				for isRunning := true; isRunning; {
					c.waitForStatus("the conversion advances", func(status admin.Status) bool {
						unit := status.Units[0]
						step := unit.Conversion.Step
						if isRunning = step != ""; !isRunning || killedSteps[step] || strings.HasPrefix(step, "waiting") && len(killedSteps) > 0 {
							return !isRunning
						}
						releaseConversion()
						killedSteps[step] = true
						name := status.Leader
						for _, replica := range unit.Replicas {
							if victim != "leader" && replica.IsPrimary == (victim == "primary") {
								name = replica.Name
							}
						}
						t.Logf("killing %s while %s", name, step)
						c.killNode(name)
						return true
					})
				}
				if len(killedSteps) == 0 {
					t.Error("the conversion ended before any kill")
				}
				c.RunCLI(arguments...)
				c.requireConverted("unit0")
				c.RunCLI("unit", "convert", "unit1")
				c.verifyGuests(guests)
			})
		}
	}
}
