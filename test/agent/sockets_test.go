package agent_test

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/agent"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/localcluster"
	"github.com/fencefs/fencefs/internal/nbd"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

const firstUserID, secondUserID = 61001, 61002

// startTenantCluster has two images, and an agent whose sockets lie in a directory of mode 0755, as in a deployment.
func startTenantCluster(t *testing.T) (*testcluster.Cluster, *localcluster.Node) {
	t.Parallel()
	socketPath := filepath.Join(createSocketDirectory(t), "nbd.sock")
	cluster := testcluster.Start(t, testcluster.Options{
		ServerCount: 1, UnitCount: 1, AgentCount: 1, ConfigureAgent: func(agent *config.Agent) { agent.NBDSocket = socketPath },
	})
	cluster.CreateImage(imageName, 8*config.MiB)
	cluster.CreateImage("other", 8*config.MiB)
	return cluster, cluster.Agents[0]
}

// newReadCommand reads an export as a user in the given groups.
func newReadCommand(t *testing.T, url string, userID uint32, groupIDs ...uint32) *exec.Cmd {
	command := newToolCommand(t, "qemu-io", "-r", "-f", "raw", "-c", "read 0 512", url)
	command.Dir, command.SysProcAttr = "/", &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: userID, Gid: userID, Groups: groupIDs}}
	return command
}

func dialSocket(t *testing.T, socketPath, exportName string) (*nbd.Client, error) {
	return nbd.Dial(t.Context(), nbd.ClientConfig{Network: "unix", Address: socketPath, ExportName: exportName})
}

func TestOwnSocketServesOnlyItsImage(t *testing.T) {
	cluster, agent := startTenantCluster(t)
	path := attachSocket(cluster, agent, imageName)
	if repeated := attachSocket(cluster, agent, imageName); repeated != path {
		t.Errorf("a second attach printed %q, the first %q", repeated, path)
	}
	runTool(t, "qemu-io", "-f", "raw", "-c", "write -P 7 0 4k", formatSocketURL(path, imageName))
	runTool(t, "qemu-io", "-f", "raw", "-c", "read -P 7 0 4k", formatSocketURL(path, ""))
	if listing := string(runTool(t, "qemu-nbd", "--list", "--socket", path)); !strings.Contains(listing, "'disk'") || strings.Contains(listing, "other") {
		t.Errorf("the socket lists:\n%s", listing)
	}
	for _, name := range []string{"other", "other//readonly", "disk/../other", "/other"} {
		_, err := dialSocket(t, path, name)
		requireErrorText(t, err, "serves only image")
	}

	readOnlyURL := formatSocketURL(attachSocket(cluster, agent, imageName, "--read-only"), imageName+"//guest")
	runTool(t, "qemu-io", "-r", "-f", "raw", "-c", "read -P 7 0 4k", readOnlyURL)
	requireToolFailure(t, newToolCommand(t, "qemu-io", "-f", "raw", "-c", "write 0 4k", readOnlyURL), readOnlyExportMessage)

	testcluster.WaitUntil(t, "the image can be deleted", func() bool { return tryDelete(cluster) })
	cluster.CreateImage(imageName, 8*config.MiB)
	_, err := dialSocket(t, path, imageName)
	requireErrorText(t, err, "has been replaced")
	runTool(t, "qemu-io", "-f", "raw", "-c", "read -P 0 0 4k", formatSocketURL(attachSocket(cluster, agent, imageName), imageName))
}

func TestOwnSocketLastsFromAttachToDetach(t *testing.T) {
	cluster, agent := startTenantCluster(t)
	longName := strings.Repeat("n", 200) + " ,%"
	cluster.CreateImage(longName, config.MiB)
	pathsByImage := map[string]string{imageName: attachSocket(cluster, agent, imageName), longName: attachSocket(cluster, agent, longName)}
	guest := startQEMUIOOnSocket(t, pathsByImage[imageName], imageName)
	for _, stopAgent := range []func(){agent.Kill, agent.Stop} {
		guest.runCommands("write -P 1 0 4k")
		stopAgent()
		cluster.StartNode(agent)
		guest.runCommands("read -P 1 0 4k", "write -f -P 2 0 4k")
	}

	cluster.RunCLI("agent", "detach", imageName, "--config", agent.ConfigPath)
	guest.runCommands("write -f -P 3 0 4k")
	for range 2 {
		_, err := dialSocket(t, pathsByImage[imageName], imageName)
		require.ErrorIs(t, err, os.ErrNotExist)
		_, err = dialSocket(t, pathsByImage[longName], longName)
		require.NoError(t, err)
		agent.Kill()
		cluster.StartNode(agent)
	}
}

