package agent

import (
	"bytes"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/block"
	"github.com/fencefs/fencefs/internal/vhostuser"
)

func TestOnlyRequestsOlderThanTheStallTimeoutAreLogged(t *testing.T) {
	a, startTime := &attachment{key: attachmentKey{Image: "vm"}}, time.Now()
	requests := make([]pendingRequest, 4)
	for index := range requests {
		requests[index].source = &block.Request{Operation: block.Write, Offset: int64(index), Length: 512}
		a.pending.add(&requests[index], startTime.Add(time.Duration(index)*time.Second))
	}
	requireLog := func(elapsed time.Duration, expected string) {
		t.Helper()
		var output bytes.Buffer
		a.logStalls(slog.New(slog.NewTextHandler(&output, nil)), startTime.Add(elapsed))
		if _, actual, _ := strings.Cut(strings.TrimSpace(output.String()), "image=vm pid=0 "); actual != expected {
			t.Fatalf("after %v the log has %q, expected %q", elapsed, actual, expected)
		}
	}
	requireLog(stallTimeout-1, "")
	requireLog(stallTimeout+time.Second, "request_count=2 oldest_age=31s operation=write offset=0 length=512")
	for _, index := range []int{1, 3, 0} {
		a.pending.remove(&requests[index])
	}
	requireLog(time.Minute, "request_count=1 oldest_age=58s operation=write offset=2 length=512")
	a.pending.remove(&requests[2])
	requireLog(time.Hour, "")
}

func TestRingStallsOnlyWhileTheSameRequestStaysUntaken(t *testing.T) {
	var backlogs ringBacklogs
	now := time.Now()
	for index, step := range []struct {
		available, taken uint16
		isStalled        bool
	}{{1, 1, false}, {1, 1, false}, {2, 1, false}, {3, 2, false}, {4, 2, true}, {4, 2, true}, {2, 2, false}, {3, 2, false}} {
		now = now.Add(stallTimeout)
		stalled := backlogs.update([]vhostuser.RingIndices{{Available: step.available, Taken: step.taken}}, now)
		if isStalled := len(stalled) > 0; isStalled != step.isStalled {
			t.Errorf("step %d: stalled rings are %+v, expected a stall: %t", index, stalled, step.isStalled)
		}
	}
}
