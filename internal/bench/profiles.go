package bench

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/fencefs/fencefs/internal/bench/host"
	"github.com/fencefs/fencefs/internal/bench/wait"
	"github.com/fencefs/fencefs/internal/localcluster"
)

// writeProfiles profiles every process during the measured period. A node that a fault interrupts has no profile.
func (r *runner) writeProfiles(ctx context.Context) error {
	err := wait.UntilTime(ctx, r.origin.Add(r.period.Start))
	if err != nil {
		return err
	}
	duration := r.period.Duration()
	var nodes sync.WaitGroup
	defer nodes.Wait()
	if r.cluster != nil && r.Machine.ProfileDirectory != "" {
		nodes.Go(func() {
			r.saveFromNodes(ctx, fmt.Sprint("profile?seconds=", max(1, int(duration.Seconds()))), duration+scrapeTimeout, func(name string) string {
				return host.GetProfilePath(r.Machine.ProfileDirectory, name)
			})
		})
	}
	return r.forEachMachine(func(_ int, machine host.Remote) error { return machine.WriteProfiles(ctx, duration) })
}

// saveGoroutineDumps adds to the logs of a failed run what each node was waiting for.
func (r *runner) saveGoroutineDumps(ctx context.Context) {
	r.saveFromNodes(ctx, "goroutine?debug=1", scrapeTimeout, func(name string) string {
		return filepath.Join(r.Machine.Directory, name+".goroutines")
	})
}

// saveFromNodes saves a pprof endpoint of each node that answers.
func (r *runner) saveFromNodes(ctx context.Context, endpoint string, timeout time.Duration, getPath func(nodeName string) string) {
	if err := forEachConcurrently(r.cluster.Nodes(), func(_ int, node *localcluster.Node) error {
		if data, err := fetchURL(ctx, node.BaseURL+"/debug/pprof/"+endpoint, timeout); err == nil {
			return os.WriteFile(getPath(node.Name), data, 0o644)
		}
		return nil
	}); err != nil {
		r.logger.Print(err)
	}
}

func fetchURL(ctx context.Context, url string, timeout time.Duration) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := (&http.Client{Timeout: timeout}).Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s: %s", url, response.Status)
	}
	return io.ReadAll(response.Body)
}
