package checker

import (
	"strings"
	"testing"
)

// maxScenarioStateCount keeps a scenario within a few seconds.
const maxScenarioStateCount = 20_000_000

// RequireViolation searches all of model. It fails the test unless the violation contains expected,
// or, if expected is "", there is none. A counterexample goes to the test's log.
func RequireViolation[S any](t *testing.T, model Model[S], expected string) {
	t.Helper()
	result := Check(model, maxScenarioStateCount)
	t.Logf("%d states, depth %d", result.StateCount, result.Depth)
	for index, step := range result.Trace {
		t.Logf("%2d. %s", index+1, step)
	}
	if result.IsTruncated {
		t.Fatalf("the search exceeds %d states", maxScenarioStateCount)
	}
	if (result.Violation == "") != (expected == "") || !strings.Contains(result.Violation, expected) {
		t.Fatalf("the violation is %q, expected %q", result.Violation, expected)
	}
}
