package faults

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/fencefs/fencefs/internal/require"
)

// TestGuaranteesNameExistingTests looks up each test of a table row in the
// directory that precedes it in the row, or else in this one.
func TestGuaranteesNameExistingTests(t *testing.T) {
	document, err := os.ReadFile("../../docs/guarantees.md")
	require.NoError(t, err)
	reference, testCount := regexp.MustCompile("`([a-z/]+)`:|`(Test\\w+)"), 0
	for line := range strings.Lines(string(document)) {
		directory := "test/faults"
		for _, match := range reference.FindAllStringSubmatch(line, -1) {
			if match[1] != "" {
				directory = match[1]
			} else if testCount++; !strings.Contains(readTestSources(t, directory), "\nfunc "+match[2]+"(") {
				t.Errorf("%s has no %s", directory, match[2])
			}
		}
	}
	if testCount == 0 {
		t.Fatal("the document names no test")
	}
}

func readTestSources(t *testing.T, directory string) string {
	paths, _ := filepath.Glob(filepath.Join("../..", directory, "*_test.go")) // The pattern is valid.
	var sources strings.Builder
	for _, path := range paths {
		source, err := os.ReadFile(path)
		require.NoError(t, err)
		sources.Write(source)
	}
	return sources.String()
}
