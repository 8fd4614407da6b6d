package metadata

import (
	"slices"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
)

func TestImportAndReadersExcludeEachOther(t *testing.T) {
	f := newFixture(t, 1)
	reader := f.openUnattached(f.connectNative("host0"), "image", "reader", false)
	importer := f.connectIdentity(ClientIdentity{Host: base.AdminHost, Owner: base.ImportPrefix + "image"})
	attachment := mustApply(f, OpenAttachment{Client: importer.ID, File: reader.File, Owner: "import"})
	take := TakeImage{Requester: Requester{Client: importer.ID, Attachment: attachment.ID}, File: reader.File}
	requireError(f, take, ErrInUse)
	requireError(f, PrepareWrite{Requester: take.Requester, File: reader.File, Range: base.FileRange{End: base.BlockSize}}, ErrInUse)

	mustApply(f, CloseFile{Client: reader.Client, File: reader.File, StateID: mustApply(f, reader).StateID})
	mustApply(f, take)
	requireError(f, reader, ErrInUse)
	requireError(f, OpenAttachment{Client: reader.Client, File: reader.File, Owner: "guest", Answers: Answers{Live: []base.AttachmentID{attachment.ID}}}, ErrLiveMember)

	mustApply(f, ReleaseAttachment{File: reader.File, Attachment: attachment.ID, Force: true})
	mustApply(f, reader)
}

func TestOnlyTheImportTakesASnapshotOfItsPartialImage(t *testing.T) {
	f := newFixture(t, 1)
	image := f.openUnattached(f.connectNative("host0"), "image", "reader", false)
	mustApply(f, CloseFile{Client: image.Client, File: image.File, StateID: mustApply(f, image).StateID})
	f.createSnapshot(image.File, "base")
	earlier := f.prepareSnapshot(image.File, "earlier")
	importer := f.connectIdentity(ClientIdentity{Host: base.AdminHost, Owner: base.ImportPrefix + "image"})
	attachment := mustApply(f, OpenAttachment{Client: importer.ID, File: image.File, Owner: "import"})
	requester := Requester{Client: importer.ID, Attachment: attachment.ID}
	mustApply(f, TakeImage{Requester: requester, File: image.File})
	if !slices.Contains(f.ListRequiredFiles(), image.File) {
		t.Error("the import's replies do not wait for the archive")
	}
	requireError(f, earlier, ErrInUse)
	mustApply(f, AbandonLayers{Layers: []LayerID{earlier.Snapshots[0].Head}})

	mustApply(f, PrepareWrite{Requester: requester, File: image.File, Range: base.FileRange{End: base.BlockSize}})
	spec := SnapshotSpec{Image: image.File, Name: "next"}
	requireError(f, PrepareSnapshots{Specs: []SnapshotSpec{spec}}, ErrInUse)
	mustApply(f, ReleaseAttachment{File: image.File, Attachment: attachment.ID, Force: true})
	requireError(f, PrepareSnapshots{Specs: []SnapshotSpec{spec}}, ErrInUse)

	spec.Writer = attachment.ID
	mustApply(f, CommitSnapshots{Snapshots: mustApply(f, PrepareSnapshots{Specs: []SnapshotSpec{spec}})})
	f.createSnapshot(image.File, "later")
}
