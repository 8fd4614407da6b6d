package metadata

import (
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
