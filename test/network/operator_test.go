package network_test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/iscsi"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

func startNetwork(t *testing.T) *network {
	n := openNetwork(t)
	n.StartAll()
	n.RequireHealthy()
	return n
}

func TestRenumberedClusterServesItsData(t *testing.T) {
	t.Parallel()
	for _, secondaryState := range []string{"InSync", "Behind"} {
		t.Run(secondaryState, func(t *testing.T) {
			t.Parallel()
			n := startNetwork(t)
			if secondaryState == "Behind" {
				n.Units[1].Stop()
			}
			guest := n.startGuest()
			guest.Stop()
			n.Stop()

			text, err := os.ReadFile(n.Directory.DescriptionPath())
			require.NoError(t, err)
			path := t.TempDir() + "/cluster.toml"
			require.NoError(t, os.WriteFile(path, []byte(strings.ReplaceAll(string(text), "127.0.0.1", "127.0.0.2")), 0o600))
			n.RunCLI("init", path, "--dir", string(n.Directory))
			for _, node := range n.Nodes() {
				require.NoError(t, node.Start())
			}
			n.waitForStatus(" healthy", true)
			n.waitForStatus("127.0.0.1", false)
			guest.VerifyAll(n.Agents[1].NBDSocket)
		})
	}
}

func TestRestartedAgentFindsServersThatItsConfigurationLacks(t *testing.T) {
	t.Parallel()
	n := &network{t: t, Cluster: testcluster.Start(t, testcluster.Options{UnitCount: 1, AgentCount: 2, ConfigureAgent: func(agent *config.Agent) {
		agent.Servers = agent.Servers[:1]
	}})}
	guest := n.startGuest()
	n.RequireHealthy()
	n.Servers[0].Stop()
	n.Agents[0].Stop()
	n.StartNode(n.Agents[0])
	n.verifyGuests(guest)
}

func TestOneCommandRecoversFromExpiredCertificates(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	guest := n.startGuest()
	n.RunCLI("certificate", "rotate", "--lifetime=1000h")
	for _, name := range []string{"admin", "server1", "unit0b", "host1"} {
		n.waitForStatus(name+": its certificate expires at", true)
	}

	// The agents search while two servers refuse them and one stays down.
	n.RunCLI("certificate", "rotate", "--lifetime=5s", "host0", "host1")
	n.waitForStatus("host0: its certificate expired at", true)
	n.GetLeader().Kill()
	n.GetLeader()
	n.RunCLI("certificate", "rotate", "--lifetime=1ns", "admin")
	time.Sleep(time.Second)
	n.waitForStatus("certificate has expired", true)

	n.RunCLI("certificate", "list")
	n.RunCLI("certificate", "rotate")
	n.verifyGuests(guest, n.startGuest())
	n.waitForStatus("certificate", false)
}

func TestSecretRotationRevokesCHAPSecretsUnderLoad(t *testing.T) {
	t.Parallel()
	const initiatorName = "iqn.2027-01.example:stock"
	n := startNetwork(t)
	guest := n.startGuest()
	n.RunCLI("host", "add", "stock", "--address=192.0.2.1/32", "--initiator-name="+initiatorName)
	getLogin := func() admin.CHAPCredentials {
		return testcluster.CallAdmin(n.Cluster, admin.GetStockHostLogin, admin.NameRequest{Name: "stock"})
	}
	isAccepted := func(login admin.CHAPCredentials) bool {
		session, err := initiator.Login(t.Context(), initiator.Config{
			InitiatorName: initiatorName, TargetName: n.Units[0].TargetName, ISID: iscsi.NewISID(1),
			Portals: []string{n.Units[0].ISCSIAddress, n.Units[1].ISCSIAddress}, CHAP: initiator.CHAP{Name: login.Name, Secret: login.Secret},
		})
		if err == nil {
			session.Close()
		}
		return err == nil
	}
	oldLogin := getLogin()
	testcluster.WaitUntil(t, "the old secret is accepted", func() bool { return isAccepted(oldLogin) })

	n.RunCLI("secret", "rotate")
	n.RunCLI("secret", "rotate")
	n.RunCLI("init", n.Directory.DescriptionPath(), "--dir", string(n.Directory))
	for _, server := range n.Servers {
		server.Stop()
		n.StartNode(server)
		n.RequireHealthy()
		guest.WaitForProgress()
	}
	testcluster.WaitUntil(t, "only the new secret is accepted", func() bool { return !isAccepted(oldLogin) && isAccepted(getLogin()) })
	n.verifyGuests(guest)
	n.requireNoFence()
}

func TestSharedFailureDomainsAreRefusedWhenNewAndReportedAfterwards(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	n.waitForStatus("Warning", false)
	description := loadDescription(t, n.Directory.DescriptionPath())
	description.IsSingleMachine = false
	initArguments := []string{"init", saveDescription(t, description), "--dir", string(n.Directory)}
	requireRefusal := func(arguments ...string) {
		t.Helper()
		if result := fmt.Sprint(n.TryCLI(arguments...)); !strings.Contains(result, "or pass --allow-shared-domain") {
			t.Errorf("%q was not refused: %s", arguments, result)
		}
	}
	requireRefusal(initArguments...)
	n.RunCLI(append(initArguments, "--allow-shared-domain")...)
	n.RunCLI(initArguments...)
	n.waitForStatus("address 127.0.0.1 holds all replicas of unit unit0", true)
	requireRefusal("unit", "add", "unit0")
	requireRefusal("server", "add", "server2")
	n.RunCLI("unit", "remove-replica", "unit0b")
	requireRefusal("unit", "add-replica", "unit0b")
	n.RunCLI("unit", "add-replica", "unit0b", "--allow-shared-domain")
}

func TestStatusExplainsRepeatedFencesAndALostQuorum(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	guest := n.startGuest()
	for range 5 {
		n.RunCLI("host", "fence", "host0")
		guest.WaitForProgress()
	}
	n.waitForStatus("host host0 was fenced", true)
	guest.Stop()

	n.RunCLI("certificate", "rotate", "--lifetime=1h", "server2")
	n.Servers[0].Kill()
	n.Servers[1].Kill()
	result := fmt.Sprint(n.TryCLI("status"))
	for _, expected := range []string{"Cause: ", "Remedy: ", "Warning: server2: its certificate expires"} {
		if !strings.Contains(result, expected) {
			t.Errorf("the status without a quorum lacks %q: %s", expected, result)
		}
	}
}
