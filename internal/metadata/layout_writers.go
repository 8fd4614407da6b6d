package metadata

import (
	"slices"

	"github.com/fencefs/fencefs/internal/base"
)

// A native client is a witness of a unit (safety rule 13) from the grant of a write layout until the log has its
// flush receipts. It records them before it returns a layout, and the confirmation of its fence covers them too.

func (s *State) recordsWriters() bool { return s.GetClusterVersion() >= base.ClusterVersion7 }

// ListWitnessLayouts returns the layouts whose holders may have a later receipt of unit than the log, or on a third-party
// unit a later write than its stamp. It scans all layouts.
func (s *State) ListWitnessLayouts(unit base.UnitID) (layouts []Layout) {
	var keys []base.Key
	for _, client := range s.ListKeyHolders() {
		if s.recordsWriters() && !client.Stock {
			keys = append(keys, client.Key)
		}
	}
	for key, fence := range s.fences.All() {
		if (fence.AwaitsReceipts || s.isThirdParty(unit)) && slices.Contains(fence.PendingUnits, unit) {
			keys = append(keys, key)
		}
	}
	for _, key := range keys {
		for _, layout := range s.ListKeyLayouts(key) {
			if file, _ := s.findFileOrDeleted(layout.File); len(layout.Write) > 0 && slices.Contains(s.ListFileUnits(file), unit) {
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
}

func (c RecordReceipts) apply(s *State) (None, error) {
	s.raiseFlushCounters(c.Counters...)
	s.endReceiptWait(c.EndedKey)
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
