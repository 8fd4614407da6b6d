package metadata

import (
	"testing"

	"github.com/fencefs/fencefs/internal/base"
)

func newBufferedOpen(client Client, file base.FileID) OpenFile {
	return OpenFile{Client: client.ID, File: file, Access: ShareBoth, IsBuffered: true}
}

// Linux recovers a buffered open with the request of a direct one.
func TestRecoveredOpenGetsNoWriteLayout(t *testing.T) {
	for name, loseOpen := range map[string]func(*fixture, Client, base.FileID){
		"expiry":  func(f *fixture, client Client, _ base.FileID) { mustApply(f, ExpireClient{Client: client.ID}) },
		"removal": func(f *fixture, client Client, _ base.FileID) { mustApply(f, RemoveHost{Name: client.Host}) },
		"revocation": func(f *fixture, client Client, file base.FileID) {
			mustApply(f, RevokeFileState{Client: client.ID, File: file, IncludesOpens: true})
			_, _ = tryApply(f, RenewKey{Client: client.ID}) // A LAYOUTGET tries that first.
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1)
			client, file := f.connectStock(1), f.createSharedFile("file")
			mustApply(f, newBufferedOpen(client, file))
			loseOpen(f, client, file)
			client = f.connectStock(1)
			mustApply(f, newStockOpen(client, file, true))
			requireError(f, newWriteLayout(newRequester(client), file, 0, 1), ErrLayoutUnavailable)

			rebooted := f.connectStock(2)
			mustApply(f, newStockOpen(rebooted, file, true))
			mustApply(f, newWriteLayout(newRequester(rebooted), file, 0, 1))
		})
	}
}

// The commands of version 6 must keep their effect in an old log.
func TestBufferedOpenGetsWriteLayoutsOnlyBeforeVersion7(t *testing.T) {
	f := newFixture(t, 1)
	f.last.ClusterVersion = base.ClusterVersion6
	client, unlocked, locked := f.connectStock(1), f.createSharedFile("unlocked"), f.createSharedFile("locked")
	mustApply(f, newBufferedOpen(client, unlocked))
	mustApply(f, ExpireClient{Client: client.ID})
	client = f.connectStock(1)
	mustApply(f, newBufferedOpen(client, unlocked))
	mustApply(f, newWriteLayout(newRequester(client), unlocked, 0, 1))
	open := mustApply(f, newBufferedOpen(client, locked))
	mustApply(f, LockRange{Client: client.ID, File: locked, StateID: open.StateID, Owner: "lock", Range: newBlockRange(0, 1), Exclusive: true})
	requireError(f, newWriteLayout(newRequester(client), locked, 0, 1), ErrBadLayout)

	mustApply(f, RaiseClusterVersion{base.ClusterVersion7})
	requireError(f, newWriteLayout(newRequester(client), unlocked, 1<<20, 1<<20+1), ErrBadLayout)
}
