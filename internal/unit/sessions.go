package unit

import (
	"fmt"
	"time"

	"github.com/fencefs/fencefs/internal/iscsi"
	"github.com/fencefs/fencefs/internal/unit/control"
	"github.com/fencefs/fencefs/internal/unit/mirror"
)

// sessionDrainTimeout keeps requests from accumulating behind a command that waits for a hung disk.
const sessionDrainTimeout = time.Second

// closeSessions implements control.Client.CloseSessions.
func (u *unit) closeSessions(request *control.CloseSessionsRequest) error {
	err := u.checkServesLeader(request.Stamp)
	if err != nil {
		return err
	}
	for _, n := range u.listNexuses() {
		if n.id.ISID != iscsi.NewISID(request.Key) {
			continue
		}
		n.session.Close()
		select {
		case <-n.closed:
		case <-time.After(sessionDrainTimeout):
			return fmt.Errorf("a command of key %v still runs after %v", request.Key, sessionDrainTimeout)
		}
	}
	// A deposed primary cannot vouch for the sessions of its successor.
	err = mirror.WaitFor(u.volume.Confirm)
	if err != nil {
		return err
	}
	return u.checkServesLeader(request.Stamp)
}

func (u *unit) checkServesLeader(stamp control.Stamp) error {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if !u.isServing {
		return control.ErrNotReconciled
	}
	return u.observeLeaderLocked(stamp)
}
