package metadata

import (
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/mutation"
)

// A fence has two logged steps with the preempts between them (safety rule 4).
// BeginFence kills the key: nothing is granted or committed under it again, and
// its layouts become revoked, which keeps their ranges blocked. ConfirmFence
// records that one unit has preempted the key. A revoked layout is released
// once every unit of its file has confirmed, because the holder knows no
// address of that file on any other unit. So a silent unit blocks only its own
// files, and a new leader finds everything that remains to do in Fence.PendingUnits.

// Fence is a dead key that some units have not yet confirmed as preempted.
type Fence struct {
	Key          base.Key
	Client       base.ClientID
	Host         string
	Cause        string
	StartTime    Timestamp
	LayoutCount  int // When the fence began.
	PendingUnits []base.UnitID
	// AwaitsReceipts is set until RecordReceipts names Key, or a restore invalidates the receipts.
	AwaitsReceipts bool `since:"7"`
}

// FindFence returns the pending fence of key.
func (s *State) FindFence(key base.Key) (Fence, bool) { return s.fences.Get(key) }

// ListFences returns the pending fences, ordered by key.
func (s *State) ListFences() []Fence { return s.fences.Values() }

// FindKeyHolder returns the client whose live key is key.
func (s *State) FindKeyHolder(key base.Key) (Client, bool) {
	id, _ := s.clientsByKey.Get(key)
	return s.clients.Get(id)
}

// ListKeyHolders returns the clients that have a live key, ordered by key.
func (s *State) ListKeyHolders() []Client { return slices.Collect(s.ScanKeyHolders()) }

// ScanKeyHolders iterates over ListKeyHolders.
func (s *State) ScanKeyHolders() iter.Seq[Client] {
	return func(yield func(Client) bool) {
		for _, id := range s.clientsByKey.All() {
			if client, _ := s.clients.Get(id); !yield(client) {
				return
			}
		}
	}
}

// ListLiveKeys returns the sorted keys of ListKeyHolders.
func (s *State) ListLiveKeys() []base.Key { return s.clientsByKey.Keys() }

// HighestKey returns the last host key issued. A key up to it that is not live is dead permanently.
func (s *State) HighestKey() base.Key { return s.last.Key }

// BeginFence kills Key, if it is live. The client keeps its sessions, opens and
// attachments. A native client continues after RenewKey; a stock client
// that had layouts continues with mediated I/O only.
type BeginFence struct {
	Key   base.Key
	Cause string
}

func (c BeginFence) apply(s *State) (None, error) {
	if client, found := s.FindKeyHolder(c.Key); found {
		s.fenceClient(client.ID, c.Cause)
	}
	return None{}, nil
}

// causeClientExit is the cause of the fence that retires the key of a client that left cleanly.
const causeClientExit = "client exited"

func (s *State) fenceClient(id base.ClientID, cause string) {
	client, _ := s.clients.Get(id)
	if client.Key == 0 {
		return
	}
	layouts := s.ListKeyLayouts(client.Key)
	fence := Fence{client.Key, id, client.Host, cause, s.now, len(layouts), s.units.Keys(), s.recordsWriters() && !client.Stock}
	s.clientsByKey.Delete(client.Key)
	client.Key = 0
	s.clients.Set(id, client)
	if client.Stock && len(layouts) > 0 && cause != causeClientExit {
		s.markIncarnationFenced(client)
	}
	for _, layout := range layouts {
		s.addClaim(client, layout)
		s.deleteClaimIfClosed(id, layout.File)
		s.markAttachmentFenced(layout)
		s.deleteStateID(id, layout.StateID)
		layout.Revoked = true
		s.layouts.Set(layout.File, layout.Key, layout)
	}
	if s.writesThrough() && len(layouts) > 0 {
		s.evictOldestClaims(client.Host)
	}
	s.unitChanges.AffectsAll = true
	s.advanceFence(fence)
}

