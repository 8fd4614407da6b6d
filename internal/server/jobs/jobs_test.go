package jobs

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
)

var testKind = Kind{Name: "test", WorkerCount: 1, MinBackoff: time.Second, MaxBackoff: 4 * time.Second}

func newTestQueue(t *testing.T) *Queue {
	q := NewQueue(slog.New(slog.DiscardHandler))
	t.Cleanup(q.Close)
	return q
}

func expectEqual[T any](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if diff := cmp.Diff(expected, actual, cmpopts.EquateErrors()); diff != "" {
		t.Errorf("%s differs (-expected +actual):\n%s", name, diff)
	}
}

func TestFailingJobBacksOffAndShowsItsLastError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, startTime, errInjected := newTestQueue(t), time.Now(), errors.New("injected")
		var stepSeconds []float64
		step := func(context.Context) (Progress, error) {
			stepSeconds = append(stepSeconds, time.Since(startTime).Seconds())
			if len(stepSeconds) <= 4 {
				return Progress{}, errInjected
			}
			return Progress{IsDone: true}, nil
		}
		for range 100 { // A scanner finds the same work again.
			q.Add(testKind, "failing", step)
			time.Sleep(100 * time.Millisecond)
		}
		q.Add(testKind, "other", func(context.Context) (Progress, error) { return Progress{IsDone: true}, nil })
		synctest.Wait()
		expectEqual(t, "failures", q.ListFailures(), []Failure{{"test", "failing", 4, errInjected}})
		expectEqual(t, "statistics", q.GetStatistics(), map[string]Statistics{"test": {JobCount: 1, FailingCount: 1}})
		time.Sleep(time.Minute)
		expectEqual(t, "statistics after the success", q.GetStatistics(), map[string]Statistics{"test": {}})
		expectEqual(t, "times of the steps", stepSeconds, []float64{0, 1, 3, 7, 11})
	})
}

func TestJobsTakeTurnsAndOtherKindsDoNotWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, order := newTestQueue(t), make(chan string, 8)
		addJob := func(kind Kind, subject string, stepCount int, stepTime time.Duration) {
			q.Add(kind, subject, func(context.Context) (Progress, error) {
				time.Sleep(stepTime)
				order <- subject
				stepCount--
				return Progress{IsDone: stepCount == 0}, nil
			})
		}
		addJob(testKind, "a", 3, time.Second)
		addJob(testKind, "b", 2, time.Second)
		addJob(Kind{Name: "other", WorkerCount: 1}, "c", 1, time.Millisecond)
		var subjects string
		for range 6 {
			subjects += <-order
		}
		expectEqual(t, "order of the steps", subjects, "cababa")
	})
}
