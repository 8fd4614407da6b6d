package checker

import (
	"slices"
	"testing"
)

// counter counts up to limit, by 1 or, as an input, by 3.
type counter struct {
	limit, forbidden uint8
	hasPendingWork   bool
}

func (counter) GetInitialState() uint8 { return 0 }

func (c counter) AddSuccessors(value *uint8, successors *Successors[uint8]) {
	if *value < c.limit {
		successors.Add(new(*value+1), "add %d", 1)
	}
	if *value+3 <= c.limit {
		successors.AddInput(new(*value+3), "add %d", 3)
	}
}

func (c counter) FindViolation(value *uint8) string {
	if *value == c.forbidden {
		return "forbidden value"
	}
	return ""
}

func (c counter) FindDeadlock(*uint8) string {
	if c.hasPendingWork {
		return "pending work"
	}
	return ""
}

func TestCheckVisitsEveryState(t *testing.T) {
	if result := Check(counter{limit: 200, forbidden: 255}, 1000); result.StateCount != 201 || result.Violation != "" || result.IsTruncated {
		t.Fatalf("the result is %+v, expected 201 states without a violation", result)
	}
}

func TestCheckReturnsAShortestTrace(t *testing.T) {
	result := Check(counter{limit: 200, forbidden: 6}, 1000)
	if expected := []string{"add 3", "add 3"}; !slices.Equal(result.Trace, expected) {
		t.Fatalf("the trace is %q, expected %q", result.Trace, expected)
	}
}

func TestCheckFindsADeadlock(t *testing.T) {
	RequireViolation(t, counter{limit: 5, forbidden: 255, hasPendingWork: true}, "pending work")
}

func TestCheckStopsAtItsStateLimit(t *testing.T) {
	if result := Check(counter{limit: 200, forbidden: 255}, 10); !result.IsTruncated {
		t.Fatalf("the result is %+v, expected a truncated search", result)
	}
}
