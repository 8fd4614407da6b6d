package adminapi

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/server/coordinator"
	"github.com/fencefs/fencefs/internal/server/jobs"
	"github.com/fencefs/fencefs/internal/server/units"
)

// newStateWithAllSlotsUsed returns a state in which host0 is at its limit of slots.
func newStateWithAllSlotsUsed(t *testing.T) *metadata.State {
	state := metadata.NewState()
	for index := range metadata.ResourceSlots.Limit() / metadata.MaxSlotsPerSession {
		client, err := metadata.Execute(state, metadata.Header{}, metadata.ExchangeID{ClientIdentity: metadata.ClientIdentity{Host: "host0", Owner: fmt.Sprint(index)}})
		require.NoError(t, err)
		_, err = metadata.Execute(state, metadata.Header{}, metadata.CreateSession{Client: client.ID, Host: "host0", Sequence: 1, SlotCount: metadata.MaxSlotsPerSession})
		require.NoError(t, err)
	}
	return state
}

func TestUsageAndFailingJobsAreWarningsAndMetrics(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		manager := &units.Manager{Jobs: jobs.NewQueue(slog.New(slog.DiscardHandler))}
		defer manager.Jobs.Close()
		kind := jobs.Kind{Name: "drain", WorkerCount: 1, MinBackoff: time.Hour, MaxBackoff: time.Hour}
		manager.Jobs.Add(kind, "file 2", func(context.Context) (jobs.Progress, error) { return jobs.Progress{}, errors.New("injected") })
		synctest.Wait()
		l := leader{Coordinator: &coordinator.Coordinator{Units: manager}, state: newStateWithAllSlotsUsed(t)}

		expected := []string{"host host0 has 65536 slots, and its limit is 65536", "the drain of file 2 is being retried after failure 1: injected"}
		if warnings := l.listUsageWarnings(); !slices.Equal(warnings, expected) {
			t.Errorf("the warnings are %q, expected %q", warnings, expected)
		}
		registry := prometheus.NewRegistry()
		registry.MustRegister(prometheus.CollectorFunc(l.collectUsage))
		families, err := registry.Gather()
		require.NoError(t, err)
		var namesAtOne []string
		for _, family := range families {
			if family.GetMetric()[0].GetGauge().GetValue() == 1 {
				namesAtOne = append(namesAtOne, strings.TrimPrefix(family.GetName(), "fencefs_cluster_"))
			}
		}
		if expected := []string{"failing_jobs", "host_usage_ratio", "jobs"}; !slices.Equal(namesAtOne, expected) {
			t.Errorf("the metrics with value 1 are %q, expected %q", namesAtOne, expected)
		}
	})
}
