package survey

import (
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
)

// FindWitnesses returns who can show that the copy of unit is old (safety rule 13).
// It returns nobody if the operator has accepted that the copy lacks saved writes, as isOld says too.
func (s *Survey) FindWitnesses(unit *Unit, isOld bool) metadata.RestoredWitnesses {
	lacksStamps := unit.ThirdParty && (!s.Base.IsArchiveActive() || s.Base.GetClusterVersion() < base.ClusterVersion8)
	if lacksStamps || isOld || unit.Found.MayBeOld || len(unit.ListRisks()) > 0 {
		return metadata.RestoredWitnesses{}
	}
	served := unit.Found.History
	if unit.ThirdParty { // It stores none.
		served = s.Latest.GetHistory()
	}
	histories := slices.Compact([]base.HistoryID{s.Base.GetHistory().GetSigningID(), served.GetSigningID()})
	return metadata.RestoredWitnesses{Histories: histories, AreAwaited: true, HasUnknownHost: s.HighestKey > s.Latest.HighestKey()}
}
