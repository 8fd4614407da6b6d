// Package simulation runs a whole cluster in one thread on a virtual clock. A
// seed determines the cluster, the workload and every fault, so it replays its failure.
//
// The shipped code under test is the metadata state machine, the Raft core, the
// fence driver, the reservation and admission state machines, and the mirror
// planner. Hosts, unit processes and the leader's request handling are models
// that follow the same protocol as the real ones.
//
// Messages are lost, delayed and reordered. After any step a node may pause, be
// partitioned, crash, lose power or lose its disk. A checker watches every log
// entry, every write that reaches a medium and every read. Finally the faults
// stop, and the cluster must converge, serve every host and release all space.
package simulation

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/mutation"
	"github.com/fencefs/fencefs/internal/replication"
)

const (
	faultPhaseDuration = 12 * time.Second
	livenessTimeout    = 60 * time.Second

	hostCount     = 3
	blocksPerFile = 6
	blocksPerUnit = 32
)

// fileNames are the files that hosts use. The last is an ordinary file and the others are images.
var fileNames = []string{"image0", "image1", "shared"}

var firstHistory = base.History{ID: 1}

// Options configure one run.
type Options struct {
	Seed  uint64
	Trace io.Writer // Receives one line per notable step, if not nil.
	// DisabledProtection is removed from the models, to test the checker.
	DisabledProtection mutation.Protection
}

// Report describes what a run did.
type Report struct {
	StepCount int
	// Counts says how often each situation of interest occurred.
	Counts map[string]int
}

type simulation struct {
	Options
	Report
	scheduler
	random  *rand.Rand
	faults  faultSettings
	checker *checker
	revert  *revertState // Nil in most runs.

	nodes   []*node
	servers []*server
	units   []*unit
	hosts   []*host

	lastSession sessionID
	isStopping  bool // Hosts and the operator start no more work.
	failure     error
}

// Run simulates one seed, and returns the first broken promise or invariant.
func Run(options Options) (report Report, err error) {
	s := &simulation{Options: options, random: rand.New(rand.NewPCG(options.Seed, 0))}
	s.Counts = make(map[string]int)
	defer func() {
		if cause := recover(); cause != nil {
			s.reportFailure("panic: %v\n%s", cause, debug.Stack())
		}
		for _, n := range s.nodes {
			n.killProcesses()
		}
		report = s.Report
		if !errors.Is(s.failure, errPermittedLoss) {
			err = s.failure
		}
	}()
	s.buildCluster()
	s.runUntil("founding", func() bool { return s.servers[0].replica.Core().Bootstrap(firstHistory) == nil })
	s.runUntil("bootstrap", func() bool { return s.checker.state.IsBootstrapped() })
	s.enableFaults()
	if s.revert != nil {
		s.scheduleRevert()
	}
	if s.Seed%4 == 1 {
		s.loseAndRestoreServers()
		s.runFor(faultPhaseDuration / 2)
	} else {
		s.runFor(faultPhaseDuration)
	}
	s.faults = faultSettings{}
	s.checkLiveness()
	return
}

func (s *simulation) buildCluster() {
	s.checker = newChecker(s)
	if s.Seed%4 == 0 {
		s.revert = &revertState{marks: replication.UnitMarks{}, terms: map[base.UnitID]base.Term{}}
	}
	serverNames := []string{"server0", "server1", "server2", "server3", "server4"}
	if !s.drawChance(0.1) {
		serverNames = serverNames[:3]
	}
	for _, name := range serverNames {
		s.servers = append(s.servers, newServer(s, name, serverNames))
	}
	for index := range 2 + s.random.IntN(2) {
		s.units = append(s.units, newUnit(s, index, unitKind(s.random.IntN(int(unitKindCount)))))
	}
	for index := range hostCount {
		s.hosts = append(s.hosts, newHost(s, index))
	}
	for _, n := range s.nodes {
		n.start()
	}
}

// checkLiveness requires progress from a cluster whose faults have ended.
func (s *simulation) checkLiveness() {
	healTime := s.now
	s.runUntil("every host saves a write", func() bool {
		return !slices.ContainsFunc(s.hosts, func(h *host) bool { return h.lastSaveTime <= healTime })
	})
	s.isStopping = true
	s.runUntil("every host reads every block", s.haveHostsFinished)
	s.runUntil("fences finish, mirrors synchronize and deleted files release all space", s.checker.isClusterEmpty)
	s.runUntil("servers converge", func() bool {
		return !slices.ContainsFunc(s.servers, func(v *server) bool { return v.machine.appliedCount != len(s.checker.log) })
	})
	s.checker.checkReplicas()
}

func (s *simulation) haveHostsFinished() bool {
	return !slices.ContainsFunc(s.hosts, func(h *host) bool { return !h.hasFinished })
}

func (s *simulation) runUntil(goal string, isReached func() bool) {
	const pollInterval = 20 * time.Millisecond
	for deadline := s.now + livenessTimeout; s.failure == nil && !isReached(); {
		for nextPoll := s.now + pollInterval; s.failure == nil && s.now < nextPoll; s.StepCount++ {
			s.runNextEvent()
		}
		if s.now > deadline {
			s.reportFailure("liveness: timeout of %s before %s%s", livenessTimeout, goal, s.describeServers())
		}
	}
}

func (s *simulation) describeServers() (description string) {
	for _, v := range s.servers {
		description += fmt.Sprintf("\n%s: %+v", v.name, v.replica.Core().Status())
	}
	return description
}

func (s *simulation) reportFailure(format string, arguments ...any) {
	if s.failure == nil {
		s.failure = fmt.Errorf("seed %d at %s: %s", s.Seed, s.now, fmt.Sprintf(format, arguments...))
	}
}

// record counts a situation and traces it with its details.
func (s *simulation) record(situation string, details ...any) {
	s.Counts[situation]++
	if s.Trace != nil {
		fmt.Fprintf(s.Trace, "%10.6f %s %+v\n", s.now.Seconds(), situation, details)
	}
}

func (s *simulation) drawChance(probability float64) bool { return s.random.Float64() < probability }

func (s *simulation) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit)))
}

func drawElement[T any](s *simulation, elements []T) T { return elements[s.random.IntN(len(elements))] }

// commandName formats the type of a command only if the trace prints it.
type commandName struct{ command any }

func (n commandName) String() string { return fmt.Sprintf("%T", n.command) }
