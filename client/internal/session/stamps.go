package session

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/nfs/companion"
	"github.com/fencefs/fencefs/internal/scsi"
	"github.com/fencefs/fencefs/internal/wait"
)

const (
	// stampSlotPollInterval applies until the end of an upgrade.
	stampSlotPollInterval = 5 * time.Second
	// unreadableStampGap exceeds the stamps that a slot can have had beyond its logged counter.
	unreadableStampGap = 1 << 32
)

// startStamping makes the flushes of session, which leads to a third-party unit, issue receipts (safety rule 13).
func (x *nexus) startStamping(session *initiator.Session) error {
	offset, last, err := x.fetchStampSlot(x.id)
	switch {
	case errors.Is(err, companion.ERR_UNSUPPORTED):
		go closeOnceStampsBegin(x.epoch.Lifetime, session, x.id, x.fetchStampSlot)
		return nil
	case errors.Is(err, companion.ERR_NO_SPACE):
		return fmt.Errorf("%w: it has no free block for the stamps of this client", errUnusableUnit)
	case err != nil:
		return fmt.Errorf("get a block for the stamps: %w", err)
	}
	stored, err := session.ReadFlushStamp(x.epoch.Lifetime, offset)
	if last.Counter = max(last.Counter, stored, x.unit.receipts.GetReceipt().Counter); scsi.IsRejection(err) {
		last.Counter += unreadableStampGap
	} else if err != nil {
		return fmt.Errorf("read the stamp at offset %d: %w", offset, err)
	}
	session.StampFlushes(offset, last, x.unit.receipts.RaiseReceipt)
	return nil
}

func (x *nexus) fetchStampSlot(unit base.UnitID) (base.DeviceOffset, base.FlushReceipt, error) {
	e := x.epoch
	return e.Server.Companion.GetStampSlot(e.Lifetime, e.Server.ClientID, e.Key, unit, x.unit.receipts.GetReceipt())
}

// unstampedSession is the part of initiator.Session that closeOnceStampsBegin uses.
type unstampedSession interface {
	Done() <-chan struct{}
	Close()
}

// closeOnceStampsBegin ends session, which leads to unit and has no stamps, when its successor can have them.
// The leader takes a key with a slot for one that stamps, even if the reply is lost, so the request for the slot follows the close.
func closeOnceStampsBegin(ctx context.Context, session unstampedSession, unit base.UnitID, fetchSlot func(base.UnitID) (base.DeviceOffset, base.FlushReceipt, error)) {
	for isAvailable := false; !isAvailable; {
		select {
		case <-session.Done():
			return
		case <-time.After(stampSlotPollInterval):
		}
		_, _, err := fetchSlot(companion.NoStampUnit)
		isAvailable = err == nil
	}
	session.Close()
	for isRunning := true; isRunning; isRunning = wait.Sleep(ctx, stampSlotPollInterval) { // An idle client would not log in again.
		if _, _, err := fetchSlot(unit); err == nil || errors.Is(err, companion.ERR_NO_SPACE) {
			return
		}
	}
}
