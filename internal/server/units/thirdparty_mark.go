package units

import (
	"context"
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/metadata"
)

// In a cluster that has only third-party units, they are the witnesses (safety rule 15). The mark is in the second sector of the
// block that follows the newest record of the reuse log. Each stamp advances it, and each record copies it to the next block.
//
// Only a leader can read it, after a login. That would be too late beside a unit of the cluster's own, which it swaps at once.

const markMagic = "fencefs-mark-1\n\x00"

type storedMark struct {
	Magic       [len(markMagic)]byte
	Incarnation uint64
	History     base.HistoryID
	base.Mark
	Checksum uint32 // The CRC-32 of the encoding in which it is 0.
}

func newStoredMark(unit metadata.Unit, history base.HistoryID, mark base.Mark) storedMark {
	stored := storedMark{Magic: [len(markMagic)]byte([]byte(markMagic)), Incarnation: unit.Incarnation, History: history, Mark: mark}
	encoded, _ := binary.Append(nil, binary.BigEndian, stored) // Its size is fixed.
	stored.Checksum = crc32.ChecksumIEEE(encoded)
	return stored
}

func (s storedMark) encodeInto(block []byte) []byte {
	_, _ = binary.Encode(block[base.SectorSize:], binary.BigEndian, s) // It fits.
	return block
}

// readStoredMark returns the mark that history has left on unit, or the zero Mark. The log may have records that unit does not count.
func readStoredMark(unit metadata.Unit, history base.HistoryID, readBlocks blockReader) (base.Mark, error) {
	reader := slotReader{readBlocks: readBlocks}
	// The slot after the newest record may be torn or unreadable. The next one then has the mark.
	for sequence, end := unit.ZeroingCount, unit.ZeroingCount; sequence <= end+1; sequence++ {
		block, err := reader.readSlot(getSlotRange(unit, sequence))
		if err != nil {
			return base.Mark{}, err
		}
		var stored storedMark
		_, _ = binary.Decode(block[base.SectorSize:], binary.BigEndian, &stored)
		if record, isValid := decodeUnitRecord(unit, block); isValid && record.Sequence >= sequence {
			sequence, end = record.Sequence, record.Sequence+1
		} else if stored == newStoredMark(unit, history, stored.Mark) {
			return stored.Mark, nil
		}
	}
	return base.Mark{}, nil
}

// usesThirdPartyMarks reports whether all third-party units take marks.
func (m *Manager) usesThirdPartyMarks() bool {
	return m.leader.GetCommittedMark().Hash != 0 &&
		!slices.ContainsFunc(m.listUnits(), func(unit metadata.Unit) bool { return !unit.ThirdParty })
}

// stampsMarks stays true once the unit has a mark, because a log from before the addition of another unit asks only this one.
// Each stamp's own confirmation gives its entries to every server, or to the other units, first.
func (l *link) stampsMarks() bool {
	return l.swaps.verifiedMark.Load().Index != 0 || l.usesThirdPartyMarks()
}

// checkStoredMark fails, and ends the term, if the log lacks the mark of the third-party unit behind session.
func (l *link) checkStoredMark(ctx context.Context, session *initiator.Session, unit metadata.Unit) error {
	device := thirdPartyDevice{session: session}
	mark, err := readStoredMark(unit, l.leader.GetHistory().ID, func(blocks base.DeviceRange) ([]byte, error) { return device.readBlocks(ctx, blocks) })
	if err == nil && mark.Index != 0 {
		err = l.verifyMark(ctx, mark)
	}
	if err == nil {
		l.swaps.hasComparedMark.Store(true)
	}
	return err
}

// awaitsFirstLogin reports whether a third-party unit in service may hold a mark that this leader has not compared.
func (m *Manager) awaitsFirstLogin(unit metadata.Unit) bool {
	return unit.ThirdParty && m.needsFirstSwap(pendingSwap{id: unit.ID}) && m.usesThirdPartyMarks()
}

// encodeLogEnd returns the block that follows a new record.
func (m *Manager) encodeLogEnd(unit metadata.Unit) []byte {
	block := make([]byte, recordSize)
	if l, found := m.links.find(unit.ID); found && unit.ThirdParty {
		m.addMark(block, unit, *l.swaps.verifiedMark.Load())
	}
	return block
}

func (m *Manager) addMark(block []byte, unit metadata.Unit, mark base.Mark) {
	if mark.Index != 0 {
		newStoredMark(unit, m.leader.GetHistory().ID, mark).encodeInto(block)
	}
}
