package history

import "fmt"

// Promise names a guarantee of the system.
type Promise string

const (
	// Durability is the promise that a write survives once a sync that covers it has returned.
	Durability Promise = "durability"
	// Fencing is the promise that no I/O of a previous holder lands on a reissued range.
	Fencing Promise = "fencing"
	// LatestRead is the promise that a read returns the latest data, never uninitialized or freed blocks.
	LatestRead Promise = "latest-read"
	// SingleWriter is the promise that a range has at most one writer at a time.
	SingleWriter Promise = "single-writer"
)

// Violation describes one breach of a Promise.
type Violation struct {
	Promise Promise `json:"promise"`
	Detail  string  `json:"detail"`
}

// maxExampleCount bounds the violations and the errors that a Report or a Recorder describes.
const maxExampleCount = 20

// Report is the outcome of a check. The counts are exact; the lists hold the first examples.
type Report struct {
	VerifiedSectorCount  uint64      `json:"verified_sector_count"`
	ViolationCount       uint64      `json:"violation_count"`
	UnexpectedErrorCount uint64      `json:"unexpected_error_count"`
	Violations           []Violation `json:"violations,omitempty"`
	UnexpectedErrors     []string    `json:"unexpected_errors,omitempty"`
	// LandingCount is the number of checked entries of the units' own records.
	LandingCount uint64 `json:"landing_count"`
	// OrderedTakeoverCount is the number of takeovers for which those records
	// show the preempt of the old holder before the first write of the new one.
	OrderedTakeoverCount uint64 `json:"ordered_takeover_count"`
	// DeposedWriteCount is the number of out-of-order writes on a replica whose mirror had been promoted.
	DeposedWriteCount uint64 `json:"deposed_write_count"`
}

// AddError counts an unexpected error.
func (r *Report) AddError(err error) {
	r.UnexpectedErrorCount++
	r.UnexpectedErrors = appendExample(r.UnexpectedErrors, err.Error())
}

func (r *Report) addViolation(promise Promise, format string, arguments ...any) {
	r.ViolationCount++
	if len(r.Violations) < maxExampleCount {
		r.Violations = append(r.Violations, Violation{promise, fmt.Sprintf(format, arguments...)})
	}
}

// Err returns nil if r has no violation and no unexpected error.
func (r *Report) Err() error {
	if r.ViolationCount == 0 && r.UnexpectedErrorCount == 0 {
		return nil
	}
	return fmt.Errorf("%d promise violations and %d unexpected errors", r.ViolationCount, r.UnexpectedErrorCount)
}

func appendExample[T any](examples []T, example T) []T {
	if len(examples) == maxExampleCount {
		return examples
	}
	return append(examples, example)
}