func TestAttachAndDetachExplainBadInput(t *testing.T) {
	cluster, agent := startTenantCluster(t)
	for arguments, expected := range map[string]string{
		"attach missing --nbd":                 `image "missing" does not exist`,
		"attach disk --nbd --user no-such-one": "neither the name of a user",
		"attach disk --nbd --domain ../x":      "is not a UUID",
		"detach disk":                          "has no such socket",
	} {
		_, err := cluster.TryCLI(strings.Fields("agent " + arguments + " --config " + agent.ConfigPath)...)
		requireErrorText(t, err, expected)
	}
}

func TestOwnSocketAdmitsOneUser(t *testing.T) {
	requireRoot(t)
	cluster, agent := startTenantCluster(t)
	agentGroupID := uint32(os.Getegid())
	claimedURL := formatSocketURL(attachSocket(cluster, agent, imageName), "")
	assignedURL := formatSocketURL(attachSocket(cluster, agent, "other", "--user", "61002"), "")
	requireToolFailure(t, newReadCommand(t, claimedURL, firstUserID), "Permission denied")
	for range 2 {
		requireToolFailure(t, newReadCommand(t, assignedURL, firstUserID, agentGroupID), "can't open")
		testcluster.RunTool(t, newReadCommand(t, assignedURL, secondUserID))
		testcluster.RunTool(t, newReadCommand(t, claimedURL, firstUserID, agentGroupID))
		agent.Kill()
		cluster.StartNode(agent)
		requireToolFailure(t, newReadCommand(t, claimedURL, secondUserID, agentGroupID), "can't open")
	}
}

func TestSocketForAllImagesRefusesTheAgentsGroup(t *testing.T) {
	requireRoot(t)
	cluster, agent := startTenantCluster(t)
	newGuestCommand := func() *exec.Cmd {
		return newReadCommand(t, formatURL(agent, "other"), firstUserID, uint32(os.Getegid()))
	}
	requireToolFailure(t, newGuestCommand(), "Permission denied")

	// Release 0.2.0 leaves the directory of attachments, and no host record.
	agent.Stop()
	require.NoError(t, os.Remove(filepath.Join(agent.DataDirectory, "host.json")))
	cluster.StartNode(agent)
	requireToolFailure(t, newGuestCommand(), "Permission denied")
}

func TestAttachThatFailedOrWasDetachedCreatesNoSocketLater(t *testing.T) {
	cluster, node := startTenantCluster(t)
	controller := agent.Controller{Settings: config.Agent{Node: config.Node{RuntimeDirectory: node.RuntimeDirectory}}}
	cluster.Servers[0].Kill()
	detachedResult := make(chan error, 1)
	go func() {
		_, err := controller.Attach(t.Context(), agent.Socket{Image: "other"})
		detachedResult <- err
	}()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	_, err := controller.Attach(ctx, agent.Socket{Image: imageName})
	requireErrorText(t, err, "does not answer")
	_, err = controller.Detach(t.Context(), agent.DetachRequest{Image: "other"})
	requireErrorText(t, err, "has no such socket")

	cluster.StartNode(cluster.Servers[0])
	requireErrorText(t, <-detachedResult, "was detached")
	path := attachSocket(cluster, node, "other")
	if count := countEntries(t, filepath.Dir(path)); count != 1 {
		t.Errorf("the agent has %d sockets, expected 1", count)
	}
}

func TestImageWithAReaderIsChangedOnlyByForce(t *testing.T) {
	cluster, node := startTenantCluster(t)
	reader, err := dialSocket(t, attachSocket(cluster, node, imageName, "--read-only"), imageName)
	require.NoError(t, err)
	defer func() { _ = reader.Close(t.Context()) }()
	sourcePath := createImportSource(t)
	for _, arguments := range [][]string{{"image", "delete", imageName}, {"image", "rename", imageName, "new"}, {"image", "import", sourcePath, imageName, "--overwrite"}} {
		_, err := cluster.TryCLI(arguments...)
		requireErrorText(t, err, "open for reading on host")
	}
	cluster.RunCLI("image", "rename", imageName, "new", "--force")
	cluster.RunCLI("image", "import", sourcePath, "new", "--overwrite", "--force")
}
