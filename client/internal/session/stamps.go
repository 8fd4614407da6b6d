package session

import (
	"errors"
	"fmt"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/nfs/companion"
	"github.com/fencefs/fencefs/internal/scsi"
)

const (
	// stampSlotPollInterval applies until the end of an upgrade.
	stampSlotPollInterval = 5 * time.Second
	// unreadableStampGap exceeds the stamps that a slot can have had beyond its logged counter.
	unreadableStampGap = 1 << 32
)

// startStamping makes the flushes of session, which leads to a third-party unit, issue receipts (safety rule 13).
func (x *nexus) startStamping(session *initiator.Session) error {
	offset, last, err := x.fetchStampSlot()
	switch {
	case errors.Is(err, companion.ERR_UNSUPPORTED):
		go x.closeOnceStampsBegin(session)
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

func (x *nexus) fetchStampSlot() (base.DeviceOffset, base.FlushReceipt, error) {
	e := x.epoch
	return e.Server.Companion.GetStampSlot(e.Lifetime, e.Server.ClientID, e.Key, x.id, x.unit.receipts.GetReceipt())
}

// closeOnceStampsBegin ends session, which has no stamps, when its successor can have them.
func (x *nexus) closeOnceStampsBegin(session *initiator.Session) {
	for {
		select {
		case <-session.Done():
			return
		case <-time.After(stampSlotPollInterval):
		}
		if _, _, err := x.fetchStampSlot(); err == nil || errors.Is(err, companion.ERR_NO_SPACE) {
			session.Close()
		}
	}
}
