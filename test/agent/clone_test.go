package agent_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/localcluster"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

// bootedCopy is an agent that runs from a copy of another's data directory, with its own boot id.
type bootedCopy struct {
	command            *exec.Cmd
	socketPath, output string
	exit               chan error
}

// bootCopy starts a copy of original on a machine whose network device has hardwareAddress.
func bootCopy(t *testing.T, original *localcluster.Node, hardwareAddress string) *bootedCopy {
	directory := createSocketDirectory(t)
	settings := config.NewAgent()
	require.NoError(t, config.Load(original.ConfigPath, &settings))
	settings.DataDirectory, settings.RuntimeDirectory = filepath.Join(directory, "data"), filepath.Join(directory, "run")
	settings.NBDSocket, settings.MetricsAddress = filepath.Join(directory, "nbd.sock"), ""
	require.NoError(t, os.CopyFS(settings.DataDirectory, os.DirFS(original.DataDirectory)))
	require.NoError(t, config.Save(filepath.Join(directory, "config.toml"), &settings))
	c := &bootedCopy{socketPath: settings.NBDSocket, output: filepath.Join(directory, "output"), exit: make(chan error, 1)}
	c.command = newToolCommand(t, "unshare", "--mount", "sh", "-ec", `exec > output 2>&1
		cat /proc/sys/kernel/random/uuid > boot_id
		mount --bind boot_id /proc/sys/kernel/random/boot_id
		if [ -n "$1" ]; then
			mkdir -p net/eth0/device
			echo "$1" > net/eth0/address
			mount --bind net /sys/class/net
		fi
		exec "$2" agent --config config.toml`, "sh", hardwareAddress, original.Argv[0])
	c.command.Dir = directory
	require.NoError(t, localcluster.StartChild(c.command))
	go func() {
		c.exit <- c.command.Wait()
		close(c.exit)
	}()
	t.Cleanup(c.kill)
	return c
}

func (c *bootedCopy) kill() {
	_ = c.command.Process.Kill() // It may have exited.
	for range c.exit {
	}
}

// waitForVerdict reports whether the servers have admitted the copy.
func (c *bootedCopy) waitForVerdict(t *testing.T) (isAdmitted bool) {
	testcluster.WaitUntil(t, "the copy is admitted or refused", func() bool {
		output, _ := os.ReadFile(c.output)
		isAdmitted = strings.Contains(string(output), "exporting images")
		return isAdmitted || len(c.exit) > 0
	})
	return isAdmitted
}

// startClonedCluster returns an agent with a guest that has an unsynced write.
func startClonedCluster(t *testing.T, leaseTime time.Duration) (*testcluster.Cluster, *localcluster.Node, *qemuIO) {
	requireRoot(t)
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{
		ServerCount: 1, UnitCount: 1, AgentCount: 1, ConfigureServer: func(server *config.Server) { server.LeaseTime = config.Duration{Duration: leaseTime} },
	})
	cluster.CreateImage(imageName, 8*config.MiB)
	guest := startQEMUIO(t, cluster.Agents[0])
	guest.runCommands("write -f -P 1 0 4k", "write -P 2 0 4k")
	return cluster, cluster.Agents[0], guest
}

func TestSecondMachineUnderAHostsNameIsRefused(t *testing.T) {
	cluster, agent, guest := startClonedCluster(t, time.Minute)
	clone := bootCopy(t, agent, "")
	if clone.waitForVerdict(t) {
		t.Fatal("the copy was admitted")
	}
	if exit, ok := errors.AsType[*exec.ExitError](<-clone.exit); !ok || exit.ExitCode() != 78 {
		t.Errorf("the copy ended with %v, expected the status that its systemd unit does not restart", exit)
	}
	if events := cluster.RunCLI("events"); !strings.Contains(events, "second machine") || strings.Contains(events, " fence ") {
		t.Errorf("expected a refusal and no fence among the events:\n%s", events)
	}
	guest.runCommands("flush", "read -P 2 0 4k")

	t.Log("a copy that boots during a restart of the agent does not take its place")
	agent.Kill()
	clone = bootCopy(t, agent, "")
	testcluster.WaitUntil(t, "the copy listens", func() bool {
		_, err := os.Stat(clone.socketPath)
		return err == nil
	})
	cluster.StartNode(agent)
	if clone.waitForVerdict(t) {
		t.Fatal("the copy was admitted")
	}
	guest.runCommands("read -P 2 0 4k", "write -f -P 3 0 4k")
}

func TestCopyThatBootsDuringAnOutageEndsNoGuest(t *testing.T) {
	cluster, agent, guest := startClonedCluster(t, 4*time.Second)
	agent.Kill()
	clone := bootCopy(t, agent, "02:00:00:00:00:99")
	if !clone.waitForVerdict(t) {
		t.Fatal("the copy was refused")
	}
	runTool(t, "qemu-img", "info", formatSocketURL(clone.socketPath, imageName+"//readonly"))
	require.NoError(t, agent.Start())
	testcluster.WaitUntil(t, "the original waits for the copy", func() bool {
		return strings.Contains(string(agent.ReadLogTail(4096)), "another machine answers")
	})
	clone.kill()
	cluster.StartNode(agent)
	guest.runCommands("flush", "read -P 2 0 4k", "write -f -P 3 0 4k")
}

func TestRebootedHostReleasesItsImages(t *testing.T) {
	cluster, agent, guest := startClonedCluster(t, 4*time.Second)
	agent.Kill()
	guest.kill()
	if !bootCopy(t, agent, "").waitForVerdict(t) {
		t.Fatal("the rebooted host was refused")
	}
	cluster.WaitUntilImageIsUnused(imageName)
}
