package simulation

import (
	"errors"
	"slices"
	"time"
)

const (
	networkLatency = 2 * time.Millisecond
	callTimeout    = 200 * time.Millisecond
	retryInterval  = 100 * time.Millisecond
)

var errTimeout = errors.New("timeout")

// send runs deliver in the receiver, unless the message is lost. A partition holds messages until it heals.
func (n *node) send(receiver *process, deliver func()) {
	if n.drawChance(n.faults.messageFaultProbability) {
		return
	}
	delay := n.drawLatency()
	for _, link := range [...][2]*node{{n, receiver.node}, {receiver.node, n}} {
		if slices.Contains(link[0].unreachableNodes, link[1]) {
			delay += max(link[0].partitionedUntil-n.now, 0)
		}
	}
	receiver.runAfter(delay, deliver)
}

// drawLatency returns the time that a message or a queued command takes. Some outlast every timeout.
func (s *simulation) drawLatency() time.Duration {
	if s.drawChance(s.faults.messageFaultProbability) {
		return s.drawDuration(maxFaultDuration)
	}
	return s.drawDuration(networkLatency)
}

// call runs handle in the receiver and waits for its reply. After errTimeout, handle may still run.
func call[T any](t *task, receiver *process, handle func(reply func(T, error))) (T, error) {
	return await(t, callTimeout, func(complete func(T, error)) {
		t.send(receiver, func() {
			handle(func(value T, err error) {
				receiver.send(t.process, func() { complete(value, err) })
			})
		})
	})
}

// callTask is call for a handler that blocks.
func callTask[T any](t *task, receiver *process, handle func(*task) (T, error)) (T, error) {
	return call(t, receiver, func(reply func(T, error)) {
		receiver.startTask(func(handler *task) { reply(handle(handler)) })
	})
}
