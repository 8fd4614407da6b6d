package metadata

import (
	"testing"

	"github.com/fencefs/fencefs/internal/base"
)

func TestFirstWriteBarsEveryOlderAttachment(t *testing.T) {
	f := newFixture(t, 1)
	source, destination, image := f.connectNative("host0"), f.connectNative("host1"), f.createImage("image")
	oldWriter, neverWrote := f.attachImage(source, image, "vm1"), f.attachImage(source, image, "vm2")
	newWriter := f.attachImage(destination, image, "vm3")
	requireError(f, newWriteLayout(newRequester(source), image, 0, 1), ErrNotAttached)
	mustApply(f, newWriteLayout(oldWriter, image, 0, 1))

	distantWrite := newWriteLayout(newWriter, image, 1<<20, 1<<20+1)
	requireEqual(f, "recalled range", requireConflict(f, distantWrite, source).Range, base.WholeFile())
	f.returnLayout(source, image)
	mustApply(f, distantWrite)
	f.returnLayout(destination, image)

	for _, barred := range []Requester{oldWriter, neverWrote} {
		requireError(f, newWriteLayout(barred, image, 0, 1), ErrOwnershipLost)
		requireError(f, newMediatedWrite(barred, image, 0, 1), ErrOwnershipLost)
		requireError(f, Deallocate{barred, image, newBlockRange(0, 1)}, ErrOwnershipLost)
	}
	restarted := f.connectNative("host0")
	requireError(f, AttachImage{Client: restarted.ID, File: image, Owner: "vm1"}, ErrOwnershipLost)
	mustApply(f, newWriteLayout(f.attachImage(restarted, image, "vm4"), image, 0, 1))
}

func TestAttachmentResumesAfterClientRestart(t *testing.T) {
	f := newFixture(t, 1)
	crashed, image := f.connectNative("host0"), f.createImage("image")
	original := f.attachImage(crashed, image, "vm")
	mustApply(f, newWriteLayout(original, image, 0, 1))

	resumed := f.attachImage(f.connectNative("host0"), image, "vm")
	requireEqual(f, "attachment", resumed.Attachment, original.Attachment)
	requireConflict(f, newWriteLayout(resumed, image, 0, 1), crashed)
	f.confirmFences()
	mustApply(f, newWriteLayout(resumed, image, 0, 1))
}

func TestPinnedImageMovesOnlyByCommand(t *testing.T) {
	f := newFixture(t, 1)
	holder, other, image := f.connectNative("host0"), f.connectNative("host1"), f.createImage("image")
	mustApply(f, PinImage{File: image, Pinned: true})
	oldWrite := newWriteLayout(f.attachImage(holder, image, "vm"), image, 0, 1)
	newWrite := newWriteLayout(f.attachImage(other, image, "vm"), image, 0, 1)
	mustApply(f, oldWrite)
	requireError(f, newWrite, ErrPinned)

	requireError(f, MoveImage{File: image, Host: "unknown"}, ErrNotFound)
	requireConflict(f, MoveImage{File: image, Host: "host1"}, holder)
	f.returnLayout(holder, image)
	mustApply(f, MoveImage{File: image, Host: "host1"})
	requireError(f, oldWrite, ErrOwnershipLost)
	mustApply(f, newWrite)
}

func TestAttachedImageIsNotShrunkDeletedRenamedOrReplaced(t *testing.T) {
	f := newFixture(t, 1)
	client, image := f.connectNative("host0"), f.createImage("image")
	f.createImage("other")
	open := mustApply(f, OpenFile{Client: client.ID, File: image, Access: ShareBoth}).StateID
	attach := AttachImage{Client: client.ID, File: image, Owner: "vm", Open: open}
	mustApply(f, attach)

	requireError(f, ResizeImage{File: image, Size: mebibyte, AllowShrink: true}, ErrInUse)
	requireError(f, Remove{Directory: RootID, Name: "image"}, ErrInUse)
	requireError(f, Rename{RootID, "other", RootID, "image", false, false, false}, ErrInUse)
	requireError(f, Rename{RootID, "image", RootID, "renamed", false, false, false}, ErrInUse)
	requireError(f, ForgetAttachment{client.ID, image, "vm"}, ErrInUse)
	mustApply(f, ResizeImage{File: image, Size: 16 << 40})

	mustApply(f, CloseFile{client.ID, image, open})
	requireError(f, ResizeImage{File: image, Size: mebibyte}, ErrShrinkRefused)
	mustApply(f, ResizeImage{File: image, Size: mebibyte, AllowShrink: true})
	requireError(f, attach, ErrOwnershipLost)
	mustApply(f, ForgetAttachment{client.ID, image, "vm"})
	requireEqual(f, "attachments", f.ListAttachments(image), nil)
	mustApply(f, Remove{Directory: RootID, Name: "image"})
}

