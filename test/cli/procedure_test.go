package cli_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/localcluster"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

// operator runs the shell blocks of docs/operations.md against a local cluster.
type operator struct {
	*testcluster.Cluster
	t                *testing.T
	workingDirectory string
}

func newOperator(t *testing.T, options testcluster.Options) operator {
	t.Parallel()
	options.UnitSize = 256 * config.MiB
	return operator{testcluster.Start(t, options), t, t.TempDir()}
}

func (o operator) getBackupPath() string { return filepath.Join(o.workingDirectory, "metadata.backup") }

var (
	shellBlockPattern = regexp.MustCompile("(?s)```sh\n(.*?)```")
	systemctlPattern  = regexp.MustCompile(`^sudo systemctl (start|stop) fencefs-server@NAME$`)
)

// runBlock runs one shell block below heading, with node as NAME, and returns its output. The
// package's paths become the node's, its user becomes the test's, and systemctl controls the node.
func (o operator) runBlock(heading string, blockIndex int, node *localcluster.Node) (output string) {
	o.t.Helper()
	document, err := os.ReadFile("../../docs/operations.md")
	require.NoError(o.t, err)
	_, section, _ := strings.Cut(string(document), "# "+heading+"\n")
	section, _, _ = strings.Cut(section, "\n#")
	replacer := strings.NewReplacer("sudo -u fencefs ", "", "sudo ", "", "-o fencefs ", "",
		"/var/lib/fencefs/NAME", node.DataDirectory, "/run/fencefs/NAME", node.RuntimeDirectory, "/run/fencefs", o.t.TempDir(),
		"/etc/fencefs/NAME/config.toml", node.ConfigPath, "NAME", node.Name, "fencefs ", testcluster.BuildBinary(o.t)+" ")
	for line := range strings.Lines(strings.TrimSpace(shellBlockPattern.FindAllStringSubmatch(section, -1)[blockIndex][1])) {
		switch match := systemctlPattern.FindStringSubmatch(strings.TrimSpace(line)); {
		case match == nil:
			command := exec.CommandContext(newTimeoutContext(o.t), "sh", "-c", replacer.Replace(line))
			command.Dir, command.Env = o.workingDirectory, append(os.Environ(), "FENCEFS_CONFIG="+o.Directory.AdminConfigPath())
			output += testcluster.RunTool(o.t, command)
		case match[1] == "start":
			require.NoError(o.t, node.Start())
		default:
			node.Stop()
		}
	}
	return output
}

func (o operator) takeBackup()        { o.runBlock("Backups", 0, o.Servers[0]) }
func (o operator) diagnose() string   { return o.runBlock("Recovery", 0, o.Servers[0]) }
func (o operator) continueFromDisks() { o.runBlock("Continuing from an intact disk", 0, o.Servers[0]) }

// restoreBackup returns the output of the restore.
func (o operator) restoreBackup() (output string) {
	if o.isBackupBeforeArchive() {
		return o.runRestore("Restoring a backup", 1)
	}
	return o.runRestore("Restoring a backup", 0)
}

// isBackupBeforeArchive reports whether a restore needs --discard-later-changes for later extents. That accepts no other risk.
func (o operator) isBackupBeforeArchive() bool {
	content, err := os.ReadFile(o.getBackupPath())
	require.NoError(o.t, err)
	state, err := metadata.ReadSnapshot(bytes.NewReader(content))
	require.NoError(o.t, err)
	return !state.IsArchiveActive()
}

// runRestore follows the manual, with the given block as its second step.
func (o operator) runRestore(commandHeading string, commandIndex int) (output string) {
	const heading = "Restoring the metadata"
	for _, node := range o.Servers {
		o.runBlock(heading, 0, node)
	}
	o.runBlock(heading, 0, o.Servers[0]) // A later restore repeats this step, beside the directory of the earlier one.
	output = o.runBlock(commandHeading, commandIndex, o.Servers[0])
	for _, node := range o.Servers {
		o.runBlock(heading, 2, node)
	}
	o.RequireHealthy()
	o.runBlock(heading, 3, o.Servers[0])
	return output
}

func (o operator) importImage(name, unit string, data []byte) {
	o.RunCLI("image", "import", writeTemporaryFile(o.t, data), name)
	o.RunCLI("image", "relocate", name, "--to", unit)
}

