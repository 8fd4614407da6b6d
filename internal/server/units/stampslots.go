package units

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/scsi"
	"github.com/fencefs/fencefs/internal/server/metastore"
	"github.com/fencefs/fencefs/internal/server/reuselog"
)

// A host's flush receipt of a third-party unit is the counter of its latest stamp, with the signature of its metadata.StampSlot.

// blockMask selects the slot's block in a signature. The other bits bind it to the unit, the history and the unit's TrustCount.
const blockMask = 1<<20 - 1

// ErrNoStampSlots means that an upgrade has not ended.
var ErrNoStampSlots = errors.New("hosts stamp their flushes only from cluster version 8, once the archive has started")

func (c Config) signSlot(unit metadata.Unit, signingID base.HistoryID, block uint32) uint64 {
	message := base.FlushCounter(unit.Target.TrustCount)<<32 | base.FlushCounter(block+1)
	return c.deriveHistoryReceiptKey(unit, signingID).NewSigner().SignCounter(message).Signature&^blockMask | uint64(block)
}

// decodeStamp returns the stamp of which host has receipt, if that is evidence about unit.
func (c Config) decodeStamp(unit metadata.Unit, host string, receipt base.FlushReceipt) (stamp metadata.FlushStamp, isAuthentic bool) {
	stamp = metadata.FlushStamp{Unit: unit.ID, Block: uint32(receipt.Signature & blockMask), TrustCount: unit.Target.TrustCount, Counter: receipt.Counter, Host: host}
	isSigner := func(signingID base.HistoryID) bool {
		return c.signSlot(unit, signingID, stamp.Block) == receipt.Signature
	}
	return stamp, unit.ThirdParty && receipt.Counter > 0 && (isSigner(c.getSigningID()) || slices.ContainsFunc(unit.Witnesses.Histories, isSigner))
}

func getSlotOffset(unit metadata.Unit, block uint32) base.DeviceOffset {
	return reuselog.GetSlotRange(unit, uint64(block)).Start
}

// listReservedBlocks returns the blocks that the closed reuse log of unit still needs: its first ones, those around its end, and the label.
func listReservedBlocks(unit metadata.Unit) (blocks []uint32) {
	capacity, label := reuselog.GetRecordCapacity(unit.Size), GetLabelGroup(unit)
	for block := range uint32(reuselog.IdentitySlotCount) {
		blocks = append(blocks, block)
	}
	for sequence := unit.ZeroingCount + capacity - 2; sequence <= unit.ZeroingCount+capacity+2; sequence++ {
		blocks = append(blocks, uint32(sequence%capacity))
	}
	for offset := label.Start; offset < label.End; offset += base.BlockSize {
		blocks = append(blocks, uint32((uint64(offset)-unit.Size)/base.BlockSize))
	}
	return blocks
}

// HasStampSlots reports whether the upgrade of ErrNoStampSlots has ended.
func (m *Manager) HasStampSlots() bool {
	return m.leader.GetClusterVersion() >= base.ClusterVersion8 && m.leader.GetArchive().Phase == metadata.ArchiveActive
}

// AssignStampSlot follows each login of client to a third-party unit, of which it has receipt. It returns the offset of its
// slot, and that slot's signature and logged counter. A target can be reverted without a restart, so it checks receipt first.
func (m *Manager) AssignStampSlot(client metadata.Client, id base.UnitID, receipt base.FlushReceipt) (offset base.DeviceOffset, logged base.FlushReceipt, err error) {
	unit, _, err := m.getUnit(id)
	l, found := m.links.find(id)
	switch {
	case err != nil:
		return 0, logged, err
	case !unit.ThirdParty || !m.HasStampSlots():
		return 0, logged, ErrNoStampSlots
	case !found || unit.Target.HasRestarted:
		return 0, logged, metadata.ErrUnitUnavailable
	}
	if stamp, isAuthentic := m.config.decodeStamp(unit, client.Host, receipt); isAuthentic {
		err = l.checkStamp(unit, stamp)
	}
	if _, isAssigned := unit.Target.FindSlot(client.Key); err == nil && !isAssigned {
		blockCount := uint32(reuselog.GetRecordCapacity(unit.Size))
		unit, err = metastore.Propose(m.leader, metadata.AssignStampSlot{Unit: id, Key: client.Key, BlockCount: blockCount, ReservedBlocks: listReservedBlocks(unit)})
	}
	if err != nil {
		return 0, logged, err
	}
	slot, _ := unit.Target.FindSlot(client.Key)
	return getSlotOffset(unit, slot.Block), base.FlushReceipt{Counter: slot.Counter, Signature: m.config.signSlot(unit, m.config.getSigningID(), slot.Block)}, nil
}

// checkStamp treats a disk that lacks stamp as a restart of the target. An unreadable block is no sign of one.
func (l *link) checkStamp(unit metadata.Unit, stamp metadata.FlushStamp) error {
	ctx, session := l.leader.Context(), l.fenceSession.Load()
	if session == nil {
		return metadata.ErrUnitUnavailable
	}
	counter, err := session.ReadFlushStamp(ctx, getSlotOffset(unit, stamp.Block))
	switch {
	case scsi.IsRejection(err), err == nil && counter >= stamp.Counter:
		return nil
	case err != nil:
		return fmt.Errorf("%w: %s", metadata.ErrUnitUnavailable, err.Error())
	}
	if _, err = metastore.Propose(l.leader, metadata.RecordReceipts{Stamps: []metadata.FlushStamp{stamp}}); err == nil {
		_, err = metastore.Propose(l.leader, metadata.RecordTargetRestart{Unit: l.id})
	}
	if err != nil {
		return err
	}
	l.closeSessions()
	l.logFailure(ctx, "cannot end the sessions to the old disk", l.endHostSessions(ctx))
	return fmt.Errorf("%w: the disk of %s lacks a saved write of host %s", metadata.ErrUnitUnavailable, unit.Name, stamp.Host)
}

// recordFinalStamps precedes the confirmation of the fences of keys, whose holders then stop being witnesses. session has preempted them and flushed.
func (l *link) recordFinalStamps(ctx context.Context, session *initiator.Session, keys []base.Key) (err error) {
	unit, _, _ := l.getUnit(l.id)
	var command metadata.RecordReceipts
	for _, key := range keys {
		var fence metadata.Fence
		slot, found := unit.Target.FindSlot(key)
		if found {
			l.leader.View(func(state *metadata.State) { fence, _ = state.FindFence(key) })
		}
		if fence.LayoutCount == 0 { // Each return has logged its receipts.
			continue
		}
		counter, err := session.ReadFlushStamp(ctx, getSlotOffset(unit, slot.Block))
		if scsi.IsRejection(err) {
			_, err = metastore.Propose(l.leader, metadata.RecordUnstampedWrite{Unit: l.id})
		}
		if err != nil {
			return err
		}
		if counter > slot.Counter {
			command.Stamps = append(command.Stamps, metadata.FlushStamp{Unit: l.id, Block: slot.Block, TrustCount: unit.Target.TrustCount, Counter: counter, Host: fence.Host})
		}
	}
	if len(command.Stamps) > 0 {
		_, err = metastore.Propose(l.leader, command)
	}
	return err
}