// ConfirmFence records that Unit, read back after a preempt, has none of Keys,
// or that it is out of service and they have no layout, so that its takeover removes them.
type ConfirmFence struct {
	Unit base.UnitID
	Keys []base.Key
	// FlushCounter covers the receipts of Keys, whose holders stop being witnesses of Unit.
	FlushCounter base.FlushCounter `since:"7"`
}

func (c ConfirmFence) apply(s *State) (None, error) {
	return ConfirmFences{[]ConfirmFence{c}}.apply(s)
}

// ConfirmFences has the effect of its Confirmations, and scans the layouts of each key only once.
type ConfirmFences struct {
	Confirmations []ConfirmFence
}

func (c ConfirmFences) apply(s *State) (None, error) {
	var keys []base.Key
	confirmedUnits := map[base.Key][]base.UnitID{}
	for _, confirmation := range c.Confirmations {
		s.raiseFlushCounters(UnitFlushCounter{confirmation.Unit, confirmation.FlushCounter})
		s.unitChanges.IDs = append(s.unitChanges.IDs, confirmation.Unit) // It may have further keys to preempt.
		for _, key := range confirmation.Keys {
			if confirmedUnits[key] == nil {
				keys = append(keys, key)
			}
			confirmedUnits[key] = append(confirmedUnits[key], confirmation.Unit)
		}
	}
	for _, key := range keys {
		fence, _ := s.fences.Get(key)
		isConfirmed := func(unit base.UnitID) bool { return slices.Contains(confirmedUnits[key], unit) }
		if slices.ContainsFunc(fence.PendingUnits, isConfirmed) {
			fence.PendingUnits = slices.DeleteFunc(slices.Clone(fence.PendingUnits), isConfirmed)
			s.advanceFence(fence)
		}
	}
	return None{}, nil
}

// advanceFence releases the layouts that no pending unit can affect, and stores or completes fence.
func (s *State) advanceFence(fence Fence) {
	isPending := func(unit base.UnitID) bool { return slices.Contains(fence.PendingUnits, unit) }
	for _, layout := range s.ListKeyLayouts(fence.Key) {
		file, _ := s.findFileOrDeleted(layout.File)
		if !slices.ContainsFunc(s.ListFileUnits(file), isPending) || mutation.IsDisabled(mutation.FenceBeforeReissue) {
			s.deleteLayout(layout)
		}
	}
	if len(fence.PendingUnits) > 0 {
		s.fences.Set(fence.Key, fence)
		return
	}
	s.fences.Delete(fence.Key)
	if fence.Cause != causeClientExit {
		s.logEvent(Event{
			Kind: EventFence, Subject: fence.Host, Cause: fence.Cause, Duration: time.Duration(max(s.now-fence.StartTime, 0)),
			Detail: fmt.Sprintf("key %s, %d layouts", fence.Key, fence.LayoutCount),
		})
	}
}

// RenewKey returns a live key other than OldKey, if MayRenewKey allows it. It fences
// OldKey if that is still live, which settles all I/O sent under it (safety
// rule 6). It is idempotent.
type RenewKey struct {
	Client base.ClientID
	OldKey base.Key
}

func (c RenewKey) apply(s *State) (base.Key, error) {
	client, err := s.GetClient(c.Client)
	switch {
	case err != nil:
		return 0, err
	case !s.MayRenewKey(client):
		return 0, fmt.Errorf("%w: client %d cannot renew its key", ErrPermission, c.Client)
	case client.Key != 0 && client.Key != c.OldKey:
		return client.Key, nil
	}
	s.fenceClient(c.Client, "key retired by its client")
	return s.issueKey(c.Client), nil
}

func (s *State) issueKey(id base.ClientID) base.Key {
	client, _ := s.clients.Get(id)
	s.last.Key++
	client.Key = s.last.Key
	s.clients.Set(id, client)
	s.clientsByKey.Set(client.Key, id)
	return client.Key
}