// overwriteImage saves new data at the start of an image, and in contents.
func (o operator) overwriteImage(name string, contents []byte, seed byte) {
	copy(contents, generateData(seed, 64<<10))
	ctx, file := newTimeoutContext(o.t), attachImage(o.t, o.Cluster, "host-"+name, name)
	require.NoError(o.t, errors.Join(saveData(ctx, file, contents[:64<<10], 0), file.Close(ctx)))
}

func (o operator) waitForZeroing() {
	testcluster.WaitUntil(o.t, "all freed space is zeroed", func() bool {
		return testcluster.CallAdmin(o.Cluster, admin.GetStatus, admin.Empty{}).UnzeroedBytes == 0
	})
}

// eraseNodes stops all of nodes, and then empties their directories.
func (o operator) eraseNodes(nodes ...*localcluster.Node) {
	for _, node := range nodes {
		node.Kill()
	}
	for _, node := range nodes {
		require.NoError(o.t, node.Wipe())
	}
}

func (o operator) startNodes(nodes ...*localcluster.Node) {
	for _, node := range nodes {
		require.NoError(o.t, node.Start())
	}
}

// waitForFollowers returns once every server has applied what the leader has.
func (o operator) waitForFollowers() {
	var leaderIndex uint64
	testcluster.WaitUntil(o.t, "every server has applied the leader's log", func() bool {
		reports, hasApplied := o.Admin.ListServerReports(o.t.Context()), true
		for _, report := range reports {
			if leaderIndex == 0 && report.Role == "leader" {
				leaderIndex = report.AppliedIndex
			}
		}
		for _, report := range reports {
			hasApplied = hasApplied && report.AppliedIndex >= leaderIndex
		}
		return hasApplied && leaderIndex > 0 && len(reports) == len(o.Servers)
	})
}

func TestProcedureUsesOneIntactServerDiskFirst(t *testing.T) {
	o, data := newOperator(t, testcluster.Options{UnitCount: 1}), generateData(1, mebibyte)
	o.takeBackup()
	o.importImage("newer", "unit0", data)
	requireText(t, o.diagnose(), "Nothing waits")
	o.waitForFollowers()
	survivor, lost := o.Servers[2], o.Servers[:2]
	survivor.Kill()
	o.eraseNodes(lost...)
	require.NoError(t, errors.Join(survivor.ClearRuntimeDirectory(), survivor.Start()))
	requireText(t, o.diagnose(), "start server0, server1, with an empty data directory")
	requireFailure(t, o.CLI, "server server2 still has its metadata", "server", "restore", o.getBackupPath(), "--config", lost[0].ConfigPath)

	o.startNodes(lost...)
	requireText(t, o.diagnose(), "server0 has an empty disk", "continue from the disk of server2", "fencefs server trust-disk server0")
	o.continueFromDisks()
	o.RequireHealthy()
	requireImageContents(t, o.CLI, "newer", data)
}

func TestProcedureContinuesFromARebootedPrimary(t *testing.T) {
	o, data := newOperator(t, testcluster.Options{ServerCount: 1, UnitCount: 1, UnitReplicaCount: 2}), generateData(1, mebibyte)
	o.importImage("vm1", "unit0", data)
	primary, secondary := o.getReplicas()
	require.NoError(t, o.Servers[0].Pause()) // The in-sync set cannot shrink meanwhile.
	primary.Kill()
	secondary.Kill()
	require.NoError(t, errors.Join(primary.ClearRuntimeDirectory(), primary.Start(), o.Servers[0].Resume()))
	step := "fencefs unit remove-replica --force " + secondary.Name
	requireText(t, o.diagnose(), primary.Name+" has rebooted", step, `["vm1"]`)
	requireText(t, o.RunCLI("status"), step)
	requireFailure(t, o.CLI, `pass --force to risk the writes of images ["vm1"]`, "unit", "remove-replica", secondary.Name)

	o.continueFromDisks()
	requireImageContents(t, o.CLI, "vm1", data)
}

