package cli_test

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

func TestImportAndExportKeepAFileSparse(t *testing.T) {
	t.Parallel()
	cli := testcluster.Start(t, testcluster.Options{ServerCount: 1}).CLI
	const size, paddedSize = 1<<40 + 777, 1<<40 + 1024
	data := generateData(1, 5*mebibyte+3)
	dataOffsets := []int64{0, 300<<30 + 1, size - int64(len(data))}

	source, err := os.Create(filepath.Join(t.TempDir(), "sparse.raw"))
	require.NoError(t, err)
	_, err = source.WriteAt(make([]byte, 64*mebibyte), 1<<30) // Zeros that are not a hole.
	require.NoError(t, err)
	for _, offset := range dataOffsets {
		_, err = source.WriteAt(data, offset)
		require.NoError(t, err)
	}
	require.NoError(t, source.Close())
	cli.RunCLI("image", "import", source.Name(), "vm1")
	if image := queryJSON[admin.Image](t, cli, "image", "info", "vm1"); image.SizeBytes != paddedSize || image.AllocatedBytes > 48*mebibyte {
		t.Errorf("the imported image is %+v", image)
	}

	requireFailure(t, cli, "--overwrite", "image", "export", "vm1", source.Name())
	path := writeTemporaryFile(t, []byte("old contents"))
	cli.RunCLI("image", "export", "vm1", path, "--overwrite")
	var status syscall.Stat_t
	require.NoError(t, syscall.Stat(path, &status))
	if status.Size != paddedSize || status.Blocks*512 > 48*mebibyte {
		t.Errorf("the exported file has %d bytes in %d sectors", status.Size, status.Blocks)
	}
	exported, err := os.Open(path)
	require.NoError(t, err)
	for _, offset := range dataOffsets {
		actual := make([]byte, len(data))
		if _, err := exported.ReadAt(actual, offset); !bytes.Equal(actual, data) {
			t.Errorf("the exported data at offset %d differs (read error: %v)", offset, err)
		}
	}
	require.NoError(t, exported.Close())
}

func TestImportRefusesWhatIsNotARawDisk(t *testing.T) {
	t.Parallel()
	qemuImg := testcluster.RequireTool(t, "qemu-img")
	cli := testcluster.Start(t, testcluster.Options{ServerCount: 1}).CLI
	path := filepath.Join(t.TempDir(), "disk.img")
	for _, format := range []string{"vmdk", "vdi", "vhdx", "vpc", "qed", "parallels", "qcow", "qcow2"} {
		testcluster.RunTool(t, exec.Command(qemuImg, "create", "-f", format, path, "64M"))
		requireFailure(t, cli, "qemu-img convert -f "+format, "image", "import", path, "vm1")
	}
	fifoPath := filepath.Join(t.TempDir(), "fifo")
	require.NoError(t, syscall.Mkfifo(fifoPath, 0o600))
	for _, path := range []string{t.TempDir(), "/dev/zero", fifoPath} {
		requireFailure(t, cli, "neither a regular file nor a block device", "image", "import", path, "vm1")
	}
	requireFailure(t, cli, "is empty", "image", "import", writeTemporaryFile(t, nil), "vm1")

	cli.RunCLI("image", "import", "--raw", path, "vm1")
	expected, err := os.ReadFile(path)
	require.NoError(t, err)
	padding := make([]byte, (base.SectorSize-len(expected)%base.SectorSize)%base.SectorSize)
	requireImageContents(t, cli, "vm1", append(expected, padding...))
}

func TestImportRefusesCompressedFilesAndArchives(t *testing.T) {
	t.Parallel()
	cli := testcluster.Start(t, testcluster.Options{ServerCount: 1}).CLI
	rawPath := writeTemporaryFile(t, generateData(1, mebibyte))
	for _, commandLine := range []string{
		"gzip -c", "bzip2 -c", "xz -c", "lzma -c", "lz4 -c", "lz4 -lc", "zstd -c", "pzstd -c", "zip -", "tar -c", "tar --format=ustar -c",
	} {
		arguments := append(strings.Fields(commandLine), rawPath)
		wrapped := testcluster.RunTool(t, exec.Command(testcluster.RequireTool(t, arguments[0]), arguments[1:]...))
		requireFailure(t, cli, "or pass --raw", "image", "import", writeTemporaryFile(t, []byte(wrapped)), "vm1")
	}
}

