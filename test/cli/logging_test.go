package cli_test

import (
	"os"
	"os/exec"
	"testing"

	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

func TestNodeOutlastsTheReaderOfItsLog(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ServerCount: 1, UnitCount: 1, AgentCount: 1})
	unit := cluster.Units[0]
	unit.Stop()
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	require.NoError(t, reader.Close())
	command := exec.CommandContext(t.Context(), unit.Argv[0], unit.Argv[1:]...)
	command.Stderr = writer
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	require.NoError(t, writer.Close())
	startGuestOnNewImage(t, cluster, 2).Stop()
}
