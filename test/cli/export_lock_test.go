package cli_test

import (
	"bufio"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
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

// strace fails link(2) as FAT does. The image is missing, so any attempt to copy it would give another error.
func TestExportWithoutHardLinksIsRefusedBeforeTheCopy(t *testing.T) {
	t.Parallel()
	cluster, directory := testcluster.Start(t, testcluster.Options{ServerCount: 1}), t.TempDir()
	export := exec.CommandContext(t.Context(), testcluster.RequireTool(t, "strace"), "-f", "-o", os.DevNull, "-e", "trace=linkat", "-e", "inject=linkat:error=EPERM",
		testcluster.BuildBinary(t), "image", "export", "missing", filepath.Join(directory, "export"))
	export.Env = append(os.Environ(), "FENCEFS_CONFIG="+cluster.Directory.AdminConfigPath())
	output, err := export.CombinedOutput()
	if entries, _ := os.ReadDir(directory); err == nil || !strings.Contains(string(output), "without hard links, pass --overwrite") || len(entries) > 0 {
		t.Errorf("the export gave %v and %q, and left %v; expected a refusal that names --overwrite", err, output, entries)
	}
}