func TestProcedureRestoresAnOldServerDisk(t *testing.T) {
	o := newOperator(t, testcluster.Options{ServerCount: 1, UnitCount: 2})
	data, server := generateData(1, 8*mebibyte), o.Servers[0]
	o.importImage("vm1", "unit0", data)
	revert := o.copyDisk(server)
	o.RunCLI("image", "relocate", "vm1", "--to", "unit1")
	o.overwriteImage("vm1", data, 2)
	o.waitForZeroing()
	revert()
	o.startNodes(server)
	requireText(t, o.diagnose(), "has lost later ones", "fencefs backup --server server0")
	requireFailure(t, o.CLI, "only an operator", "recover", "--apply")

	o.runBlock("Restoring an old server disk", 0, server)
	o.restoreBackup()
	requireImageContents(t, o.CLI, "vm1", data)
}

func TestProcedureRestoresAfterARelocationAndADrain(t *testing.T) {
	o := newOperator(t, testcluster.Options{Environment: withoutArchive, UnitCount: 2})
	relocated, drained := generateData(1, 40*mebibyte), generateData(2, 8*mebibyte)
	o.importImage("relocated", "unit0", relocated)
	o.importImage("drained", "unit0", drained)
	o.takeBackup()

	o.RunCLI("image", "relocate", "relocated", "--to", "unit1")
	startUnitReplica(t, o.Cluster, "unit2", "unit2")
	o.RunCLI("unit", "add", "unit2")
	o.RunCLI("unit", "drain", "unit1", "--no-wait")
	o.RunCLI("unit", "drain", "unit0")
	o.RunCLI("unit", "drain", "unit1")
	o.RunCLI("unit", "remove", "unit0")
	o.eraseNodes(o.Units[0])
	o.overwriteImage("relocated", relocated, 3)
	o.eraseNodes(o.Servers...)
	o.startNodes(o.Servers...)
	requireText(t, o.diagnose(), "restore the newest backup")

	requireText(t, o.restoreBackup(), "Unit unit0 is removed", "Unit unit2 was added after the backup", `"drained" was relocated`)
	requireImageContents(t, o.CLI, "relocated", relocated)
	requireImageContents(t, o.CLI, "drained", drained)
}

// The only intact server has missed commands. The units show that, so its state is restored instead of continued.
func TestProcedureRestoresAServerThatWasBehind(t *testing.T) {
	o, data := newOperator(t, testcluster.Options{UnitCount: 2}), generateData(1, 8*mebibyte)
	o.importImage("vm1", "unit0", data)
	o.waitForFollowers()
	survivor, lost := o.Servers[2], o.Servers[:2]
	survivor.Stop()
	o.GetLeader()
	o.RunCLI("image", "relocate", "vm1", "--to", "unit1")
	o.overwriteImage("vm1", data, 2)
	o.waitForZeroing()
	o.eraseNodes(lost...)
	o.startNodes(o.Servers...)

	_, err := o.TryCLI("recover", "--apply")
	requireText(t, fmt.Sprint(err), "run 'fencefs recover' again")
	advice := regexp.MustCompile(`fencefs backup --server (\w+)`).FindStringSubmatch(o.diagnose())
	if advice == nil {
		t.Fatalf("expected the advice to restore:\n%s", o.diagnose())
	}
	o.runBlock("Restoring an old server disk", 0, o.FindNode(advice[1]))
	o.restoreBackup()
	requireImageContents(t, o.CLI, "vm1", data)
}

// Nothing but the reuse log shows that the only server has come back with a copy of its disk.
func TestRecoverReportsMetadataThatIsOlderThanAUnit(t *testing.T) {
	o, data := newOperator(t, testcluster.Options{ServerCount: 1, UnitCount: 2}), generateData(1, 8*mebibyte)
	o.importImage("vm1", "unit0", data)
	server := o.Servers[0]
	revert := o.copyDisk(server)
	o.RunCLI("image", "relocate", "vm1", "--to", "unit1")
	o.waitForZeroing()
	revert()
	require.NoError(t, errors.Join(server.ClearRuntimeDirectory(), server.Start()))
	testcluster.WaitUntil(t, "the restore of its state is advised", func() bool { return strings.Contains(o.diagnose(), "fencefs backup --server server0") })

	o.runBlock("Restoring an old server disk", 0, server)
	o.restoreBackup()
	requireImageContents(t, o.CLI, "vm1", data)
}
