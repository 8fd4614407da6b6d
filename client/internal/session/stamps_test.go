package session

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/nfs/companion"
)

type closeSignal chan struct{}

func (c closeSignal) Done() <-chan struct{} { return c }
func (c closeSignal) Close()                { close(c) }

func TestStampSlotIsRequestedOnlyAfterTheUnstampedSessionHasEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const unit = 3
		session, results := make(closeSignal), []error{companion.ERR_UNSUPPORTED, nil, errors.New("the reply is lost"), nil}
		var requestedIDs []base.UnitID
		closeOnceStampsBegin(t.Context(), session, unit, func(id base.UnitID) (base.DeviceOffset, base.FlushReceipt, error) {
			select {
			case <-session:
			default:
				if id == unit {
					t.Error("the slot is requested while the session without stamps can save writes")
				}
			}
			requestedIDs = append(requestedIDs, id)
			return 0, base.FlushReceipt{}, results[len(requestedIDs)-1]
		})
		if expected := []base.UnitID{companion.NoStampUnit, companion.NoStampUnit, unit, unit}; !slices.Equal(requestedIDs, expected) {
			t.Errorf("the requests name units %v, expected %v", requestedIDs, expected)
		}
	})
}
