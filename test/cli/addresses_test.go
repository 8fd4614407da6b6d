package cli_test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

// startGuestOnNewImage returns a guest on the first host that has saved writes.
func startGuestOnNewImage(t *testing.T, cluster *testcluster.Cluster, imageNumber uint64) *testcluster.Guest {
	name := fmt.Sprint("vm", imageNumber)
	cluster.CreateImage(name, config.GiB)
	guest := testcluster.StartGuest(t, cluster.Agents[0].NBDSocket, name, imageNumber)
	guest.WaitForProgress()
	return guest
}

func TestRenumberedClusterServesItsData(t *testing.T) {
	t.Parallel()
	for _, secondaryState := range []string{"InSync", "Behind"} {
		t.Run(secondaryState, func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Start(t, testcluster.Options{UnitCount: 1, UnitReplicaCount: 2, AgentCount: 2})
			cluster.RequireHealthy()
			if secondaryState == "Behind" {
				cluster.Units[1].Stop()
			}
			guest := startGuestOnNewImage(t, cluster, 1)
			guest.Stop()
			cluster.WaitUntilImageIsUnused("vm1") // An agent that stops first keeps the attachment for the guest's process.
			cluster.Stop()

			text, err := os.ReadFile(cluster.Directory.DescriptionPath())
			require.NoError(t, err)
			path := t.TempDir() + "/cluster.toml"
			require.NoError(t, os.WriteFile(path, []byte(strings.ReplaceAll(string(text), "127.0.0.1", "127.0.0.2")), 0o600))
			cluster.RunCLI("init", path, "--dir", string(cluster.Directory))
			for _, node := range cluster.Nodes() {
				require.NoError(t, node.Start())
			}
			testcluster.WaitUntil(t, "the cluster is healthy at the new addresses", func() bool {
				time.Sleep(200 * time.Millisecond)
				status := fmt.Sprint(cluster.TryCLI("status", "--json"))
				return strings.Contains(status, `"healthy": true`) && !strings.Contains(status, "127.0.0.1")
			})
			guest.VerifyAll(cluster.Agents[1].NBDSocket)
		})
	}
}

func TestRestartedAgentFindsServersThatItsConfigurationLacks(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{UnitCount: 1, AgentCount: 1, ConfigureAgent: func(agent *config.Agent) {
		agent.Servers = agent.Servers[:1]
	}})
	guest := startGuestOnNewImage(t, cluster, 1)
	cluster.RequireHealthy()
	cluster.Servers[0].Stop()
	cluster.Agents[0].Stop()
	cluster.StartNode(cluster.Agents[0])
	guest.WaitForProgress()
	guest.Stop()
}

func TestOneCommandRecoversFromExpiredCertificates(t *testing.T) {
	t.Parallel()
	const lifetime = 5 * time.Second
	cluster := testcluster.Start(t, testcluster.Options{UnitCount: 1, AgentCount: 1})
	guest := startGuestOnNewImage(t, cluster, 1)
	cluster.RequireHealthy()

	// The agent loads its certificate for the next leader. Later it searches while two servers refuse it and one stays down.
	leader := cluster.GetLeader()
	cluster.RunCLI("certificate", "rotate", "--lifetime="+lifetime.String(), "host0")
	leader.Stop()
	cluster.StartNode(leader)
	time.Sleep(lifetime)
	cluster.RequireHealthy()
	cluster.GetLeader().Kill()
	cluster.GetLeader()
	cluster.CreateImage("second", config.GiB)
	cluster.RunCLI("certificate", "rotate", "--lifetime=1ns", "admin")
	time.Sleep(time.Second)

	cluster.RunCLI("certificate", "list")
	cluster.RunCLI("certificate", "rotate")
	for _, running := range []*testcluster.Guest{testcluster.StartGuest(t, cluster.Agents[0].NBDSocket, "second", 2), guest} {
		running.WaitForProgress()
		running.Stop()
	}
}
