// Package cluster runs the shipped server, unit and client in one process on a
// virtual clock, injects faults, and checks the promises. See docs/simulation.md.
//
// The process has one processor and no preemption, so code in this package runs
// without interruption between two blocking calls, and needs no locks for its own fields.
package cluster

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"slices"
	"sync"
	"testing/synctest"
	"time"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/deployment"
	"github.com/fencefs/fencefs/internal/history"
	"github.com/fencefs/fencefs/internal/mutation"
	"github.com/fencefs/fencefs/internal/simnet"
	"github.com/fencefs/fencefs/internal/wait"
)

const (
	unitSize    = 256 * config.MiB
	journalSize = 64 << 20
	// progressTimeout bounds every wait that no fault prolongs. It exceeds idle_fence_timeout, the longest of the product.
	progressTimeout = 3 * time.Minute
	pollInterval    = 100 * time.Millisecond
	// collectionInterval separates garbage collections, which run only while all goroutines wait.
	collectionInterval = 10 * time.Second
)

// Options describe a cluster. The zero value has three servers, two mirrored units and three hosts.
type Options struct {
	Seed        uint64
	ServerCount int
	// ReplicaCounts has one element per unit.
	ReplicaCounts []int
	// UnitSize applies without a Topology. 0 means unitSize.
	UnitSize  config.Size
	Topology  *Topology
	HostCount int
	// DisabledProtection, if it is set, is removed from the product.
	DisabledProtection mutation.Protection
	// Hooks adjust the nodes' configurations.
	Hooks deployment.Hooks
}

// Cluster is a running cluster with its workload.
type Cluster struct {
	Servers []*Node
	// Units has the replicas of each logical unit.
	Units [][]*Node
	// Machines is empty without a Topology. Spares are their other slots. Each healthy status updates Units and Spares.
	Machines []*Machine
	Spares   []*Node
	Hosts    []*Host
	Images   []*Image
	// Snapshots has those of all images, oldest first.
	Snapshots []*Snapshot
	// Admin calls the leader from a machine that has no faults.
	Admin *admin.Client
	// Journal records all requests of the guests.
	Journal *history.Journal

	directory  string
	deployment deployment.Directory
	seeds      *rand.Rand
	network    *simnet.Network
	machines   int // The number of addresses in use.
	// quiescenceMutex serializes synctest.Wait.
	quiescenceMutex sync.Mutex

	// faultPhase ends when the last phase begins.
	faultPhase    context.Context
	endFaultPhase context.CancelFunc
	tasks         []*Task
	soleTask      *Task // Set between Task.ExcludeOthers and Task.AdmitOthers.

	hasRevertedServer, isDraining, isLosingServers bool
	// restoreCount rises before and after each restore, which fails every guest that was opened earlier.
	restoreCount int
	// hasFilledDisk allows the guests to get errors for lack of space.
	hasFilledDisk bool

	hasDestroyedMachine bool
	// redundantEpochs has, by target name, the latest epoch in which a secondary's disk was complete.
	redundantEpochs map[string]uint64
	erasureCount    int
	// observeLog, unless it is nil, receives the log records of all nodes. It must not block.
	observeLog func(records string)

	emptyImageCount uint64
	snapshotCount   uint64
	lastImageID     history.ImageID
	relocations     []history.Relocation
	addedChecks     []Check
}

func startCluster(directory string, options Options) *Cluster {
	c := &Cluster{
		Journal:    history.OpenJournal(make([]byte, journalSize)),
		directory:  directory,
		deployment: deployment.Directory(filepath.Join(directory, "deployment")),
		seeds:      newSeedRandom(options.Seed, 0),
		network:    simnet.NewNetwork(),

		redundantEpochs: map[string]uint64{},
	}
	c.faultPhase, c.endFaultPhase = context.WithCancel(context.Background())
	description := c.addNodes(options)
	c.RequireSuccess(c.deployment.Generate(description, options.Hooks))
	var adminSettings config.Admin
	c.RequireSuccess(config.Load(c.deployment.AdminConfigPath(), &adminSettings))
	var err error
	c.Admin, err = admin.NewClientWithDialer(adminSettings, c.NewNode("admin").machine.StartProcess().DialContext)
	c.RequireSuccess(err)

	go c.repeatAtQuiescence(collectionInterval, runtime.GC)
	go c.repeatAtQuiescence(time.Second, c.checkJournal)
	for _, daemon := range c.ListDaemons() {
		daemon.Start()
	}
	c.RequireProgress("the bootstrap", func() {
		_, err := c.Admin.Bootstrap(context.Background())
		c.RequireSuccess(err)
	})
	c.WaitUntilHealthy()
	go c.trustDisksOfLostWriters()
	for _, host := range c.Hosts {
		host.Start() // Its goroutine runs once the scenario blocks, and so after that has set ConfigureClient.
	}
	return c
}

