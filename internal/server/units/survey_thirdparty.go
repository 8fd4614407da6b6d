package units

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/scsi"
)

// thirdPartyDevice is a plain SPC-4 target. Only a registered nexus may read it, so
// until the takeover the restore registers probeKey, which displaces no other key.
type thirdPartyDevice struct {
	Config
	backupTerm base.Term
	unit       metadata.Unit
	session    *initiator.Session // nil if the unit cannot be read.
	isProbing  bool
}

func (d *thirdPartyDevice) inspect(ctx context.Context, unit *metadata.Unit) (found inspection, err error) {
	session, err := d.logIn(ctx, d.backupTerm+metadata.RestoreTermGap/2, *unit, fenceInitiatorName) // No leader has this term.
	if err != nil {
		return found, err
	}
	designator, _, err := readDesignator(ctx, session)
	if err == nil && !bytes.Equal(designator, unit.Designator) {
		err = errors.New("its address leads to another logical unit")
	}
	if err != nil {
		session.Close()
		return found, err
	}
	d.unit, d.session, d.isProbing = *unit, session, true
	keys, err := session.ReadKeys(ctx)
	if err != nil {
		return found, err
	}
	for _, key := range keys {
		if term, isLeader := key.LeaderTerm(); isLeader {
			found.term = max(found.term, term)
		} else if key != probeKey {
			found.highestKey = max(found.highestKey, key)
		}
	}
	return found, session.Register(ctx, probeKey)
}

func (d *thirdPartyDevice) readBlocks(ctx context.Context, blocks base.DeviceRange) ([]byte, error) {
	size := int(blocks.Length())
	return d.session.Query(ctx, scsi.NewRead(blocks.Start.LBA(), uint32(size/base.SectorSize)), size, size)
}

func (d *thirdPartyDevice) takeOver(ctx context.Context, _ base.History, term base.Term) (err error) {
	if d.session == nil {
		return nil
	}
	d.close(ctx)
	d.session, err = d.logIn(ctx, term, d.unit, fenceInitiatorName)
	if err != nil {
		return err
	}
	device := fenceDevice{d.session, base.LeaderKey(term)}
	err = device.Register(ctx)
	if err != nil {
		return err
	}
	keys, err := device.ReadKeys(ctx)
	for _, victim := range slices.Compact(slices.Sorted(slices.Values(keys))) {
		if victim != device.key {
			err = errors.Join(err, device.PreemptAndAbort(ctx, victim))
		}
	}
	return errors.Join(err, device.Reserve(ctx), device.Flush(ctx))
}

func (d *thirdPartyDevice) listRisks() []Risk { return nil }

func (d *thirdPartyDevice) close(ctx context.Context) {
	if d.session == nil {
		return
	}
	if d.isProbing {
		_ = d.session.Register(ctx, 0) // Otherwise the next leader removes the key.
	}
	d.session.Close()
	d.session, d.isProbing = nil, false
}
