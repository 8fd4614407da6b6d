package daemon

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"
)

const (
	// warningsPath serves what only the node knows. It needs neither a quorum nor a valid certificate.
	warningsPath     = "/warnings"
	warningsTimeout  = 500 * time.Millisecond
	maxWarningsBytes = 16 << 10
)

// warningSources is the set of functions behind warningsPath.
type warningSources struct {
	mutex   sync.Mutex
	sources []func() []string
}

// AddWarningSource adds to the node's warnings in 'fencefs status'. Each names a cause and its remedy.
func (w *warningSources) AddWarningSource(listWarnings func() []string) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.sources = append(w.sources, listWarnings)
}

func (w *warningSources) listWarnings(nodeName string) []string {
	w.mutex.Lock()
	sources := w.sources
	w.mutex.Unlock()
	warnings := []string{}
	for _, listWarnings := range sources {
		for _, warning := range listWarnings() {
			warnings = append(warnings, fmt.Sprintf("%s: %s", nodeName, warning))
		}
	}
	return warnings
}

// FetchWarnings returns the warnings of the nodes at metricsAddresses, omitting those that do not answer promptly.
func FetchWarnings(ctx context.Context, metricsAddresses []string) []string {
	ctx, cancel := context.WithTimeout(ctx, warningsTimeout)
	defer cancel()
	transport := &http.Transport{DisableKeepAlives: true}
	warningsByNode := make([][]string, len(metricsAddresses))
	var group sync.WaitGroup
	for index, address := range metricsAddresses {
		group.Go(func() { warningsByNode[index], _ = fetchNodeWarnings(ctx, transport, address) })
	}
	group.Wait()
	return slices.Concat(warningsByNode...)
}

func fetchNodeWarnings(ctx context.Context, transport http.RoundTripper, address string) (warnings []string, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+warningsPath, nil)
	if err != nil {
		return nil, err
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	err = json.NewDecoder(io.LimitReader(response.Body, maxWarningsBytes)).Decode(&warnings)
	return warnings, err
}
