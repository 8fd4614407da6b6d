package cli_test

import (
	"bufio"
	"os/exec"
	"testing"

	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

func TestFileThatQEMUHasOpenIsNotOverwritten(t *testing.T) {
	t.Parallel()
	path := writeTemporaryFile(t, generateData(1, mebibyte))
	qemu := exec.CommandContext(t.Context(), testcluster.RequireTool(t, "qemu-io"), "--format=raw", path)
	input, err := qemu.StdinPipe()
	require.NoError(t, err)
	output, err := qemu.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, qemu.Start())
	_, err = bufio.NewReader(output).ReadString('>') // The prompt follows the open.
	require.NoError(t, err)

	cluster := testcluster.Start(t, testcluster.Options{ServerCount: 1})
	cluster.CreateImage("vm1", mebibyte)
	requireFailure(t, cluster.CLI, "is locked by another process", "image", "export", "--overwrite", "vm1", path)
	requireFailure(t, cluster.CLI, "is locked by another process", "backup", "--overwrite", path)
	require.NoError(t, input.Close())
	require.NoError(t, qemu.Wait())
	cluster.RunCLI("image", "export", "--overwrite", "vm1", path)
}
