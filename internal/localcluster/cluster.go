// Package localcluster runs a whole cluster on loopback, one process per node,
// for 'fencefs up', 'fencefs bench' and tests.
package localcluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"sync"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/atomicfile"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/daemon"
	"github.com/fencefs/fencefs/internal/deployment"
	"github.com/fencefs/fencefs/internal/pki"
)

// Cluster is a set of nodes. They are named server0, unit0 (unit0a and unit0b
// if mirrored) and host0, and so on. The Add methods and Close must not run
// concurrently with any other use.
type Cluster struct {
	// Units has one entry per replica; the replicas of a unit are adjacent.
	Servers, Units, Agents []*Node
	// Spares are the slots that start without a unit, named spare0 and so on.
	Spares []*Node
	// Directory holds the configuration and credentials of every node.
	Directory deployment.Directory
	// AdminConfig lists the servers' addresses and the administrator's credentials.
	AdminConfig config.Admin
	Admin       *admin.Client

	options     Options
	description deployment.Description
	reservation reservation
	locks       []io.Closer
}

// Open creates the cluster in options.Directory, or opens the one that is
// there, and starts no node.
func Open(options Options) (*Cluster, error) {
	if err := options.resolveDefaults(); err != nil {
		return nil, err
	}
	c := &Cluster{Directory: deployment.Directory(options.Directory), options: options}
	if err := c.prepareDirectory(); err != nil {
		return nil, errors.Join(err, c.releaseLocks())
	}
	return c, nil
}

// buildEnvironment gives a node a share of the processors, because an idle Go
// scheduler spins on all that it may use. A later entry overrides an earlier one.
func (c *Cluster) buildEnvironment(role Role) []string {
	processorCount := max(1, 2*runtime.GOMAXPROCS(0)/len(c.Nodes()))
	if role != RoleAgent {
		processorCount = max(4, processorCount)
	}
	if role == RoleServer { // The leader alone carries all mediated I/O.
		processorCount = max(processorCount, runtime.GOMAXPROCS(0)/4)
	}
	if role == RoleUnit && c.options.UnitProcessorCount > 0 {
		processorCount = c.options.UnitProcessorCount
	}
	return slices.Concat([]string{fmt.Sprint("GOMAXPROCS=", min(processorCount, runtime.GOMAXPROCS(0)))}, os.Environ(), c.options.Environment)
}

func (c *Cluster) prepareDirectory() error {
	lock, err := daemon.LockDirectory(c.options.Directory)
	if err != nil {
		return err
	}
	c.locks = append(c.locks, lock)
	if err := c.removeManifest(); err != nil {
		return err
	}
	err = config.Load(c.Directory.DescriptionPath(), &c.description)
	isNew := errors.Is(err, os.ErrNotExist)
	if err != nil && !isNew {
		return err
	}
	if _, err := loadReservation(c.options.Directory); !isNew && err != nil {
		return fmt.Errorf("%s holds a cluster that 'fencefs up' did not create; choose another directory", c.Directory)
	}
	if c.reservation, lock, err = acquireReservation(c.options.Directory, c.options.countPorts()); err != nil {
		return err
	}
	c.locks = append(c.locks, lock)
	if isNew {
		c.describeNewCluster()
		err = atomicfile.Write(c.getNewClusterPath(), nil, 0o644)
	}
	if err != nil {
		return err
	}
	return c.generateNodes()
}

// Nodes returns the units, the spares, the servers and the agents, in that order.
func (c *Cluster) Nodes() []*Node { return slices.Concat(c.Units, c.Spares, c.Servers, c.Agents) }

// FindNode returns the node called name, or nil.
func (c *Cluster) FindNode(name string) *Node {
	for _, node := range c.Nodes() {
		if node.Name == name {
			return node
		}
	}
	return nil
}

// IssueHostCredentials returns the path of new credentials for a host that runs no agent.
func (c *Cluster) IssueHostCredentials(name string) (string, error) {
	return c.Directory.CredentialsPath(name), c.Directory.IssueCredentials(pki.Identity{Name: name, Role: pki.RoleHost}, pki.DefaultLifetime)
}

// Start starts every node that is not running and waits until the cluster accepts I/O.
// It does not wait for a node that an administration command has removed.
func (c *Cluster) Start(ctx context.Context) error {
	nodes := slices.Concat(c.Units, c.Spares, c.Servers)
	if err := startNodes(nodes); err != nil {
		return err
	}
	err := c.BootstrapIfNew(ctx)
	if err != nil {
		return err
	}
	status, err := c.waitForHealthyStatus(ctx, nodes, c.endWriterWaits)
	if err != nil {
		return err
	}
	if err := c.StartAgents(ctx); err != nil {
		return err
	}
	return WaitUntilAllReady(ctx, slices.DeleteFunc(nodes, func(node *Node) bool { return !isMember(status, node.Name) }))
}

// StartAgents starts the agents and waits until they are ready. It skips those
// of removed hosts, which would exit.
func (c *Cluster) StartAgents(ctx context.Context) error {
	var hosts []admin.Host
	if err := waitUntil(ctx, c.Servers, func(ctx context.Context) (err error) {
		hosts, err = admin.ListHosts.Call(ctx, c.Admin, admin.Page{})
		return err
	}); err != nil {
		return err
	}
	agents := slices.DeleteFunc(slices.Clone(c.Agents), func(agent *Node) bool {
		return slices.ContainsFunc(hosts, func(host admin.Host) bool { return host.Name == agent.Name && host.State == admin.HostRemoved })
	})
	if err := startNodes(agents); err != nil {
		return err
	}
	return WaitUntilAllReady(ctx, agents)
}

func startNodes(nodes []*Node) error {
	for _, node := range nodes {
		if err := node.Start(); err != nil {
			return err
		}
	}
	return nil
}

// Stop shuts down the agents, then the servers, then the units, so that each can finish its I/O.
func (c *Cluster) Stop() {
	for _, nodes := range [][]*Node{c.Agents, c.Servers, slices.Concat(c.Units, c.Spares)} {
		applyConcurrently(nodes, (*Node).Stop)
	}
}

// Kill sends SIGKILL to every node and waits for their exits.
func (c *Cluster) Kill() { applyConcurrently(c.Nodes(), (*Node).Kill) }

func applyConcurrently(nodes []*Node, action func(*Node)) {
	var group sync.WaitGroup
	for _, node := range nodes {
		group.Go(func() { action(node) })
	}
	group.Wait()
}

// Close stops every node and unlocks the cluster, which Open can then bring back.
func (c *Cluster) Close() error {
	c.Stop()
	return c.releaseLocks()
}

// Destroy kills every node, and deletes the nodes' data and runtime
// directories. The caller removes Directory and UnitDirectory themselves.
func (c *Cluster) Destroy() error {
	c.Kill()
	var err error
	for _, node := range c.Nodes() {
		err = errors.Join(err, node.Wipe())
	}
	return errors.Join(err, os.RemoveAll(c.reservation.getRuntimeDirectory()), c.releaseLocks())
}

func (c *Cluster) releaseLocks() (err error) {
	for _, lock := range c.locks {
		err = errors.Join(err, lock.Close())
	}
	c.locks = nil
	return err
}
