// Package cli_test runs the fencefs commands as an operator does, against clusters of real processes.
package cli_test

import (
	"bytes"
	"context"
	"encoding/json"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

const mebibyte = 1 << 20

func requireText(t *testing.T, text string, expected ...string) {
	t.Helper()
	for _, fragment := range expected {
		if !strings.Contains(strings.Join(strings.Fields(text), " "), fragment) {
			t.Fatalf("expected %q in:\n%s", fragment, text)
		}
	}
}

// requireFailure runs a command that must fail with one line that contains expected.
func requireFailure(t *testing.T, cli testcluster.CLI, expected string, arguments ...string) {
	t.Helper()
	_, err := cli.TryCLI(arguments...)
	if err == nil {
		t.Fatalf("fencefs %v succeeded, expected %q", arguments, expected)
	}
	outcome, diagnostics, _ := strings.Cut(err.Error(), "\n")
	if !strings.HasSuffix(outcome, "exit status 1") || strings.Count(diagnostics, "\n") != 1 {
		t.Fatalf("expected exit status 1 and one line: %v", err)
	}
	requireText(t, diagnostics, expected)
}

func queryJSON[Result any](t *testing.T, cli testcluster.CLI, arguments ...string) (result Result) {
	t.Helper()
	require.NoError(t, json.Unmarshal([]byte(cli.RunCLI(append(arguments, "--json")...)), &result))
	return result
}

func generateData(seed byte, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

func writeTemporaryFile(t *testing.T, data []byte) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "input")
	require.NoError(t, os.WriteFile(path, data, 0o600))
	return path
}

func requireImageContents(t *testing.T, cli testcluster.CLI, name string, expected []byte) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "exported")
	cli.RunCLI("image", "export", name, path)
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	if !bytes.Equal(actual, expected) {
		t.Fatalf("image %s (%d bytes) differs from the expected %d bytes", name, len(actual), len(expected))
	}
}

func newTimeoutContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	t.Cleanup(cancel)
	return ctx
}

// attachImage opens an image on a new client of host.
func attachImage(t *testing.T, cluster *testcluster.Cluster, host, name string) *client.File {
	t.Helper()
	return attachWithOptions(t, cluster, host, name, client.OpenOptions{})
}

func attachWithOptions(t *testing.T, cluster *testcluster.Cluster, host, name string, options client.OpenOptions) *client.File {
	t.Helper()
	ctx := newTimeoutContext(t)
	connection, err := client.Dial(ctx, client.Config{Servers: cluster.AdminConfig.NFSAddresses, TLS: cluster.NewHostTLSConfig(host)})
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close(t.Context()) })
	file, err := connection.Open(ctx, name, options)
	require.NoError(t, err)
	return file
}

func saveData(ctx context.Context, file *client.File, data []byte, offset int64) error {
	if _, err := file.WriteAt(data, offset); err != nil {
		return err
	}
	return file.Sync(ctx)
}

// startGuest creates the image vm1 and writes it continuously. The returned function
// stops the writes, and requires that none failed and that the image holds them all.
func startGuest(t *testing.T, cluster *testcluster.Cluster) (stopAndVerify func()) {
	t.Helper()
	return startGuestOnHost(t, cluster, "host-vm1")
}

func startGuestOnHost(t *testing.T, cluster *testcluster.Cluster, host string) (stopAndVerify func()) {
	t.Helper()
	const name, blockSize, writeInterval = "vm1", 4096, 2 * time.Millisecond
	expected := generateData(1, 16*mebibyte)
	cluster.RunCLI("image", "import", writeTemporaryFile(t, expected), name)
	file := attachImage(t, cluster, host, name)

	ctx, stop := context.WithCancel(t.Context())
	result := make(chan error, 1)
	go func() {
		source := rand.NewChaCha8([32]byte{2})
		var err error
		for ; err == nil && ctx.Err() == nil; time.Sleep(writeInterval) {
			offset := rand.New(source).IntN(len(expected)/blockSize) * blockSize
			block := expected[offset:][:blockSize]
			_, _ = source.Read(block)
			err = saveData(t.Context(), file, block, int64(offset))
		}
		result <- err
	}()
	return func() {
		t.Helper()
		stop()
		testcluster.WaitUntil(t, "the last sync of "+name+" returns", func() bool { return len(result) > 0 })
		require.NoError(t, <-result)
		requireImageContents(t, cluster.CLI, name, expected)
	}
}
