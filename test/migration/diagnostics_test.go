package migration_test

import (
	"context"
	"fmt"
	"io"
	"net/http"

	"github.com/fencefs/fencefs/internal/localcluster"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/virtio"
)

// ringIndices locate a hang. If AvailableIndex equals UsedIndex, the guest has lost an interrupt. Otherwise a
// kick is lost if the agent logs a ring with untaken requests, and else the agent has the request.
type ringIndices struct{ AvailableIndex, AvailableEvent, UsedIndex, UsedEvent uint16 }

// logDiagnostics logs the goroutines of each agent, and the rings of the guest.
func (s *scenario) logDiagnostics() {
	for _, agent := range s.cluster.Agents {
		goroutines, err := fetchGoroutines(agent)
		s.t.Logf("goroutines of %s (error: %v):\n%s", agent.Name, err, goroutines)
	}
	if s.vhostPaths == nil {
		return
	}
	for queueIndex := range vhostQueueCount {
		indices, err := s.readRingIndices(queueIndex)
		s.t.Logf("ring %d on %s: %+v (error: %v)", queueIndex, s.cluster.Agents[s.agentIndex].Name, indices, err)
	}
}

func fetchGoroutines(node *localcluster.Node) ([]byte, error) {
	ctx, cancel := context.WithTimeout(context.Background(), testcluster.Timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, node.BaseURL+"/debug/pprof/goroutine?debug=2", nil)
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return io.ReadAll(response.Body)
}

// readRingIndices reads the guest's memory, because x-query-virtio-queue-status would stop the ring.
func (s *scenario) readRingIndices(queueIndex int) (indices ringIndices, err error) {
	var ring struct {
		Size             uint64 `json:"num"`
		AvailableAddress uint64 `json:"avail-phys"`
		UsedAddress      uint64 `json:"used-phys"`
	}
	arguments := map[string]any{"path": "/machine/peripheral/" + vhostDeviceID + "/virtio-backend", "queue": queueIndex}
	if err := s.machine.Execute("x-query-virtio-vhost-queue-status", arguments, &ring); err != nil {
		return indices, err
	}
	const indexOffset, availableElementSize = 2, 2 // virtio 1.2, sections 2.7.6 and 2.7.8.
	for field, address := range map[*uint16]uint64{
		&indices.AvailableIndex: ring.AvailableAddress + indexOffset,
		&indices.UsedEvent:      ring.AvailableAddress + virtio.RingHeaderSize + availableElementSize*ring.Size,
		&indices.UsedIndex:      ring.UsedAddress + indexOffset,
		&indices.AvailableEvent: ring.UsedAddress + virtio.RingHeaderSize + virtio.UsedElementSize*ring.Size,
	} {
		var output, label string
		if err := s.machine.Execute("human-monitor-command", map[string]string{"command-line": fmt.Sprintf("xp /1hu %#x", address)}, &output); err != nil {
			return indices, err
		}
		if _, err := fmt.Sscan(output, &label, field); err != nil {
			return indices, fmt.Errorf("parse monitor output %q: %w", output, err)
		}
	}
	return indices, nil
}
