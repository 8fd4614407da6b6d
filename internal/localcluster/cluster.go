// Package localcluster runs a whole cluster on loopback, one process per node,
// for 'fencefs up', 'fencefs bench' and tests.
package localcluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/daemon"
	"github.com/fencefs/fencefs/internal/deployment"
	"github.com/fencefs/fencefs/internal/pki"
)

const manifestFileName = "cluster.json"

// Cluster is a set of nodes. They are named server0, unit0 (unit0a and unit0b
// if mirrored) and host0, and so on. The Add methods and Close must not run
// concurrently with any other use.
type Cluster struct {
	// Units has one entry per replica; the replicas of a unit are adjacent.
	Servers, Units, Agents []*Node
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
	}
	return c.generateNodes()
}

// Nodes returns the units, the servers and the agents, in that order.
func (c *Cluster) Nodes() []*Node { return slices.Concat(c.Units, c.Servers, c.Agents) }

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
func (c *Cluster) Start(ctx context.Context) error {
	for _, node := range c.Nodes() {
		if err := node.Start(); err != nil {
			return err
		}
	}
	if err := c.WaitUntilHealthy(ctx); err != nil {
		return err
	}
	return WaitUntilAllReady(ctx, c.Nodes())
}

// Stop shuts down the agents, then the servers, then the units, so that each can finish its I/O.
func (c *Cluster) Stop() {
	for _, nodes := range [][]*Node{c.Agents, c.Servers, c.Units} {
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

// Manifest is the contents of cluster.json.
type Manifest struct {
	AdminConfigPath string         `json:"admin_config"`
	Nodes           []ManifestNode `json:"nodes"`
}

// ManifestNode is a node and its process.
type ManifestNode struct {
	*Node
	PID int `json:"pid"`
}

// WriteManifest writes cluster.json to the cluster's directory.
func (c *Cluster) WriteManifest() error {
	manifest := Manifest{AdminConfigPath: c.Directory.AdminConfigPath()}
	for _, node := range slices.Concat(c.Servers, c.Units, c.Agents) {
		manifest.Nodes = append(manifest.Nodes, ManifestNode{node, node.PID()})
	}
	return writeJSON(filepath.Join(c.options.Directory, manifestFileName), manifest)
}

func (c *Cluster) removeManifest() error {
	if err := os.Remove(filepath.Join(c.options.Directory, manifestFileName)); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}
