package cli_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

// mapEntry is an element of the JSON of 'nbdinfo --map' or 'image diff'.
type mapEntry struct{ Offset, Length, Type int }

func listMappedBlocks(entries []mapEntry, entryType int) (blocks []int) {
	for _, entry := range entries {
		for offset := entry.Offset; offset < entry.Offset+entry.Length && entry.Type == entryType; offset += base.BlockSize {
			blocks = append(blocks, offset/base.BlockSize)
		}
	}
	return blocks
}

func getExportURL(cluster *testcluster.Cluster, name string) string {
	return fmt.Sprintf("nbd+unix:///%s?socket=%s", name, cluster.Agents[0].NBDSocket)
}

func listDirtyBlocks(t *testing.T, cluster *testcluster.Cluster, export, older string) []int {
	t.Helper()
	var entries []mapEntry
	command := exec.Command(testcluster.RequireTool(t, "nbdinfo"), "--json", "--map=qemu:dirty-bitmap:"+older, getExportURL(cluster, export))
	require.NoError(t, json.Unmarshal([]byte(testcluster.RunTool(t, command)), &entries))
	return listMappedBlocks(entries, 1)
}

func TestDirtyBitmapsShowExactlyTheWrittenBlocks(t *testing.T) {
	t.Parallel()
	cluster := startWithSnapshots(t, testcluster.Options{AgentCount: 1})
	cli, random := cluster.CLI, rand.New(rand.NewPCG(1, 2))
	expected := append(generateData(1, 8*mebibyte), make([]byte, 24*mebibyte)...)
	cli.RunCLI("image", "import", writeTemporaryFile(t, expected), "vm1")
	guest := attachWithOptions(t, cluster, "guest", "vm1", client.OpenOptions{Guest: true})
	cli.RunCLI("snapshot", "create", "vm1@s0")
	var allBlocks []int
	for round := 1; round <= 3; round++ {
		blocks := random.Perm(len(expected) / base.BlockSize * round / 3)[:40]
		for _, block := range blocks {
			offset := block*base.BlockSize + 512*random.IntN(8)
			copy(expected[offset:], generateData(byte(block), 512))
			_, err := guest.WriteAt(expected[offset:][:512], int64(offset))
			require.NoError(t, err)
		}
		older, newer := fmt.Sprint("s", round-1), fmt.Sprint("vm1@s", round)
		cli.RunCLI("snapshot", "create", newer)
		slices.Sort(blocks)
		require.Equal(t, listDirtyBlocks(t, cluster, newer, older), blocks)
		require.Equal(t, listMappedBlocks(queryJSON[[]mapEntry](t, cli, "image", "diff", "--from-snap", older, newer), 0), blocks)
		allBlocks = append(allBlocks, blocks...)
	}
	slices.Sort(allBlocks)
	allBlocks = slices.Compact(allBlocks)
	require.Equal(t, listDirtyBlocks(t, cluster, "vm1@s3", "s0"), allBlocks)
	require.Equal(t, listDirtyBlocks(t, cluster, "vm1@s0", "s3"), allBlocks)

	const severalContextsScript = `import nbd, sys
h = nbd.NBD()
for name in "qemu:dirty-bitmap:s2", "base:allocation", "qemu:dirty-bitmap:s0", "qemu:dirty-bitmap:missing": h.add_meta_context(name)
h.connect_uri(sys.argv[1])
h.block_status(h.get_size(), 0, lambda name, offset, entries, error: print(name, sum(n for n, s in zip(entries[::2], entries[1::2]) if s) // 4096))`
	statuses := testcluster.RunTool(t, exec.Command("/usr/bin/python3", "-c", severalContextsScript, getExportURL(cluster, "vm1@s3")))
	requireText(t, statuses, "base:allocation", fmt.Sprintf("qemu:dirty-bitmap:s0 %d qemu:dirty-bitmap:s2 40", len(allBlocks)))

	description := testcluster.RunTool(t, exec.Command("nbdinfo", getExportURL(cluster, "vm1@s3")))
	requireText(t, description, "base:allocation qemu:dirty-bitmap:s0 qemu:dirty-bitmap:s1 qemu:dirty-bitmap:s2 is_", "is_read_only: true")
	require.NoError(t, saveData(t.Context(), guest, []byte("later"), 0))
	if copied := testcluster.RunTool(t, exec.Command("nbdcopy", getExportURL(cluster, "vm1@s3"), "-")); copied != string(expected) {
		t.Error("the export vm1@s3 differs from the image at that snapshot")
	}
	for export, message := range map[string]string{"vm1": "fencefs snapshot create", "vm1@s9": "fencefs snapshot list"} {
		output, _ := exec.Command(testcluster.RequireTool(t, "qemu-img"), "info", getExportURL(cluster, export)).CombinedOutput()
		requireText(t, string(output), message)
	}
	cli.RunCLI("snapshot", "purge", "vm1") // No export or bitmap has left a snapshot open.
}

// changeRandomly writes, zeroes and discards ranges that are not aligned.
func changeRandomly(t *testing.T, random *rand.Rand, file *client.File, expected []byte) {
	t.Helper()
	for range 12 {
		offset := random.IntN(len(expected))
		part := expected[offset:][:1+random.IntN(min(len(expected)-offset, 1<<(8+random.IntN(16))))]
		var err error
		switch clear(part); random.IntN(4) {
		case 0:
			err = file.Discard(t.Context(), int64(offset), int64(len(part)))
		case 1:
			err = file.WriteZeroes(t.Context(), int64(offset), int64(len(part)))
		default:
			copy(part, generateData(byte(random.Uint32()), len(part)))
			_, err = file.WriteAt(part, int64(offset))
		}
		require.NoError(t, err)
	}
}

