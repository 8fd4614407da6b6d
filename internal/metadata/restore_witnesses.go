package metadata

import (
	"maps"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
)

// A restore cannot tell whether a rebooted replica is on an old disk, because that may hold the only archive. The clients of
// the replaced history can (safety rule 13). An archive can lack the last grants, so every client with a key is awaited.

// RestoredWitnesses says which witnesses of a unit's disk a restore has inherited. It is zero if the operator has accepted the loss of saved writes.
type RestoredWitnesses struct {
	// Histories are those whose flush receipts the disk must contain, by base.History.GetSigningID.
	Histories []base.HistoryID
	// AreAwaited is set until the unit's first activation.
	AreAwaited bool
	// HasUnknownHost reports that a unit has admitted a key which the restored metadata lacks. Only an operator can end the wait for it.
	HasUnknownHost bool
	// UnreadIndex, unless it is 0, follows the archives that the restore has read. The disk that replaces an exposed one can have a longer archive.
	UnreadIndex uint64
}

// UnknownHostName stands for the holder of such a key.
const UnknownHostName = "(unknown)"

// IsUnread reports whether an archive that ends at lastIndex precedes the history of archive, and has commands that its restore lacked.
func (w RestoredWitnesses) IsUnread(lastIndex uint64, archive Archive) bool {
	return w.UnreadIndex != 0 && w.UnreadIndex <= lastIndex && lastIndex < archive.FirstIndex
}

// maxWitnessHistoryCount bounds RestoredWitnesses.Histories. The first login in a history replaces a host's earlier receipt.
const maxWitnessHistoryCount = 8

// anyOwner stands for a client that has ended before the restore. Only the next one of its host can have its receipts.
const anyOwner ownerDigest = 0

// inheritWitnesses returns found, the witnesses that a restore has found, with those of w that still count.
func (w RestoredWitnesses) inheritWitnesses(found RestoredWitnesses) RestoredWitnesses {
	if len(found.Histories) == 0 {
		return RestoredWitnesses{}
	}
	earlier := slices.DeleteFunc(slices.Clone(w.Histories), func(id base.HistoryID) bool { return slices.Contains(found.Histories, id) })
	all := append(earlier, found.Histories...)
	found.Histories, found.HasUnknownHost = all[max(0, len(all)-maxWitnessHistoryCount):], found.HasUnknownHost || w.AreAwaited && w.HasUnknownHost
	return found
}

// AwaitClientsOf precedes the preparation of a restore of s. latest is the newest state that the restore has read, and can be s itself.
// The owners of an earlier restore stay while a unit awaits them. The clients of toolHost are commands, which report a write as saved only by their exit.
func (s *State) AwaitClientsOf(latest *State, toolHost string) {
	defer s.undo.Commit()
	if s.GetClusterVersion() < base.ClusterVersion8 {
		return
	}
	owners := latest.groupWitnessOwners()
	delete(owners, toolHost)
	for _, name := range slices.Concat(s.hosts.Keys(), slices.Sorted(maps.Keys(owners))) {
		host, _ := s.hosts.Get(name)
		host.Name, host.AwaitedOwners = name, slices.Compact(slices.Sorted(slices.Values(owners[name])))
		s.hosts.Set(name, host)
	}
}

// groupWitnessOwners returns, by host, the owners whose receipts may be later than the flush counters of s.
func (s *State) groupWitnessOwners() map[string][]ownerDigest {
	owners := map[string][]ownerDigest{}
	for _, client := range s.ListKeyHolders() {
		if !client.Stock {
			owners[client.Host] = append(owners[client.Host], newOwnerDigest(client.Host, client.Owner))
		}
	}
	for _, fence := range s.fences.All() {
		if !fence.AwaitsReceipts || fence.LayoutCount == 0 {
			continue
		}
		owner := anyOwner
		if client, found := s.clients.Get(fence.Client); found {
			owner = newOwnerDigest(client.Host, client.Owner)
		}
		owners[fence.Host] = append(owners[fence.Host], owner)
	}
	if slices.ContainsFunc(s.units.Values(), func(unit Unit) bool { return unit.Witnesses.AreAwaited }) {
		for name, host := range s.hosts.All() {
			owners[name] = append(owners[name], host.AwaitedOwners...)
		}
	}
	return owners
}

// ListRestoredWitnesses returns the hosts with a client of a replaced history whose receipts unit lacks.
func (s *State) ListRestoredWitnesses(unit Unit) (names []string) {
	if !unit.Witnesses.AreAwaited {
		return nil
	}
	if unit.Witnesses.HasUnknownHost {
		names = append(names, UnknownHostName)
	}
	for name, host := range s.hosts.All() {
		if len(host.AwaitedOwners) > 0 {
			names = append(names, name)
		}
	}
	return names
}

// IsRestoredWitness reports whether client has the owner of a client of a replaced history, and has yet to report.
func (s *State) IsRestoredWitness(client Client) bool {
	host, _ := s.hosts.Get(client.Host)
	return slices.ContainsFunc(host.AwaitedOwners, client.succeedsOwner)
}

func (c Client) succeedsOwner(owner ownerDigest) bool {
	return owner == anyOwner || owner == newOwnerDigest(c.Host, c.Owner)
}

// endWitnessWait records that the log has the receipts that client has from replaced histories.
func (s *State) endWitnessWait(id base.ClientID) {
	if client, found := s.clients.Get(id); found && s.IsRestoredWitness(client) {
		host, _ := s.hosts.Get(client.Host)
		if host.AwaitedOwners = slices.DeleteFunc(slices.Clone(host.AwaitedOwners), client.succeedsOwner); len(host.AwaitedOwners) == 0 {
			host.AwaitedOwners = nil
		}
		s.hosts.Set(host.Name, host)
	}
}

// RefutesRestore reports whether a host's receipt of unit id shows that a restore has missed that unit, which may have a longer archive.
func (s *State) RefutesRestore(id base.UnitID, receipt base.FlushReceipt) bool {
	return s.last.Archive.ClaimsAllUnits && id > s.last.Unit && receipt.Counter != 0
}