func (c *Cluster) addNodes(options Options) deployment.Description {
	description := deployment.Description{Name: "simulated"}
	for index := range cmp.Or(options.ServerCount, 3) {
		server := c.newServer(fmt.Sprint("server", index))
		c.Servers, description.Servers = append(c.Servers, server), append(description.Servers, server.describe())
	}
	if options.Topology != nil {
		c.addMachines(*options.Topology, &description)
		options.ReplicaCounts = nil
	} else if options.ReplicaCounts == nil {
		options.ReplicaCounts = []int{2, 2}
	}
	for index, replicaCount := range options.ReplicaCounts {
		unit := deployment.Unit{Name: fmt.Sprint("unit", index), Size: cmp.Or(options.UnitSize, unitSize), IsUnmirrored: replicaCount == 1}
		var replicas []*Node
		for _, suffix := range "ab"[:replicaCount] {
			replica := c.newUnitReplica(unit.Name, unit.Name+string(suffix))
			replicas, unit.Replicas = append(replicas, replica), append(unit.Replicas, replica.describe())
		}
		c.Units, description.Units = append(c.Units, replicas), append(description.Units, unit)
	}
	for index := range cmp.Or(options.HostCount, 3) {
		host := c.newHost(fmt.Sprint("host", index))
		c.Hosts, description.Hosts = append(c.Hosts, host), append(description.Hosts, deployment.Host{Node: host.describe()})
	}
	return description
}

// allocateAddress returns an address of TEST-NET-1 (RFC 5737). It exists only in c.network.
func (c *Cluster) allocateAddress() netip.Addr {
	c.machines++
	return netip.AddrFrom4([4]byte{192, 0, 2, byte(c.machines)})
}

// ListReplicas returns the replicas of all units, and the spares.
func (c *Cluster) ListReplicas() []*Node { return append(slices.Concat(c.Units...), c.Spares...) }

// ListDaemons returns the unit replicas and the servers.
func (c *Cluster) ListDaemons() []*Node { return append(c.ListReplicas(), c.Servers...) }

// ListHostNodes returns the machines of the hosts.
func (c *Cluster) ListHostNodes() (nodes []*Node) {
	for _, host := range c.Hosts {
		nodes = append(nodes, host.Node)
	}
	return nodes
}

// ListNodes returns the daemons and the hosts.
func (c *Cluster) ListNodes() []*Node { return append(c.ListDaemons(), c.ListHostNodes()...) }

// NewRandom returns a generator that the seed determines.
func (c *Cluster) NewRandom() *rand.Rand { return splitRandom(c.seeds) }

func splitRandom(parent *rand.Rand) *rand.Rand {
	return rand.New(rand.NewPCG(parent.Uint64(), parent.Uint64()))
}

// Choose returns a random element.
func Choose[T any](random *rand.Rand, elements ...T) T { return elements[random.IntN(len(elements))] }

// DrawDuration returns a random duration below limit.
func DrawDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(limit)))
}

// runAtQuiescence calls action once every other goroutine is blocked, so that action sees all nodes at one instant.
func (c *Cluster) runAtQuiescence(action func()) {
	c.quiescenceMutex.Lock()
	defer c.quiescenceMutex.Unlock()
	synctest.Wait()
	action()
}

func (c *Cluster) repeatAtQuiescence(interval time.Duration, action func()) {
	for range time.Tick(interval) {
		c.runAtQuiescence(action)
	}
}

func printLine(marker, format string, arguments ...any) {
	fmt.Println(time.Now().UTC().Format("time=2006-01-02T15:04:05.000Z") + marker + fmt.Sprintf(format, arguments...))
}

// LogEvent adds a line to the trace. A failed test prints all of those.
func (c *Cluster) LogEvent(format string, arguments ...any) {
	printLine(eventMarker, format, arguments...)
}

// Fail ends the run, from any goroutine. It prefers to report a broken promise, if the journal has one.
func (c *Cluster) Fail(format string, arguments ...any) {
	c.checkJournal()
	exitWithFailure(format, arguments...)
}

func exitWithFailure(format string, arguments ...any) {
	printLine(failureMarker, format, arguments...)
	_ = pprof.Lookup("goroutine").WriteTo(os.Stdout, 1) // The stacks only help a diagnosis.
	os.Exit(1)
}

// RequireSuccess ends the run if err is not nil.
func (c *Cluster) RequireSuccess(err error) {
	if err != nil {
		_, file, line, _ := runtime.Caller(1)
		c.Fail("%s:%d: %v", filepath.Base(file), line, err)
	}
}

// RequireProgress ends the run unless action returns within progressTimeout. Use it only while no fault is active.
func (c *Cluster) RequireProgress(description string, action func()) {
	timer := time.AfterFunc(progressTimeout, func() {
		status, err := admin.GetStatus.Call(context.Background(), c.Admin, admin.Empty{})
		c.Fail("no progress: %s did not end within %v; status: %q, error: %v", description, progressTimeout, status.Warnings, err)
	})
	defer timer.Stop()
	action()
}

// WaitUntil polls isDone, and reports false if ctx ends first.
func WaitUntil(ctx context.Context, isDone func() bool) bool {
	for !isDone() {
		if !wait.Sleep(ctx, pollInterval) {
			return false
		}
	}
	return true
}

func newSeedRandom(seed, stream uint64) *rand.Rand {
	return splitRandom(rand.New(rand.NewPCG(seed, stream)))
}

// chooseOtherHost returns a random host that is not excluded.
func (c *Cluster) chooseOtherHost(random *rand.Rand, excluded *Host) *Host {
	return Choose(random, slices.DeleteFunc(slices.Clone(c.Hosts), func(host *Host) bool { return host == excluded })...)
}
