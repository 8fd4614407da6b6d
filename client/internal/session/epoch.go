package session

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/fencefs/fencefs/client/internal/retry"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/mutation"
	"github.com/fencefs/fencefs/internal/nfs/companion"
	"github.com/fencefs/fencefs/internal/nfs/nfsclient"
	"github.com/fencefs/fencefs/internal/scsi"
)

// maxConcurrentPrefetches bounds the replies that one client's images have on their way, which delay its other calls.
const maxConcurrentPrefetches = 4

// Epoch is the lifetime of one reservation key. Layouts and iSCSI sessions
// belong to an epoch and end with it. A fence, an expired lease and a
// voluntary key retirement all revoke the epoch, so they share one recovery:
// the client starts a new epoch, and each file that notices replays its
// unsynced writes under it.
type Epoch struct {
	// Constant.
	Server  *nfsclient.Session
	Key     base.Key
	IsFirst bool // No key of this process has been fenced or retired before it.
	// Lifetime ends at the revocation, or with the client.
	Lifetime context.Context
	// PrefetchSlots has an element for each prefetch in flight.
	PrefetchSlots chan struct{}
	manager       *Manager
	cancel        context.CancelCauseFunc

	isRevoked atomic.Bool

	mutex   sync.Mutex
	nexuses map[base.UnitID]*nexus
}

// IsRevoked reports whether Revoke has been called.
func (e *Epoch) IsRevoked() bool { return e.isRevoked.Load() }

// Revoke stops all use of the key. It does not block.
func (e *Epoch) Revoke(cause error) {
	if mutation.IsDisabled(mutation.RetirePreemptedKey) && e.Lifetime.Err() == nil {
		return
	}
	e.isRevoked.Store(true)
	e.cancel(fmt.Errorf("%w: key %v revoked: %w", retry.ErrTransient, e.Key, cause))
}

// CheckRevocation revokes e if err, from a server or a unit, shows that its key is dead.
func (e *Epoch) CheckRevocation(err error) {
	if retry.IsRevocation(err) || scsi.HasStatus(err, scsi.StatusReservationConflict) {
		e.Revoke(err)
	}
}

// GetLayout performs one LAYOUTGET. Its extents start at plan.Range.Start, and are for the key of e.
func (e *Epoch) GetLayout(id base.FileID, stateID nfsclient.StateID, plan nfsclient.LayoutRequest) (nfsclient.Layout, error) {
	granted, err := e.Server.GetLayout(e.manager.lifetime, id, stateID, plan)
	_, hasStart := extentio.Map(granted.Extents).Find(plan.Range.Start)
	switch {
	case err != nil:
	case !hasStart:
		err = fmt.Errorf("LAYOUTGET returned no extent at offset %d", plan.Range.Start)
	case granted.Key != e.Key:
		err = fmt.Errorf("layout is for key %v: %w", granted.Key, companion.ERR_KEY_REVOKED)
	default:
		e.logInAtNewUnits(granted.Extents)
	}
	return granted, err
}
