package cli_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

const smallWorkload = `{"name": "small", "duration_s": 3, "warmup_s": 0, "hosts": 2, "units": 2, "images": 4, "rate_ops_per_s": 500}`

// requireFields decodes a JSON object that must have each of the space-separated names.
func requireFields(t *testing.T, text []byte, names string) (fields map[string]json.RawMessage) {
	t.Helper()
	require.NoError(t, json.Unmarshal(text, &fields))
	for name := range strings.FieldsSeq(names) {
		if fields[name] == nil {
			t.Fatalf("expected the field %q in %s", name, text)
		}
	}
	return fields
}

func TestBenchReportsEveryFieldAndRemovesItsFiles(t *testing.T) {
	t.Parallel()
	for hostInterface, replicaCount := range map[string]string{"client": "2", "nbd": "1"} {
		t.Run(hostInterface, func(t *testing.T) {
			cli := testcluster.NewCLI(t, testcluster.BuildBinary(t))
			serverDirectory, unitDirectory, resultPath := t.TempDir(), t.TempDir(), filepath.Join(t.TempDir(), "result.json")
			cli.RunCLI("bench", "--workload", writeTemporaryFile(t, []byte(smallWorkload)), "--dir", serverDirectory,
				"--unit-dir", unitDirectory, "--unit-replicas", replicaCount, "--interface", hostInterface, "--json", resultPath)

			text, err := os.ReadFile(resultPath)
			require.NoError(t, err)
			result := requireFields(t, text, `saved_writes_per_s ops_per_s device_write_bytes_per_s mediated_bytes_fraction
				allocations_per_minute fence_count aborted_command_count latency_ms cpu_us_per_op unit_filesystem verified_sector_count`)
			requireFields(t, result["cpu_us_per_op"], "hosts units servers")
			for _, latency := range requireFields(t, result["latency_ms"], "write read sync save handoff takeover") {
				requireFields(t, latency, "count p50 p99 p999 max")
			}
			requireText(t, string(text), `"violation_count": 0`, `"unexpected_error_count": 0`)
			if string(result["verified_sector_count"]) == "0" {
				t.Error("verified_sector_count is 0")
			}
			for _, directory := range []string{serverDirectory, unitDirectory} {
				require.NoError(t, os.Remove(directory)) // It fails unless the directory is empty.
			}
		})
	}
}

func TestBenchRejectsInvalidInput(t *testing.T) {
	t.Parallel()
	cli := testcluster.NewCLI(t, testcluster.BuildBinary(t))
	for expected, workload := range map[string]string{
		`unknown field "host_count"`: `{"host_count": 2}`,
		"alignment_bytes":            `{"alignment_bytes": 1000}`,
		"reboot_host":                `{"events": [{"at_s": 1, "action": "reboot_host"}]}`,
	} {
		requireFailure(t, cli, expected, "bench", "--workload", writeTemporaryFile(t, []byte(workload)))
	}
	requireFailure(t, cli, "neither a file nor one of the presets", "bench", "--workload", "missing")
	requireFailure(t, cli, "interface", "bench", "--workload", "smoke", "--interface", "fuse")
}
