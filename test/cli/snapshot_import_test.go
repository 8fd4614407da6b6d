package cli_test

import (
	"bytes"
	"fmt"
	"io"
	"testing"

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
