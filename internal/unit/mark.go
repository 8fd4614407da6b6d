package unit

import (
	"fmt"

	"github.com/fencefs/fencefs/internal/unit/control"
)

// swapMark returns once request.Next is durable on every in-sync replica (safety rule 15). It has
// no position among the leader's other requests: the comparison refuses a swap that was overtaken.
func (u *unit) swapMark(request *control.SwapRequest) error {
	u.mutex.Lock()
	err := u.swapMarkLocked(request)
	u.mutex.Unlock()
	if err != nil {
		return err
	}
	return u.commitState()
}

func (u *unit) swapMarkLocked(request *control.SwapRequest) error {
	err := u.observeLeaderLocked(request.Stamp)
	switch mark := &u.state.Shared.Mark; {
	case err != nil:
		return err
	case !u.isServing || u.reconciledTerm != request.Stamp.Term: // The reconciliation has made the term durable.
		return control.ErrNotReconciled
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
