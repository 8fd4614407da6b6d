package metadata

import (
	"testing"

	"github.com/fencefs/fencefs/internal/base"
)

func newStockOpen(client Client, file base.FileID, isByHandle bool) OpenFile {
	return OpenFile{Client: client.ID, File: file, Access: ShareBoth, IsByHandle: isByHandle}
}

// openAndWrite opens file for a stock client, and writes its first block through the server.
func (f *fixture) openAndWrite(client Client, file base.FileID, isByHandle bool) {
	f.t.Helper()
	mustApply(f, newStockOpen(client, file, isByHandle))
	mustApply(f, newMediatedWrite(Requester{Client: client.ID, Attachment: f.findClientAttachment(client.ID, file)}, file, 0, 1))
}

func TestRevocationOutlivesAStockClient(t *testing.T) {
	revocations := map[string]func(*fixture, base.FileID){
		"guest": func(f *fixture, image base.FileID) {
			answers := Answers{Silent: f.attachments.Keys(image)}
			guest := f.connectNative("host0")
			mustApply(f, OpenAttachment{Client: guest.ID, File: image, Intent: Intent{IsGuest: true}, Answers: answers})
			mustApply(f, ExpireClient{Client: guest.ID})
		},
		"move": func(f *fixture, image base.FileID) {
			mustApply(f, MoveImage{File: image, Host: f.connectNative("host0").Host})
		},
		"force": func(f *fixture, image base.FileID) { mustApply(f, RevokeAttachments{image}) },
	}
	for name, revoke := range revocations {
		for order, isExpiredFirst := range map[string]bool{"before the expiry": false, "after the expiry": true} {
			t.Run(name+" "+order, func(t *testing.T) {
				f := newFixture(t, 1)
				client, taken, kept := f.connectStock(1), f.createImage("taken"), f.createImage("kept")
				f.openAndWrite(client, taken, false)
				f.openAndWrite(client, kept, false)
				mustApply(f, BeginFence{Key: client.Key})
				if isExpiredFirst {
					mustApply(f, ExpireClient{Client: client.ID})
				}
				revoke(f, taken)
				mustApply(f, ExpireClient{Client: client.ID})

				client = f.connectStock(1)
				requireError(f, newStockOpen(client, taken, true), ErrStaleFile)
				f.openAndWrite(client, kept, true)
				f.openAndWrite(client, kept, true)
				f.openAndWrite(client, taken, false)
			})
		}
	}
}

func TestFencedStockClientWritesAgainAfterACloseOrUnmount(t *testing.T) {
	f := newFixture(t, 1)
	client, opened, closed := f.connectStock(1), f.createSharedFile("opened"), f.createSharedFile("closed")
	open := mustApply(f, newStockOpen(client, opened, false))
	mustApply(f, newWriteLayout(newRequester(client), opened, 0, 1))
	mustApply(f, newWriteLayout(newRequester(client), closed, 0, 1))
	mustApply(f, BeginFence{Key: client.Key})
	f.confirmFences()
	successor := newRequester(f.connectNative("host0"))
	mustApply(f, newMediatedWrite(successor, opened, 0, 1))
	mustApply(f, newMediatedWrite(successor, closed, 0, 1))

	f.openAndWrite(client, closed, true)
	mustApply(f, newStockOpen(client, opened, false)) // The first descriptor may still have old writes.
	requireError(f, newMediatedWrite(newRequester(client), opened, 0, 1), ErrOwnershipLost)
	mustApply(f, CloseFile{client.ID, opened, StateID{Number: open.StateID.Number}})
	f.openAndWrite(client, opened, true)
	requireError(f, RenewKey{Client: client.ID}, ErrPermission)

	for _, open := range f.ListClientOpens(client.ID) {
		mustApply(f, CloseFile{client.ID, open.File, open.StateID})
	}
	mustApply(f, DestroySession{Session: client.LastSession.ID})
	mustApply(f, DestroyClient{client.ID})
	mustApply(f, newWriteLayout(newRequester(f.connectStock(1)), opened, 0, 1))
}

func TestStockClientRenewsItsKeyUnlessItHasLostALock(t *testing.T) {
	f := newFixture(t, 1)
	client, file := f.connectStock(1), f.createSharedFile("file")
	open := mustApply(f, newStockOpen(client, file, false))
	mustApply(f, LockRange{Client: client.ID, File: file, StateID: open.StateID, Range: base.WholeFile()})
	mustApply(f, BeginFence{Key: client.Key})
	mustApply(f, RenewKey{Client: client.ID})
	mustApply(f, RevokeFileState{Client: client.ID, File: file})
	requireError(f, RenewKey{Client: client.ID}, ErrPermission)
}

func TestStockHandlesSurviveAnUpgradeButNoNewHistory(t *testing.T) {
	f := &fixture{NewVersion1State(), t}
	handles := map[base.FileID]base.FileID{}
	createFile := func(name string) {
		file := f.createSharedFile(name)
		handles[file] = f.GetStockHandleID(file)
	}
	createFile("before the upgrade")
	mustApply(f, RaiseClusterVersion{base.ClusterVersion3})
	createFile("before the history id")
	mustApply(f, AssignHistory{ID: 0x1234_5678_9abc})
	createFile("after both")
	for file, handle := range handles {
		resolved, err := f.ResolveHandleID(handle, true)
		requireEqual(f, "error", err, nil)
		requireEqual(f, "file and handle", []base.FileID{resolved, f.GetStockHandleID(file)}, []base.FileID{file, handle})
	}

	f.SetHistory(base.History{ID: 0xfedc_ba98_7654})
	for _, handle := range handles {
		resolved, _ := f.ResolveHandleID(handle, true)
		_, found := f.files.Get(resolved)
		requireEqual(f, "an old handle names a file", found, false)
	}
	requireEqual(f, "root", f.GetStockHandleID(RootID), RootID)
}

func TestStockClientCannotGrowAnImageThatAnotherHolds(t *testing.T) {
	f := newFixture(t, 1)
	client, image := f.connectStock(1), f.createImage("image")
	newGrowth := func(attachment base.AttachmentID) SetAttributes {
		return SetAttributes{Requester: Requester{Client: client.ID, Attachment: attachment}, File: image, Attributes: Attributes{Size: new(f.mustGetFile(image).Size + 1)}}
	}
	mustApply(f, newGrowth(0))
	mustApply(f, newStockOpen(client, image, false))
	attachment := f.findClientAttachment(client.ID, image)
	mustApply(f, newGrowth(attachment))
	mustApply(f, OpenAttachment{Client: f.connectNative("host0").ID, File: image, Intent: Intent{IsGuest: true}})
	requireError(f, newGrowth(0), ErrLiveMember)
	requireError(f, newGrowth(attachment), ErrOwnershipLost)
}
