package top

import (
	"cmp"
	"slices"
)

// Report is the activity between two samples. Each list starts with the busiest.
type Report struct {
	Images    []Activity `json:"images"`
	Hosts     []Activity `json:"hosts"`
	Units     []Activity `json:"units"`
	SlowDisks []SlowDisk `json:"slow_disks"`
	// Errors has a line for each node that could not be scraped.
	Errors []string `json:"errors"`
}

// Activity is the load on one image, host or unit.
type Activity struct {
	Name  string `json:"name"`
	Read  Rate   `json:"read"`
	Write Rate   `json:"write"`
	Sync  Rate   `json:"sync"`
}

// Rate describes the requests of one operation.
type Rate struct {
	RequestsPerSecond  float64 `json:"requests_per_s"`
	BytesPerSecond     float64 `json:"bytes_per_s"`
	MeanLatencySeconds float64 `json:"mean_latency_s"`
}

// rateTable holds per-second increases by name, then by operation.
type rateTable map[string]map[string]counters

func (t rateTable) addIncrease(name, operation string, increase counters, seconds float64) {
	if t[name] == nil {
		t[name] = map[string]counters{}
	}
	t[name][operation] = t[name][operation].addScaled(increase, 1/seconds)
}

// CompareSamples returns the activity between two samples of the same addresses.
func CompareSamples(earlier, later Sample) Report {
	images, hosts, units := rateTable{}, rateTable{}, rateTable{}
	failures, slowDisks := []string{}, []SlowDisk{}
	for index, node := range later {
		previous := earlier[index]
		slowDisks = append(slowDisks, node.slowDisks...)
		if err := cmp.Or(node.err, previous.err); err != nil {
			failures = append(failures, err.Error())
			continue
		}
		seconds := node.time.Sub(previous.time).Seconds()
		for key, increase := range node.counters {
			if increase.requests >= previous.counters[key].requests { // Otherwise the counter restarted from zero.
				increase = increase.addScaled(previous.counters[key], -1)
			}
			if key.image == "" {
				units.addIncrease(node.name, key.operation, increase, seconds)
			} else {
				images.addIncrease(key.image, key.operation, increase, seconds)
				hosts.addIncrease(node.name, key.operation, increase, seconds)
			}
		}
	}
	return Report{images.listActivities(), hosts.listActivities(), units.listActivities(), slowDisks, failures}
}

func (t rateTable) listActivities() []Activity {
	activities := make([]Activity, 0, len(t))
	for name, rates := range t {
		activities = append(activities, Activity{name, newRate(rates["read"]), newRate(rates["write"]), newRate(rates["sync"])})
	}
	slices.SortFunc(activities, func(a, b Activity) int {
		return cmp.Or(cmp.Compare(b.sumRequestRates(), a.sumRequestRates()), cmp.Compare(a.Name, b.Name))
	})
	return activities
}

func newRate(perSecond counters) Rate {
	if perSecond.requests == 0 {
		return Rate{}
	}
	return Rate{perSecond.requests, perSecond.bytes, perSecond.seconds / perSecond.requests}
}

func (a Activity) sumRequestRates() float64 {
	return a.Read.RequestsPerSecond + a.Write.RequestsPerSecond + a.Sync.RequestsPerSecond
}