func TestImportSuggestsACommandThatAShellRuns(t *testing.T) {
	t.Parallel()
	qemuImg, directory := testcluster.RequireTool(t, "qemu-img"), t.TempDir()
	cli := testcluster.Start(t, testcluster.Options{ServerCount: 1}).CLI
	path := filepath.Join(directory, "Ann's $(disk); 1.qcow2")
	testcluster.RunTool(t, exec.Command(qemuImg, "create", "-f", "qcow2", path, "1M"))
	_, err := cli.TryCLI("image", "import", path, "web: 1")
	shell := exec.Command("sh", "-c", regexp.MustCompile(`qemu-img convert .*`).FindString(fmt.Sprint(err)))
	shell.Dir = directory
	testcluster.RunTool(t, shell)
	cli.RunCLI("image", "import", filepath.Join(directory, "web: 1.raw"), "web: 1")
}

func TestInterruptedImportLeavesTheOldImage(t *testing.T) {
	t.Parallel()
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL} {
		t.Run(signal.String(), func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Start(t, testcluster.Options{ServerCount: 1, UnitCount: 2})
			cluster.RunCLI("unit", "drain", "unit1") // It only keeps the archive.
			listImages := func() []admin.Image { return queryJSON[[]admin.Image](t, cluster.CLI, "image", "list") }
			oldData, newData := generateData(1, mebibyte), generateData(2, 2*mebibyte)
			newPath := writeTemporaryFile(t, newData)
			cluster.RunCLI("image", "import", writeTemporaryFile(t, oldData), "vm1")
			requireFailure(t, cluster.CLI, "pass --overwrite", "image", "import", newPath, "vm1")

			require.NoError(t, cluster.Units[0].Pause()) // The import cannot finish.
			process := cluster.StartCLI("image", "import", "--overwrite", newPath, "vm1")
			testcluster.WaitUntil(t, "the import has begun", func() bool { return len(listImages()[0].AttachedHosts) > 0 })
			if process.Stop(signal) == nil {
				t.Fatal("the interrupted import reported success")
			}
			require.NoError(t, cluster.Units[0].Resume())
			requireImageContents(t, cluster.CLI, "vm1", oldData)

			cluster.RunCLI("image", "import", "--overwrite", newPath, "vm1")
			requireImageContents(t, cluster.CLI, "vm1", newData)
			if images := listImages(); len(images) != 1 {
				t.Errorf("a temporary image remains: %+v", images)
			}
		})
	}
}

func TestExportRemovesWhatAKilledExportLeft(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ServerCount: 1, UnitCount: 1})
	cluster.RunCLI("image", "import", writeTemporaryFile(t, generateData(1, mebibyte)), "vm1")
	directory := t.TempDir()
	path := filepath.Join(directory, "vm1.raw")
	countFiles := func() int {
		entries, err := os.ReadDir(directory)
		require.NoError(t, err)
		return len(entries)
	}
	require.NoError(t, cluster.Units[0].Pause()) // The export cannot finish.
	process := cluster.StartCLI("image", "export", "vm1", path)
	testcluster.WaitUntil(t, "the export has begun", func() bool { return countFiles() == 1 })
	_ = process.Stop(syscall.SIGKILL)
	require.NoError(t, cluster.Units[0].Resume())

	cluster.RunCLI("image", "export", "vm1", path)
	if fileCount := countFiles(); fileCount != 1 {
		t.Errorf("the directory has %d files, expected 1", fileCount)
	}
}

func TestImportFailsIfItsSourceIsWritten(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ServerCount: 1, UnitCount: 1})
	path := writeTemporaryFile(t, generateData(1, mebibyte))
	require.NoError(t, cluster.Units[0].Pause()) // The import cannot finish.
	process := cluster.StartCLI("image", "import", path, "vm1")
	testcluster.WaitUntil(t, "the import has begun", func() bool { return len(queryJSON[[]any](t, cluster.CLI, "image", "list")) > 0 })
	require.NoError(t, os.Truncate(path, 2*mebibyte))
	require.NoError(t, cluster.Units[0].Resume())
	process.WaitForOutput("was written during the import")
	requireFailure(t, cluster.CLI, "does not exist", "image", "info", "vm1")
}

func TestImportIntoAFullPoolNamesTheImageAndLeavesNothing(t *testing.T) {
	t.Parallel()
	const poolSize = 64 * mebibyte
	cluster := testcluster.Start(t, testcluster.Options{ServerCount: 1, UnitCount: 1, UnitSize: poolSize})
	requireFailure(t, cluster.CLI, `import "vm1": no space left`, "image", "import", writeTemporaryFile(t, generateData(1, poolSize+mebibyte)), "vm1")
	if images := queryJSON[[]any](t, cluster.CLI, "image", "list"); len(images) > 0 {
		t.Fatalf("got images %v, expected none", images)
	}
}
