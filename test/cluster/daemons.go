package cluster

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/daemon"
	"github.com/fencefs/fencefs/internal/history"
	"github.com/fencefs/fencefs/internal/pki"
	"github.com/fencefs/fencefs/internal/server"
	"github.com/fencefs/fencefs/internal/unit"
	"github.com/fencefs/fencefs/internal/unit/control"
	"github.com/fencefs/fencefs/internal/unit/store/ring"
)

func (c *Cluster) newServer(name string) *Node {
	n := c.NewNode(name)
	n.run = func(p *Process) error {
		settings := config.NewServer()
		return p.runDaemon(pki.RoleServer, &settings, &settings.Node, func(node *daemon.Node) error {
			return server.Run(p.Context, settings, node)
		})
	}
	return n
}

func (c *Cluster) newUnitReplica(unitName, name string) *Node {
	n := c.NewNode(name)
	n.UnitName = unitName
	n.beforeExit = func(bool) { n.landings = n.listLandings() }
	n.run = func(p *Process) error {
		settings := config.NewUnit()
		p.Disk.store.SetAccessHook(func(access ring.SimulatedAccess) error {
			if p.waitForDisk(); access.Kind == ring.AccessRemove && p.isAlive() {
				c.checkErasure(n)
			}
			return nil
		})
		return p.runDaemon(pki.RoleUnit, &settings, &settings.Node, func(node *daemon.Node) error {
			if settings.FaultResidueSize = unitSize; settings.DiskDirectory != "" {
				settings.DiskDirectory = p.Disk.directory
			}
			node.Machine.WaitForDisk = func() {
				p.waitForDisk()
				c.recordCompleteCopy(p.Disk)
			}
			return unit.RunOnDisk(p.Context, settings, node, p.Disk.store)
		})
	}
	return n
}

// runDaemon loads settings, of which common is a part, and calls run with a node on the simulated machine.
func (p *Process) runDaemon(role pki.Role, settings config.File, common *config.Node, run func(*daemon.Node) error) error {
	n := p.node
	if err := config.Load(n.cluster.deployment.ConfigPath(n.Name), settings); err != nil {
		return err
	}
	common.DataDirectory, common.RuntimeDirectory = p.Disk.GetDataDirectory(), p.Disk.GetRuntimeDirectory()
	common.MetricsAddress, common.FaultInjection = "", true
	node, err := daemon.Open(*common, role, p)
	if err != nil {
		return err
	}
	defer func() { n.cluster.RequireSuccess(node.Close()) }()
	node.Machine = daemon.Machine{
		Network:     p.Network,
		NewRandom:   func() *rand.Rand { return splitRandom(n.random) },
		WaitForDisk: p.waitForDisk,
		LogFS: errorfs.Wrap(p.Disk.raftLog, errorfs.InjectorFunc(func(errorfs.Op) error {
			p.waitForDisk()
			return nil
		})),
	}
	p.service = node
	return run(node)
}

// CallDaemon sends a request to the metrics listener of a server or unit, which has the fault controls. No fault affects the call.
func (n *Node) CallDaemon(method, path string, input, output any) error {
	response, err := n.sendRequest(method, path, input)
	if err != nil || output == nil {
		return err
	}
	return json.Unmarshal(response, output)
}

func (n *Node) sendRequest(method, path string, input any) ([]byte, error) {
	if n.process == nil || n.process.service == nil {
		return nil, fmt.Errorf("%v is not running", n)
	}
	body, err := json.Marshal(input)
	if err != nil {
		return nil, err
	}
	response := httptest.NewRecorder()
	n.process.service.(*daemon.Node).Mux.ServeHTTP(response, httptest.NewRequestWithContext(context.Background(), method, path, bytes.NewReader(body)))
	if response.Code != http.StatusOK {
		return nil, fmt.Errorf("%s %s on %v: status %d: %s", method, path, n, response.Code, response.Body)
	}
	return response.Body.Bytes(), nil
}

// HoldQueue makes a unit replica accept commands without running them, until release is called or the process ends.
func (n *Node) HoldQueue() (release func()) {
	p := n.process
	setFaults := func(faults control.Faults) {
		if p.isAlive() {
			_ = n.CallDaemon(http.MethodPut, control.FaultsPath, faults, nil) // A replica that is starting has no queue yet.
		}
	}
	setFaults(control.Faults{IsQueueHeld: true})
	return n.cluster.logFault(fmt.Sprint("hold the queue of ", n), func() { setFaults(control.Faults{}) })
}

// listLandings returns the record of all processes of a unit replica.
func (n *Node) listLandings() []history.Landing {
	landings := n.landings
	for index := 0; ; {
		var page control.LandingPage
		// It fails only for a replica that is still opening its store, and so has recorded nothing.
		if n.CallDaemon(http.MethodGet, fmt.Sprint(control.LandingsPath, "?first_index=", index), nil, &page) != nil || len(page.Landings) == 0 {
			return landings
		}
		index = page.FirstIndex + len(page.Landings)
		landings = append(landings, page.ConvertLandings()...)
	}
}
