package cluster

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/wait"
)

// Operation is something that happens to a cluster: a fault, a command of the operator, or a step in the life of a guest.
type Operation struct {
	Name string
	// Run heals its own faults before it returns. It may wait for anything that happens once all faults
	// have ended, but not while it keeps a fault active. Other operations run concurrently.
	Run func(*Task)
}

// Task is one run of an Operation.
type Task struct {
	*Cluster
	Random *rand.Rand

	claims []*bool
}

// RunOperation runs operation, and then releases what that has claimed.
func (c *Cluster) RunOperation(operation Operation) {
	task := &Task{Cluster: c, Random: c.NewRandom()}
	c.tasks = append(c.tasks, task)
	operation.Run(task)
	task.AdmitOthers()
	for _, isClaimed := range task.claims {
		*isClaimed = false
	}
	c.tasks = slices.DeleteFunc(c.tasks, func(other *Task) bool { return other == task })
}

// RunRandomOperations runs random elements of operations for duration, up to concurrency at a time. The last may still be running when it returns.
func (c *Cluster) RunRandomOperations(operations []Operation, concurrency int, duration time.Duration) {
	ctx, cancel := context.WithTimeout(c.faultPhase, duration)
	defer cancel()
	for range concurrency {
		random := c.NewRandom()
		go func() {
			for wait.Sleep(ctx, DrawDuration(random, 2*time.Second)) {
				if c.soleTask == nil {
					c.RunOperation(Choose(random, operations...))
				}
			}
		}()
	}
	<-ctx.Done()
}

// Sleep returns after duration, or as soon as the last phase has begun.
func (t *Task) Sleep(duration time.Duration) { wait.Sleep(t.faultPhase, duration) }

// HoldFault sleeps for a random time, on either side of each timeout of the product up to lease_time.
func (t *Task) HoldFault() {
	t.Sleep(DrawDuration(t.Random, Choose(t.Random, 100*time.Millisecond, time.Second, 4*time.Second, 4*time.Second, 20*time.Second)))
}

// ClaimNode reserves a random one of candidates until the operation ends, so that no other one stops or starts it. It returns nil if none is free.
func (t *Task) ClaimNode(candidates ...*Node) *Node {
	return claimOne(t, candidates, func(n *Node) *bool { return &n.isClaimed })
}

// ClaimImage reserves a random image until the operation ends, so that nothing else opens it. It returns nil if none is free.
func (t *Task) ClaimImage() *Image {
	return claimOne(t, t.Images, func(image *Image) *bool { return &image.isClaimed })
}

func claimOne[T any](t *Task, candidates []*T, getClaim func(*T) *bool) *T {
	free := slices.DeleteFunc(slices.Clone(candidates), func(candidate *T) bool { return *getClaim(candidate) })
	if len(free) == 0 {
		return nil
	}
	chosen := Choose(t.Random, free...)
	*getClaim(chosen) = true
	t.claims = append(t.claims, getClaim(chosen))
	return chosen
}

// ExcludeOthers waits until t is the only running operation and the cluster is healthy, as the fault model requires before a disk is lost.
// It reports false if another operation is waiting for the same. No other one starts until AdmitOthers.
func (t *Task) ExcludeOthers() bool {
	if t.soleTask != nil {
		return false
	}
	t.soleTask = t
	if !WaitUntil(t.faultPhase, func() bool { return len(t.tasks) == 1 }) {
		return false
	}
	t.WaitUntilSettled()
	return true
}

// AdmitOthers ends ExcludeOthers.
func (t *Task) AdmitOthers() {
	if t.soleTask == t {
		t.soleTask = nil
	}
}
