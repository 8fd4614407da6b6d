package cli_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/bench/nodefault"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

// actionReader calls itself at its first Read, and has no data.
type actionReader func()

func (action actionReader) Read([]byte) (int, error) {
	action()
	return 0, io.EOF
}

// Each replica is killed in the middle of a stream, and before its last byte, which is the end record.
func TestImportDiffLeavesEqualReplicasAfterEitherIsKilled(t *testing.T) {
	t.Parallel()
	cluster := startWithSnapshots(t, testcluster.Options{UnitCount: 1, UnitReplicaCount: 2, FaultInjection: true})
	cli, expected := cluster.CLI, generateData(1, 8*mebibyte)
	cli.RunCLI("image", "import", writeTemporaryFile(t, expected), "vm1")
	cli.RunCLI("snapshot", "create", "vm1@s0")
	runWithInput(t, cli, []byte(cli.RunCLI("image", "export-diff", "vm1@s0", "-")), "image", "import-diff", "-", "copy")
	for round := range 4 {
		overwriteImage(t, cluster, expected, generateData(byte(2+round), 6*mebibyte), int64(round)*4608)
		cli.RunCLI("snapshot", "create", fmt.Sprint("vm1@s", round+1))
		stream := []byte(cli.RunCLI("image", "export-diff", "--from-snap", fmt.Sprint("s", round), fmt.Sprint("vm1@s", round+1), "-"))
		victim, killOffset := cluster.Units[round%2], []int{len(stream) / 2, len(stream) - 1}[round/2]
		input := io.MultiReader(bytes.NewReader(stream[:killOffset]), actionReader(victim.Kill), bytes.NewReader(stream[killOffset:]))
		_, err := cli.TryCLIWithInput(input, "image", "import-diff", "-", "copy")
		require.NoError(t, err)
		requireImageContents(t, cli, fmt.Sprint("copy@s", round+1), expected)
		cluster.StartNode(victim)
		require.NoError(t, cluster.WaitUntilHealthy(t.Context()))
		require.NoError(t, nodefault.WaitUntilEqual(t.Context(), cluster.Units[0], cluster.Units[1]))
	}
}

func TestImportDiffRefusesAnotherBaseOfTheSameName(t *testing.T) {
	t.Parallel()
	source, backup := startWithSnapshots(t, testcluster.Options{}), startWithSnapshots(t, testcluster.Options{}).CLI
	expected, importDiff := generateData(1, mebibyte), []string{"image", "import-diff", "-", "vm1"}
	exportDiff := func(older, newer string) []byte {
		source.RunCLI("snapshot", "create", "vm1@"+newer)
		return []byte(source.RunCLI("image", "export-diff", "--from-snap", older, "vm1@"+newer, "-"))
	}
	source.RunCLI("image", "import", writeTemporaryFile(t, expected), "vm1")
	runWithInput(t, backup, exportDiff("", "monday"), importDiff...)
	runWithInput(t, backup, exportDiff("monday", "tuesday"), importDiff...)
	backup.RunCLI("snapshot", "purge", "--keep", "1", "vm1")
	source.RunCLI("snapshot", "purge", "--keep", "1", "vm1")
	runWithInput(t, backup, exportDiff("tuesday", "monday"), importDiff...) // A name can be reused on both sides.
	runWithInput(t, backup, exportDiff("monday", "base"), importDiff...)

	overwriteImage(t, source, expected, generateData(2, 8192), 0)
	source.RunCLI("snapshot", "delete", "vm1@base")
	source.RunCLI("snapshot", "create", "vm1@base")
	stream := exportDiff("base", "next")
	requireInputFailure(t, backup, stream, `starts from another snapshot named "base"`, importDiff...)
	require.Equal(t, listSnapshotNames(t, backup, "vm1"), "tuesday monday base")

	backup.RunCLI("image", "import", writeTemporaryFile(t, expected), "seeded")
	backup.RunCLI("snapshot", "create", "seeded@base")
	runWithInput(t, backup, stream, "image", "import-diff", "--trust-base", "-", "seeded")
	runWithInput(t, backup, exportDiff("next", "last"), "image", "import-diff", "-", "seeded")
	requireImageContents(t, backup, "seeded@last", expected)
}

func TestKilledImportDiffLeavesNoSnapshotAndCanBeRepeated(t *testing.T) {
	t.Parallel()
	cluster := startWithSnapshots(t, testcluster.Options{})
	cli, expected := cluster.CLI, generateData(1, 8*mebibyte)
	cli.RunCLI("image", "import", writeTemporaryFile(t, expected), "vm1")
	previous := ""
	for _, name := range []string{"a", "b"} {
		overwriteImage(t, cluster, expected, generateData(name[0], 6*mebibyte), 512)
		cli.RunCLI("snapshot", "create", "vm1@"+name)
		stream, pipePath := []byte(cli.RunCLI("image", "export-diff", "--from-snap", previous, "vm1@"+name, "-")), filepath.Join(t.TempDir(), "pipe")
		require.NoError(t, unix.Mkfifo(pipePath, 0o600))
		command := cli.StartCLI("image", "import-diff", pipePath, "copy")
		pipe, err := os.OpenFile(pipePath, os.O_WRONLY, 0)
		require.NoError(t, err)
		_, err = pipe.Write(stream[:len(stream)-1])
		_ = command.Stop(os.Kill) // The error is the signal.
		require.NoError(t, errors.Join(err, pipe.Close()))
		if previous != "" {
			require.Equal(t, listSnapshotNames(t, cli, "copy"), previous)
			requireFailure(t, cli, "in use", "snapshot", "rollback", "copy@"+previous)
			testcluster.WaitUntil(t, "the lease of the killed command has ended", func() bool {
				_, err := cli.TryCLI("snapshot", "rollback", "copy@"+previous)
				return err == nil
			})
		}
		runWithInput(t, cli, stream, "image", "import-diff", "-", "copy")
		requireImageContents(t, cli, "copy@"+name, expected)
		previous = name
	}
}

func TestRestoredImageKeepsItsSectorSize(t *testing.T) {
	t.Parallel()
	cli := startWithSnapshots(t, testcluster.Options{}).CLI
	cli.RunCLI("image", "create", "vm1", "--size=1MiB", "--sector-size=4096")
	cli.RunCLI("snapshot", "create", "vm1@a")
	for source, target := range map[string]string{"vm1@a": "from-snapshot", "vm1": "from-image"} {
		runWithInput(t, cli, []byte(cli.RunCLI("image", "export-diff", source, "-")), "image", "import-diff", "-", target)
		require.Equal(t, queryJSON[admin.ImageDetails](t, cli, "image", "info", target).SectorSizeBytes, 4096)
	}
	cli.RunCLI("image", "create", "existing", "--size=1MiB")
	requireInputFailure(t, cli, []byte(cli.RunCLI("image", "export-diff", "vm1@a", "-")), "--sector-size=4096", "image", "import-diff", "-", "existing")
}
