package repository_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/fencefs/fencefs/internal/require"
)

func TestSpecificationIsCurrent(t *testing.T) {
	outputPath := filepath.Join(t.TempDir(), "openapi.yaml")
	if output, err := exec.Command("go", "run", rootDirectory+"/tools/openapi", rootDirectory, outputPath).CombinedOutput(); err != nil {
		t.Fatalf("tools/openapi failed: %v\n%s", err, output)
	}
	expected, err := os.ReadFile(outputPath)
	require.NoError(t, err)
	if difference := cmp.Diff(readText(t, "api/openapi.yaml"), string(expected)); difference != "" {
		t.Errorf("api/openapi.yaml differs from package admin; run 'go generate ./api':\n%s", difference)
	}
}