func TestStockClientRegainsImageByOpeningAgain(t *testing.T) {
	f := newFixture(t, 1)
	kernel, image := f.connectStock(1), f.createImage("image")
	for _, owner := range []string{"vm1", "vm2"} {
		open := mustApply(f, OpenFile{Client: kernel.ID, File: image, Access: ShareWrite}).StateID
		info, _ := f.ResolveStateID(kernel.ID, open)
		write := newMediatedWrite(Requester{Client: kernel.ID, Attachment: info.Attachment}, image, 0, 1)
		mustApply(f, write)
		successor := f.attachImage(f.connectNative("host0"), image, owner)
		mustApply(f, newMediatedWrite(successor, image, 0, 1))
		requireError(f, write, ErrOwnershipLost)
		requireError(f, OpenFile{Client: kernel.ID, File: image, Access: ShareWrite}, ErrOwnershipLost)
		mustApply(f, CloseFile{kernel.ID, image, open})
		mustApply(f, ReleaseAttachment{image, successor.Attachment, true})
	}
}

func TestEveryWriteChangesAWatchedImage(t *testing.T) {
	f := newFixture(t, 1)
	client, image := f.connectNative("host0"), f.createImage("image")
	writer := f.attachImage(client, image, "vm")
	overwrite := newMediatedWrite(writer, image, 0, 1)
	mustApply(f, overwrite)
	for _, write := range []func(){
		func() {
			extents, _ := f.MapOverwrites(overwrite, overwrite.Range)
			requireEqual(f, "extents without a log entry", extents, nil)
			mustApply(f, overwrite)
		},
		func() { mustApply(f, Deallocate{writer, image, newBlockRange(0, 1)}) },
		func() { mustApply(f, newWriteLayout(writer, image, 0, 1)) },
	} {
		change := mustApply(f, WatchFile{image}).Change
		requireEqual(f, "change without a write", mustApply(f, WatchFile{image}).Change, change)
		write()
		requireEqual(f, "has changed", f.mustGetFile(image).Change != change, true)
	}
	requireConflict(f, WatchFile{image}, client)
}

func TestImageWithAReaderKeepsItsName(t *testing.T) {
	f := newFixture(t, 1)
	f.createImage("other")
	mustApply(f, OpenFile{Client: f.connectNative("host0").ID, File: f.createImage("base"), Owner: "guest", Access: ShareRead})
	requireError(f, Remove{Directory: RootID, Name: "base"}, ErrInUse)
	requireError(f, Rename{SourceDirectory: RootID, SourceName: "base", TargetDirectory: RootID, TargetName: "new"}, ErrInUse)
	requireError(f, Rename{SourceDirectory: RootID, SourceName: "other", TargetDirectory: RootID, TargetName: "base"}, ErrInUse)
}

func TestImageKeepsANameThatCommandsCanAddress(t *testing.T) {
	f := newFixture(t, 1)
	image, directory := f.createImage("vm"), mustApply(f, Create{Directory: RootID, Name: "archive", Type: TypeDirectory}).File.ID
	requireError(f, Rename{SourceDirectory: RootID, SourceName: "vm", TargetDirectory: directory, TargetName: "vm"}, ErrInvalid)
	requireError(f, Rename{SourceDirectory: RootID, SourceName: "vm", TargetDirectory: RootID, TargetName: "v\nm"}, ErrInvalid)
	requireError(f, Link{File: image, Directory: directory, Name: "vm"}, ErrInvalid)
}
