package testcluster

import (
	"context"
	"fmt"
	"net/http"

	"github.com/fencefs/fencefs/internal/localcluster"
)

// CutFromServers silently holds the traffic between agent and the servers, and returns the function that releases it.
func (c *Cluster) CutFromServers(agent *localcluster.Node) (heal func()) {
	c.t.Helper()
	requestGate := func(method string) {
		c.t.Helper()
		c.requireSuccess(func(ctx context.Context) error {
			request, err := http.NewRequestWithContext(ctx, method, agent.BaseURL+"/faults/servers", nil)
			if err != nil {
				return err
			}
			response, err := http.DefaultClient.Do(request)
			if err != nil {
				return err
			}
			response.Body.Close()
			if response.StatusCode >= http.StatusBadRequest {
				return fmt.Errorf("%s %s: %s", method, request.URL, response.Status)
			}
			return nil
		})
	}
	requestGate(http.MethodPut)
	return func() { requestGate(http.MethodDelete) }
}
