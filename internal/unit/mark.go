package unit

import (
	"fmt"

	"github.com/fencefs/fencefs/internal/unit/control"
)

// swapMark returns once request.Next is durable on every in-sync replica (safety rule 15). It has
// no position among the leader's other requests: the comparison refuses a swap that was overtaken.
func (u *unit) swapMark(request *control.SwapRequest) error {
	return u.changeAsPrimary(request.Stamp, func() error { return u.replaceMarkLocked(request) })
}

// swapLocalMark returns once request.Next, or a mark that has replaced it, is durable on this replica.
func (u *unit) swapLocalMark(request *control.SwapRequest) error {
	u.mutex.Lock()
	err := u.observeLeaderLocked(request.Stamp)
	if isHeld := request.Expected == request.Next && u.state.Shared.Mark.Index >= request.Next.Index; err == nil && !isHeld {
		err = u.replaceMarkLocked(request)
	}
	u.mutex.Unlock()
	if err != nil {
		return err
	}
	return u.saveChangedState()
}

func (u *unit) replaceMarkLocked(request *control.SwapRequest) error {
	switch mark := &u.state.Shared.Mark; {
	case *mark == request.Next:
		return nil
	case *mark != request.Expected || request.Next.Index <= mark.Index:
		return fmt.Errorf("%w: the mark is %v, so it cannot change from %v to %v", control.ErrOutOfOrder, *mark, request.Expected, request.Next)
	default:
		*mark = request.Next
		u.version++
		return nil
	}
}

// changeAsPrimary calls change under the mutex, if the leader of stamp has reconciled this primary, and commits the state.
func (u *unit) changeAsPrimary(stamp control.Stamp, change func() error) error {
	u.mutex.Lock()
	err := u.observeLeaderLocked(stamp)
	if err == nil && (!u.isServing || u.reconciledTerm != stamp.Term) { // The reconciliation has made the term durable.
		err = control.ErrNotReconciled
	}
	if err == nil {
		err = change()
	}
	u.mutex.Unlock()
	if err != nil {
		return err
	}
	return u.commitState()
}
