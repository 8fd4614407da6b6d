package cli_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

func runWithInput(t *testing.T, cli testcluster.CLI, input []byte, arguments ...string) {
	t.Helper()
	_, err := cli.TryCLIWithInput(bytes.NewReader(input), arguments...)
	require.NoError(t, err)
}

func requireInputFailure(t *testing.T, cli testcluster.CLI, input []byte, expected string, arguments ...string) {
	t.Helper()
	_, err := cli.TryCLIWithInput(bytes.NewReader(input), arguments...)
	if err == nil {
		t.Fatalf("fencefs %v succeeded, expected %q", arguments, expected)
	}
	requireText(t, err.Error(), expected)
}

func TestImportAndExportUsePipes(t *testing.T) {
	t.Parallel()
	cli := testcluster.Start(t, testcluster.Options{ServerCount: 1}).CLI
	for name, expected := range map[string][]byte{
		"short":  generateData(1, 3),
		"window": slices.Concat(generateData(2, 5000), make([]byte, 64*mebibyte-5000)),
		"sparse": slices.Concat(generateData(3, 5*mebibyte+3), make([]byte, 130*mebibyte), generateData(4, 777)),
	} {
		runWithInput(t, cli, expected, "image", "import", "-", name)
		if image := queryJSON[admin.Image](t, cli, "image", "info", name); image.AllocatedBytes > 24*mebibyte {
			t.Errorf("the imported image is %+v", image)
		}
		expected = append(expected, make([]byte, -len(expected)&511)...)
		if actual := cli.RunCLI("image", "export", name, "-"); actual != string(expected) {
			t.Errorf("image %s (%d bytes) differs from the expected %d bytes", name, len(actual), len(expected))
		}
	}

	data := generateData(5, mebibyte)
	for expected, input := range map[string][]byte{
		"is empty":                    nil,
		"is compressed with gzip":     slices.Concat([]byte("\x1f\x8b\x08"), data),
		"is a vpc file":               slices.Concat(data[512:], []byte("conectix"), make([]byte, 504)),
		"but --size is 1048576 bytes": data[:mebibyte-4096],
	} {
		requireInputFailure(t, cli, input, expected, "image", "import", "-", "short", "--overwrite", "--size", "1MiB")
	}
	require.Equal(t, len(queryJSON[[]admin.Image](t, cli, "image", "list")), 3)
	require.Equal(t, cli.RunCLI("image", "export", "short", "-")[:3], string(generateData(1, 3)))
}
