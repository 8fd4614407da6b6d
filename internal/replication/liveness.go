package replication

import (
	"context"
	"runtime"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

// Go's scheduler runs a goroutine that a timer wakes before those that the network wakes, which wait in its global
// queue. In an overloaded server that wait can exceed Raft's timeouts. An election would add the reconnection of every
// host and unit to the load, and so cause the next one. Therefore ticks wait in that queue too, and heartbeats do not.

const (
	// heartbeatRepeatInterval is the period after which a connection that has carried no heartbeat repeats the latest.
	heartbeatRepeatInterval = 200 * time.Millisecond
	// maxHeartbeatAge ends the repetitions, so that the followers replace a leader whose Core has stopped.
	maxHeartbeatAge = 3 * time.Second
)

// runTicker lets at most one tick pass for each pass over the global queue, so a timeout never counts a message that waits there.
func runTicker(ctx context.Context, ticks chan<- struct{}) error {
	ticker := time.NewTicker(TickInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return nil
		}
		runtime.Gosched()
		select {
		case ticks <- struct{}{}:
		case <-ctx.Done():
			return nil
		}
	}
}

// heartbeatBatch is the heartbeats of one Advance.
type heartbeatBatch struct {
	messages []Message
	sendTime time.Time
}

func isHeartbeat(message Message) bool { return message.Raft.GetType() == pb.MsgHeartbeat }

// recordHeartbeats receives the messages of each Advance.
func (t *transport) recordHeartbeats(messages []Message, isLeader bool) {
	if !isLeader {
		t.heartbeats.Store(nil)
	} else if slices.ContainsFunc(messages, isHeartbeat) {
		t.heartbeats.Store(&heartbeatBatch{slices.DeleteFunc(slices.Clone(messages), func(message Message) bool { return !isHeartbeat(message) }), time.Now()})
	}
}

// findHeartbeat returns the message to repeat to recipient. To the Core, a repetition is only a duplicate or a reordering.
func (t *transport) findHeartbeat(recipient MemberID) (Message, bool) {
	if batch := t.heartbeats.Load(); batch != nil && time.Since(batch.sendTime) < maxHeartbeatAge {
		for _, message := range slices.Backward(batch.messages) {
			if message.To == recipient {
				return message, true
			}
		}
	}
	return Message{}, false
}

// repeatHeartbeats runs until ctx ends or a write fails. It must wait for no other goroutine, since only a timer wakes it in time.
func (s *outboundStream) repeatHeartbeats(ctx context.Context, recipient MemberID) {
	ticker := time.NewTicker(heartbeatRepeatInterval)
	defer ticker.Stop()
	for err := error(nil); err == nil; {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		if message, found := s.transport.findHeartbeat(recipient); !s.hasHeartbeat.Swap(false) && found && s.mutex.TryLock() {
			err = s.writeLocked(message, true) // The writer keeps its error for streamMessages.
			s.mutex.Unlock()
		}
	}
}
