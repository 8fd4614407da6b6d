package coordinator

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
)

// refusalTimeout exceeds the time between a refused client's attempts to find its leader.
const refusalTimeout = 5 * time.Second

// clientVersions is what the leader has learned in its term about the releases of native clients.
// A client declares its version on each connection. One that does not is of release 0.3.0 or earlier.
type clientVersions struct {
	mutex sync.Mutex
	// isRaising refuses older clients while the leader raises the cluster version.
	isRaising bool
	// currentClients have declared the newest version. They are recorded only below that version.
	currentClients map[base.ClientID]bool
	// refusalTimes has the latest refusal of each host.
	refusalTimes map[string]time.Time
}

// RecordCurrentClient notes that the client with the given id supports base.NewestClusterVersion.
func (c *Coordinator) RecordCurrentClient(id base.ClientID) {
	if c.GetClusterVersion() == base.NewestClusterVersion {
		return
	}
	v := &c.clientVersions
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.currentClients == nil {
		v.currentClients = map[base.ClientID]bool{}
	}
	v.currentClients[id] = true
}

// AdmitsOlderClient reports whether a client is served whose highest version, supported, is below base.NewestClusterVersion.
func (c *Coordinator) AdmitsOlderClient(supported base.ClusterVersion) bool {
	v := &c.clientVersions
	v.mutex.Lock()
	isRaising := v.isRaising
	v.mutex.Unlock()
	return !isRaising && c.GetClusterVersion() <= supported
}

// ListHostsOfOlderClients returns the sorted hosts of the native clients that have not declared the newest version.
func (c *Coordinator) ListHostsOfOlderClients() (hosts []string) {
	var clients []metadata.Client
	c.View(func(state *metadata.State) { clients = state.ListClients() })
	v := &c.clientVersions
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for _, client := range clients {
		if client.Confirmed && !client.Stock && !v.currentClients[client.ID] {
			hosts = append(hosts, client.Host)
		}
	}
	slices.Sort(hosts)
	return slices.Compact(hosts)
}

// RunWithoutOlderClients calls raise, and reports its success, unless an older client exists. Such clients are refused from
// before the deciding check, so one that the check misses never gets a key, and has no write that the new rules could drop.
func (c *Coordinator) RunWithoutOlderClients(raise func() error) bool {
	if len(c.ListHostsOfOlderClients()) > 0 {
		return false
	}
	setRaising := func(isRaising bool) {
		c.clientVersions.mutex.Lock()
		defer c.clientVersions.mutex.Unlock()
		c.clientVersions.isRaising = isRaising
	}
	setRaising(true)
	defer setRaising(false)
	return len(c.ListHostsOfOlderClients()) == 0 && raise() == nil
}

// ReportOldClient records the refusal of a client on host whose release is too old for the cluster.
func (c *Coordinator) ReportOldClient(host string) {
	v := &c.clientVersions
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.refusalTimes == nil {
		v.refusalTimes = map[string]time.Time{}
	}
	if time.Since(v.refusalTimes[host]) > refusalTimeout {
		c.config.Logger.Error("refusing an agent or client whose release is too old for this cluster; upgrade it", "host", host)
	}
	v.refusalTimes[host] = time.Now()
}

// ListRefusedHosts returns the sorted hosts of the recent calls of ReportOldClient.
func (c *Coordinator) ListRefusedHosts() []string {
	v := &c.clientVersions
	v.mutex.Lock()
	defer v.mutex.Unlock()
	maps.DeleteFunc(v.refusalTimes, func(_ string, refusalTime time.Time) bool { return time.Since(refusalTime) > refusalTimeout })
	return slices.Sorted(maps.Keys(v.refusalTimes))
}
