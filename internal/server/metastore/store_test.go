package metastore

import (
	"errors"
	"testing"

	"github.com/fencefs/fencefs/internal/metadata"
)

// newPanickingCommand returns an apply function whose first panicCount executions panic.
func newPanickingCommand(panicCount int) func([]byte) (any, error) {
	return func([]byte) (any, error) {
		panicCount--
		if panicCount >= 0 {
			return nil, metadata.ErrInternal
		}
		return metadata.None{}, nil
	}
}

func TestRepeatablePanicFailsOnlyItsCommandAndIsReported(t *testing.T) {
	store, reportCount := NewStore(metadata.NewState()), 0
	store.ObservePanic = func(error) { reportCount++ }
	applied := store.applyCommand(newPanickingCommand(2), nil)
	if !errors.Is(applied.err, metadata.ErrInternal) || reportCount != 1 {
		t.Fatalf("got error %v and %d reports, expected ErrInternal and 1", applied.err, reportCount)
	}
}

func TestUnrepeatablePanicStopsTheServer(t *testing.T) {
	defer func() {
		if recover() == nil {
			t.Error("applyCommand returned, although the other servers may have applied the command")
		}
	}()
	NewStore(metadata.NewState()).applyCommand(newPanickingCommand(1), nil)
}
