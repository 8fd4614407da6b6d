package simulation

import (
	"iter"
	"runtime/debug"
	"slices"
	"time"

	"github.com/tidwall/btree"
)

// scheduler is the virtual clock and its queue of events.
type scheduler struct {
	now    time.Duration
	events btree.Map[time.Duration, func()]
}

// schedule runs action after delay. Events that are due together run in the order of scheduling.
func (s *scheduler) schedule(delay time.Duration, action func()) {
	for dueTime := s.now + delay + 1; ; dueTime++ {
		if _, isTaken := s.events.Get(dueTime); !isTaken {
			s.events.Set(dueTime, action)
			return
		}
	}
}

func (s *scheduler) runNextEvent() {
	var action func()
	s.now, action, _ = s.events.PopMin()
	action()
}

// node is a machine.
type node struct {
	*simulation
	name  string
	start func() // Starts the node's daemon.
	crash func() // Discards what a crash loses, besides the processes.

	processes        []*process
	pausedUntil      time.Duration
	partitionedUntil time.Duration
	unreachableNodes []*node // During the partition.
}

func (s *simulation) addNode(name string, start, crash func()) *node {
	n := &node{simulation: s, name: name, start: start, crash: crash}
	s.nodes = append(s.nodes, n)
	return n
}

func (n *node) startProcess() *process {
	p := &process{node: n}
	n.processes = append(n.processes, p)
	return p
}

func (n *node) killProcesses() {
	for _, p := range n.processes {
		p.kill()
	}
	n.processes = nil
}

// process is a set of tasks and timers that end together.
type process struct {
	*node
	isDead bool
	tasks  []*task
}

// runAfter runs step after delay, or later if the node is paused. A fault may follow any step.
func (p *process) runAfter(delay time.Duration, step func()) {
	p.schedule(delay, func() {
		switch {
		case p.isDead:
		case p.now < p.pausedUntil:
			p.runAfter(p.pausedUntil-p.now+p.drawDuration(networkLatency), step)
		default:
			step()
			p.injectRandomFault()
		}
	})
}

func (p *process) kill() {
	p.isDead = true
	for _, t := range slices.Clone(p.tasks) {
		t.stop()
	}
}

// task is a coroutine. Only one runs at a time, so models can block and still be deterministic.
type task struct {
	*process
	resume func() (struct{}, bool)
	stop   func()
	yield  func(struct{}) bool
}

// taskKilled is the panic value that unwinds the tasks of a killed process.
type taskKilled struct{}

func (p *process) startTask(body func(*task)) {
	t := &task{process: p}
	t.resume, t.stop = iter.Pull(func(yield func(struct{}) bool) {
		defer func() {
			p.tasks = slices.DeleteFunc(p.tasks, func(other *task) bool { return other == t })
			if cause := recover(); cause != nil && cause != (taskKilled{}) {
				p.reportFailure("panic: %v\n%s", cause, debug.Stack())
			}
		}()
		t.yield = yield
		body(t)
	})
	p.tasks = append(p.tasks, t)
	p.runAfter(0, func() { t.resume() })
}

// await calls begin and blocks until it calls complete, or until timeout.
func await[T any](t *task, timeout time.Duration, begin func(complete func(T, error))) (result T, err error) {
	isComplete := false
	completeAfter := func(delay time.Duration, value T, valueErr error) {
		t.runAfter(delay, func() {
			if !isComplete {
				isComplete, result, err = true, value, valueErr
				t.resume()
			}
		})
	}
	completeAfter(timeout, result, errTimeout)
	begin(func(value T, err error) { completeAfter(0, value, err) })
	t.suspend()
	return result, err
}

func (t *task) sleep(duration time.Duration) {
	t.runAfter(duration, func() { t.resume() })
	t.suspend()
}

func (t *task) suspend() {
	if !t.yield(struct{}{}) {
		panic(taskKilled{})
	}
}

// retry calls attempt until it succeeds.
func (t *task) retry(attempt func() error) {
	for attempt() != nil {
		t.sleep(t.drawDuration(retryInterval))
	}
}
