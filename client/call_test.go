package client

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/fencefs/fencefs/client/internal/session"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/nfs/nfsclient"
)

func TestReadsWaitForAPendingRecallInsteadOfACall(t *testing.T) {
	for name, start := range map[string]func(*inode, *Request) (step, bool){"hole": (*inode).startKeyConfirmation, "end": (*inode).startSizeCheck} {
		n := &inode{epoch: &session.Epoch{}, recalls: make([]nfsclient.Recall, 1), calls: callSet{pending: make([]*call, maxCallCount)}}
		if _, isStarted := start(n, &Request{Operation: OperationRead, requestState: requestState{file: &File{}}}); isStarted {
			t.Errorf("a read at the %s has queued for a call ahead of the recall", name)
		}
	}
}

func TestExcessCallsAreLimitedForEachSetOfUnits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, reply := &Client{}, make(chan struct{})
		c.runningCallCount.Store(maxClientCallCount)
		var sentCount atomic.Int32
		startCalls := func(count, expectedSentCount int32, units ...base.UnitID) {
			for range count {
				fetch := &call{expected: base.WholeFile(), run: func() error {
					sentCount.Add(1)
					<-reply
					return nil
				}}
				(&inode{client: c, expectedUnits: units}).limitExcessCall(fetch)
				go func() { _ = fetch.run() }()
			}
			if synctest.Wait(); sentCount.Load() != expectedSentCount {
				t.Errorf("%d calls have been sent after those for units %v, expected %d", sentCount.Load(), units, expectedSentCount)
			}
		}
		startCalls(200, maxExcessCallCount, 1, 2)
		startCalls(1, maxExcessCallCount+1, 1)
		close(reply)
		startCalls(0, 201)
	})
}

func TestRecallEndsTheWaitOfAnExcessCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, reply := &Client{}, make(chan struct{})
		defer close(reply)
		c.runningCallCount.Store(maxClientCallCount)
		startCall := func(n *inode) <-chan error {
			result := make(chan error, 1)
			fetch := &call{expected: base.WholeFile(), run: func() error {
				<-reply
				return nil
			}}
			n.limitExcessCall(fetch)
			go func() { result <- fetch.run() }()
			synctest.Wait()
			return result
		}
		n := &inode{client: c, expectedUnits: []base.UnitID{1}}
		for range maxExcessCallCount {
			startCall(n)
		}
		result := startCall(n)
		n.calls.cancelUnsentCalls()
		if err := <-result; !mustRepeatCall(err) {
			t.Errorf("the unsent call returned %v, expected a transient error", err)
		}
	})
}