// The source grows, is rolled back, loses its older snapshots, and has its unit's primary and its leader killed.
func TestIncrementalStreamsReproduceEverySnapshot(t *testing.T) {
	t.Parallel()
	source := startWithSnapshots(t, testcluster.Options{ServerCount: 3, UnitCount: 1, UnitReplicaCount: 2})
	backup, random := startWithSnapshots(t, testcluster.Options{}), rand.New(rand.NewPCG(3, 4))
	expected, states := make([]byte, 10*mebibyte), [][]byte{}
	source.CreateImage("vm1", 10*mebibyte)
	guest := attachImage(t, source, "guest", "vm1")
	for round := range 30 {
		switch round % 10 {
		case 3:
			expected = append(expected, make([]byte, 3*mebibyte+512)...)
			source.RunCLI("image", "resize", "vm1", "--size", fmt.Sprint(len(expected)))
		case 5:
			source.RunCLI("snapshot", "rollback", "--force", fmt.Sprint("vm1@s", round-3))
			clear(expected[copy(expected, states[round-3]):])
			guest = attachImage(t, source, fmt.Sprint("guest", round), "vm1")
		case 7:
			source.RunCLI("snapshot", "purge", "--keep", "1", "vm1")
		}
		changeRandomly(t, random, guest, expected)
		name := fmt.Sprint("vm1@s", round)
		source.RunCLI("snapshot", "create", name)
		states = append(states, slices.Clone(expected))
		if round == 11 || round == 18 {
			victim := source.GetLeader()
			if round == 18 {
				victim = source.Units[0]
			}
			victim.Kill()
			source.StartNode(victim)
		}
		arguments := []string{"image", "export-diff", name, "-"}
		if round > 0 {
			arguments = append(arguments, "--from-snap", fmt.Sprint("s", round-1))
		}
		runWithInput(t, backup.CLI, []byte(source.RunCLI(arguments...)), "image", "import-diff", "-", "copy")
	}
	for round, state := range states {
		requireImageContents(t, backup.CLI, fmt.Sprint("copy@s", round), state)
	}
	require.NoError(t, saveData(t.Context(), attachImage(t, backup, "restored", "copy"), []byte("boot"), 0))
}

func TestImportDiffRefusesAWrongBaseAndATruncatedStream(t *testing.T) {
	t.Parallel()
	cluster := startWithSnapshots(t, testcluster.Options{})
	cli, expected := cluster.CLI, generateData(1, 5*mebibyte)
	fullPath := filepath.Join(t.TempDir(), "full.diff")
	cli.RunCLI("image", "import", writeTemporaryFile(t, expected), "vm1")
	cli.RunCLI("snapshot", "create", "vm1@a")
	cli.RunCLI("image", "export-diff", "vm1@a", fullPath)
	overwriteImage(t, cluster, expected, generateData(2, 8192), 0)
	overwriteImage(t, cluster, expected, generateData(3, 8192), mebibyte)
	cli.RunCLI("snapshot", "create", "vm1@b")
	stream := []byte(cli.RunCLI("image", "export-diff", "--from-snap", "a", "vm1@b", "-"))
	if len(stream) > 16384+150 {
		t.Errorf("the stream of 16384 changed bytes has %d bytes", len(stream))
	}
	importDiff := []string{"image", "import-diff", "-", "copy"}

	requireInputFailure(t, cli, stream, `image "copy" does not exist`, importDiff...)
	cluster.CreateImage("copy", mebibyte)
	requireInputFailure(t, cli, stream, `snapshot "copy@a" does not exist`, importDiff...)
	cli.RunCLI("image", "import-diff", fullPath, "copy")
	requireFailure(t, cli, `"copy@a" already exists`, "image", "import-diff", fullPath, "copy")
	cli.RunCLI("image", "import", writeTemporaryFile(t, []byte("data")), "used")
	requireFailure(t, cli, `image "used" has data`, "image", "import-diff", fullPath, "used")

	guest := attachWithOptions(t, cluster, "guest", "copy", client.OpenOptions{Guest: true})
	requireInputFailure(t, cli, stream, "in use", importDiff...)
	require.NoError(t, saveData(t.Context(), guest, []byte("x"), 4*mebibyte))
	require.NoError(t, guest.Close(t.Context()))
	requireInputFailure(t, cli, stream, "run: fencefs snapshot rollback copy@a", importDiff...)
	cli.RunCLI("snapshot", "rollback", "copy@a")

	requireInputFailure(t, cli, stream[:len(stream)-5000], "is truncated", importDiff...)
	require.Equal(t, listSnapshotNames(t, cli, "copy"), "a")
	cli.RunCLI("snapshot", "rollback", "copy@a")
	runWithInput(t, cli, stream, importDiff...)
	requireImageContents(t, cli, "copy@b", expected)

	shrinking := []byte("rbd diff v1\nf\x01\x00\x00\x00bs\x00\x10\x00\x00\x00\x00\x00\x00e")
	requireInputFailure(t, cli, shrinking, "would shrink it to 4096", importDiff...)
}
