package metadata

import (
	"slices"

	"github.com/fencefs/fencefs/internal/base"
)

// A native client is a witness of a unit (safety rule 13) from the grant of a write layout until the log has its
// flush receipts. It records them when it returns a layout, and the confirmation of its fence covers them too.

func (s *State) recordsWriters() bool { return s.GetClusterVersion() >= base.ClusterVersion7 }

// ListWitnessLayouts returns the layouts whose holders may have a later receipt of unit than the log.
func (s *State) ListWitnessLayouts(unit base.UnitID) (layouts []Layout) {
	isWitness := func(key base.Key) bool {
		if client, isLive := s.FindKeyHolder(key); isLive {
			return s.recordsWriters() && !client.Stock
		}
		fence, _ := s.fences.Get(key)
		return fence.AwaitsReceipts && slices.Contains(fence.PendingUnits, unit)
	}
	for file := range s.scanUnitFiles(unit) {
		for key, layout := range s.layouts.Scan(file.ID) {
			if len(layout.Write) > 0 && isWitness(key) {
				layouts = append(layouts, layout)
			}
		}
	}
	return layouts
}

// These return None only because Command requires a result.
var _ = []Command[None]{RecordReceipts{}}

// RecordReceipts raises the flush counters to the authentic receipts of a host. Unless
// EndedKey is 0, they cover all that was saved under that key, which is dead.
type RecordReceipts struct {
	Counters []UnitFlushCounter
	EndedKey base.Key
	// Stamps are the receipts of third-party units.
	Stamps []FlushStamp `since:"8"`
	// RestoredWitness, unless it is 0, is a client of whose receipts from before a restore the log lacks no other.
	RestoredWitness base.ClientID `since:"8"`
}

func (c RecordReceipts) apply(s *State) (None, error) {
	s.raiseFlushCounters(c.Counters...)
	s.recordFlushStamps(c.Stamps)
	s.endReceiptWait(c.EndedKey)
	s.endWitnessWait(c.RestoredWitness)
	return None{}, nil
}

func (s *State) endReceiptWait(key base.Key) {
	if fence, _ := s.fences.Get(key); fence.AwaitsReceipts {
		fence.AwaitsReceipts = false
		s.fences.Set(key, fence)
	}
}

// TrustReplica lets one process of Unit serve without the receipts of its writers. Its
// peer has shown, or an operator has asserted, that its disk is current.
type TrustReplica struct {
	Unit      base.UnitID
	ProcessID uint64
}

func (c TrustReplica) apply(s *State) (Unit, error) {
	return s.updateUnit(c.Unit, func(unit *Unit) error {
		unit.TrustedProcessID = c.ProcessID
		return nil
	})
}
