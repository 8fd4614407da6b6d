package adminapi

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/metadata"
)

// A host is reported once it has been fenced repeatedFenceCount times within repeatedFencePeriod.
const (
	repeatedFenceCount  = 5
	repeatedFencePeriod = 10 * time.Minute
)

func listRepeatedFences(events []metadata.Event, now time.Time) (warnings []string) {
	fencesByHost := map[string][]metadata.Event{}
	for _, event := range events {
		if event.Kind == metadata.EventFence && now.Sub(event.Time.Time()) < repeatedFencePeriod {
			fencesByHost[event.Subject] = append(fencesByHost[event.Subject], event)
		}
	}
	for _, host := range slices.Sorted(maps.Keys(fencesByHost)) {
		if fences := fencesByHost[host]; len(fences) >= repeatedFenceCount {
			warnings = append(warnings, fmt.Sprintf("host %s was fenced %d times in %.0f minutes (last cause: %s); check its network, and that no second machine has its name",
				host, len(fences), repeatedFencePeriod.Minutes(), fences[len(fences)-1].Cause))
		}
	}
	return warnings
}
