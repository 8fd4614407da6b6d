package metadata

import (
	"errors"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
)

func TestFenceBlocksOnlyFilesOnUnconfirmedUnits(t *testing.T) {
	f := newFixture(t, 2)
	victim, waiter := f.connectNative("host0"), f.connectNative("host1")
	onUnit1, onUnit2 := f.createSharedFile("a"), f.createSharedFile("b")
	mustApply(f, newWriteLayout(newRequester(victim), onUnit1, 0, 1))
	mustApply(f, newWriteLayout(newRequester(victim), onUnit2, 0, 1))

	mustApply(f, BeginFence{victim.Key, "recall timeout"})
	requireError(f, newCommit(victim, onUnit1, 0, 1), ErrFenced)
	requireError(f, newMediatedWrite(newRequester(victim), onUnit1, 5, 6), ErrFenced)
	f.returnLayout(victim, onUnit1)
	requireEqual(f, "revoked", requireConflict(f, newWriteLayout(newRequester(waiter), onUnit1, 0, 1), victim).Layout.Revoked, true)

	mustApply(f, ConfirmFence{Unit: 1, Keys: []base.Key{victim.Key}})
	mustApply(f, newWriteLayout(newRequester(waiter), onUnit1, 0, 1))
	requireConflict(f, newMediatedWrite(newRequester(waiter), onUnit2, 0, 1), victim)
	_, _, err := f.MapRead(onUnit2, newBlockRange(0, 1))
	requireEqual(f, "read conflicts", errors.As(err, new(*ConflictError)), true)
	mustApply(f, Remove{Directory: RootID, Name: "b"})
	requireConflict(f, ReclaimFile{onUnit2}, victim)

	mustApply(f, SuspendUnit{2, "silent"})
	mustApply(f, ActivateUnit{Unit: 2, FencedKeys: []base.Key{victim.Key}})
	requireEqual(f, "reclaim is done", mustApply(f, ReclaimFile{onUnit2}), true)
	requireEqual(f, "pending fences", len(f.ListFences()), 0)
	requireEqual(f, "logged cause", f.ListEvents(f.last.Event - 1)[0].Cause, "recall timeout")
}

func TestNewLeaderUsesUnitOnlyAfterTakeover(t *testing.T) {
	f := newFixture(t, 1)
	request := newWriteLayout(newRequester(f.connectNative("host0")), f.createSharedFile("file"), 0, 1)
	mustApply(f, BeginTerm{Term: 2, Leader: "server1"})
	requireError(f, request, ErrUnitUnavailable)
	mustApply(f, QuarantineUnit{1, "old disk"})
	requireError(f, request, ErrQuarantined)
	requireError(f, ActivateUnit{Unit: 1}, ErrQuarantined)
	mustApply(f, LiftQuarantine{Unit: 1})
	mustApply(f, ActivateUnit{Unit: 1})
	mustApply(f, request)
}

func TestFencedClientResumesOnlyUntouchedRanges(t *testing.T) {
	interferences := map[string]func(*fixture, Requester, base.FileID){
		"write layout":   func(f *fixture, other Requester, file base.FileID) { mustApply(f, newWriteLayout(other, file, 6, 7)) },
		"mediated write": func(f *fixture, other Requester, file base.FileID) { mustApply(f, newMediatedWrite(other, file, 6, 7)) },
		"truncate": func(f *fixture, other Requester, file base.FileID) {
			mustApply(f, SetAttributes{Requester: other, File: file, Attributes: Attributes{Size: new(uint64(6 * base.BlockSize))}})
		},
	}
	for name, interfere := range interferences {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1)
			file := f.createSharedFile("file")
			mustApply(f, newWriteLayout(newRequester(f.connectNative("host0")), file, 0, 8))
			restarted := Requester{Client: f.connectNative("host0").ID, Resume: true}
			f.confirmFences()

			interfere(f, newRequester(f.connectNative("host1")), file)
			requireError(f, newWriteLayout(restarted, file, 4, 8), ErrOwnershipLost)
			requireError(f, newMediatedWrite(restarted, file, 6, 7), ErrOwnershipLost)
			mustApply(f, newWriteLayout(restarted, file, 0, 6))
		})
	}
}

func TestRenewKeyIsIdempotentAndNeverReusesKey(t *testing.T) {
	f := newFixture(t, 1)
	client := f.connectNative("host0")
	for range 2 {
		requireEqual(f, "new key", mustApply(f, RenewKey{client.ID, client.Key}), client.Key+1)
	}
	_, isPending := f.FindFence(client.Key)
	requireEqual(f, "old key is being fenced", isPending, true)
}

func TestFencedStockIncarnationCannotResendToMovedFile(t *testing.T) {
	f := newFixture(t, 1)
	fenced, moved, kept := f.connectStock(1), f.createSharedFile("moved"), f.createSharedFile("kept")
	mustApply(f, newStockOpen(fenced, moved, false))
	mustApply(f, newStockOpen(fenced, kept, false))
	mustApply(f, newWriteLayout(newRequester(fenced), moved, 0, 1))
	mustApply(f, newWriteLayout(newRequester(fenced), kept, 0, 1))
	mustApply(f, ExpireClient{fenced.ID, "lease expired"})
	f.confirmFences()
	mustApply(f, newMediatedWrite(newRequester(f.connectNative("host0")), moved, 0, 1))

	sameBoot := newRequester(f.connectStock(1))
	requireError(f, newWriteLayout(sameBoot, kept, 0, 1), ErrLayoutUnavailable)
	requireError(f, newMediatedWrite(sameBoot, moved, 0, 1), ErrOwnershipLost)
	mustApply(f, newMediatedWrite(sameBoot, kept, 0, 1))
	mustApply(f, newWriteLayout(newRequester(f.connectStock(2)), moved, 0, 1))
}

func TestRemovedHostIsFencedAndRefused(t *testing.T) {
	f := newFixture(t, 1)
	client := f.connectNative("host0")
	mustApply(f, RemoveHost{"host0"})
	requireEqual(f, "fenced key", f.ListFences()[0].Key, client.Key)
	requireError(f, ExchangeID{ClientIdentity: client.ClientIdentity}, ErrHostRemoved)
	requireEqual(f, "secret generation", mustApply(f, PutHost{Name: "host0"}).SecretGeneration, 1)
	readmitted := f.connectNative("host0")
	requireEqual(f, "fenced keys", mustApply(f, FenceHost{"host0", "operator"}), []base.Key{readmitted.Key})
}

func TestEventLogIsBounded(t *testing.T) {
	f := newFixture(t, 0)
	for range MaxEvents + 5 {
		mustApply(f, BeginTerm{Term: f.Term() + 1})
	}
	requireEqual(f, "event count", len(f.ListEvents(0)), MaxEvents)
}
