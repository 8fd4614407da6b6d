package mirror

import (
	"bytes"
	"sync"

	"github.com/fencefs/fencefs/internal/unit/mirror/stream"
)

// stateQueue has the primary's states that are not durable yet. They are stored beside the stream, so that no flush waits for the syncs of
// the state file. Only a confirm barrier proves that a state is durable, and the primary answers nothing that depends on it before one.
type stateQueue struct {
	mutex sync.Mutex
	// states[0] is being stored, or has failed. Each state is complete, so a later one replaces states[1].
	states []queuedState
}

type queuedState struct {
	encoded []byte
	// confirmIDs are the confirm barriers that wait for it.
	confirmIDs []uint64
}

// addState reports whether the queue was empty.
func (q *stateQueue) addState(encoded []byte) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.states) < 2 {
		q.states = append(q.states, queuedState{})
	}
	q.states[len(q.states)-1].encoded = encoded
	return len(q.states) == 1
}

// deferConfirm reports whether the barrier has to wait for a state.
func (q *stateQueue) deferConfirm(id uint64) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.states) == 0 {
		return false
	}
	last := &q.states[len(q.states)-1]
	last.confirmIDs = append(last.confirmIDs, id)
	return true
}

// removeFirst returns the barriers of the state that has become durable, and the next state, if any.
func (q *stateQueue) removeFirst() (confirmIDs []uint64, next []byte, hasNext bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	confirmIDs, q.states = q.states[0].confirmIDs, q.states[1:]
	if len(q.states) == 0 {
		return confirmIDs, nil, false
	}
	return confirmIDs, q.states[0].encoded, true
}

func (a *applier) startAdoption(payload []byte) {
	encoded := bytes.Clone(payload)
	if !a.states.addState(encoded) {
		return
	}
	a.background.Go(func() error {
		for hasNext := true; hasNext; {
			err := a.volume.options.Owner.AdoptState(encoded)
			if err == nil {
				err = a.volume.recordCommonCounter()
			}
			if err != nil {
				_ = a.outbox.Socket.Close()
				return err
			}
			var confirmIDs []uint64
			confirmIDs, encoded, hasNext = a.states.removeFirst()
			for _, id := range confirmIDs {
				a.sendReply(stream.Message{ID: id})
			}
			if hasNext {
				a.sendReply(stream.Message{})
			}
		}
		return nil
	})
}
