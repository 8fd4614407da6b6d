package metadata

import (
	"testing"

	"github.com/fencefs/fencefs/internal/base"
)

// openUnattached opens a new image for reading, or a new shared image for writing.
func (f *fixture) openUnattached(client Client, name, owner string, isShared bool) OpenFile {
	command := OpenFile{Client: client.ID, Owner: owner, Access: ShareRead}
	if isShared {
		command.File, command.Access = f.createSharedFile(name), ShareBoth
	} else {
		command.File = f.createImage(name)
	}
	mustApply(f, command)
	return command
}

func (f *fixture) requireInUse(file base.FileID) {
	f.t.Helper()
	requireError(f, Remove{Directory: RootID, Name: "image"}, ErrInUse)
	requireError(f, Rename{SourceDirectory: RootID, SourceName: "image", TargetDirectory: RootID, TargetName: "other"}, ErrInUse)
	requireError(f, ResizeImage{File: file, Size: mebibyte, AllowShrink: true}, ErrInUse)
}

func TestOpenWithoutAttachmentOutlivesItsClient(t *testing.T) {
	for name, end := range map[string]func(*fixture, OpenFile){
		"closed by its owner": func(f *fixture, open OpenFile) {
			open.Client = f.connectNative("host0").ID
			mustApply(f, CloseFile{Client: open.Client, File: open.File, StateID: mustApply(f, open).StateID})
		},
		"reported as ended": func(f *fixture, open OpenFile) {
			mustApply(f, ForgetLostOpen{File: open.File, Number: f.ListUsers(open.File)[0].LostOpen})
		},
		"revoked":      func(f *fixture, open OpenFile) { mustApply(f, RevokeAttachments{File: open.File}) },
		"host removed": func(f *fixture, _ OpenFile) { mustApply(f, RemoveHost{Name: "host0"}) },
	} {
		t.Run(name, func(t *testing.T) {
			for _, isShared := range []bool{false, true} {
				f := newFixture(t, 1)
				open := f.openUnattached(f.connectNative("host0"), "image", "guest", isShared)
				f.requireInUse(open.File)
				mustApply(f, ExpireClient{Client: open.Client})
				f.requireInUse(open.File)
				f.connectNative("host0")
				f.requireInUse(open.File)
				end(f, open)
				mustApply(f, Remove{Directory: RootID, Name: "image"})
			}
		})
	}
}

func TestAttachmentThatIsNoMemberOutlivesItsClient(t *testing.T) {
	f := newImageFixture(t)
	reader := f.open(f.newOpen(1, guestIntent, listLive(f.holder)), RoleReadOnly)
	f.returnLayout(f.hosts[0], f.image)
	mustApply(f.fixture, ExpireClient{Client: f.holder.Client})
	mustApply(f.fixture, ReleaseAttachment{File: f.image, Attachment: f.holder.Attachment})
	mustApply(f.fixture, ExpireClient{Client: reader.Client})
	f.requireInUse(f.image)
	mustApply(f.fixture, ReleaseAttachment{File: f.image, Attachment: reader.Attachment})
	mustApply(f.fixture, Remove{Directory: RootID, Name: "image"})
}

func TestAnonymousOpenOfAnOrdinaryFileSurvivesAnUnlink(t *testing.T) {
	f := newFixture(t, 1)
	open := f.openUnattached(f.connectNative("host0"), "file", base.AnonymousOwnerPrefix+"1", true)
	requireError(f, ResizeImage{File: open.File, Size: mebibyte, AllowShrink: true}, ErrInUse)
	mustApply(f, Remove{Directory: RootID, Name: "file"})
	f.mustGetFile(open.File)
	mustApply(f, ExpireClient{Client: open.Client})
	requireEqual(f, "lost open count", f.lostOpens.Len(), 0)
}

func TestCommandOfTheAdministratorEndsWithItsClient(t *testing.T) {
	f := newFixture(t, 1)
	open := f.openUnattached(f.connectNative(base.AdminHost), "image", "export", false)
	mustApply(f, ExpireClient{Client: open.Client})
	mustApply(f, Remove{Directory: RootID, Name: "image"})
}

func TestTruncationOfAnImageIsRefusedBesideAReader(t *testing.T) {
	f := newImageFixture(t)
	mustApply(f.fixture, OpenFile{Client: f.hosts[1].ID, Owner: "reader", Access: ShareRead, File: f.image})
	requireError(f.fixture, SetAttributes{Requester: f.holder, File: f.image, Attributes: Attributes{Size: new(uint64(mebibyte))}}, ErrInUse)
}

func TestTruncationOfASharedImageIsRefusedBesideANamedUser(t *testing.T) {
	for owner, expected := range map[string]error{"guest": ErrInUse, base.AnonymousOwnerPrefix + "1": nil} {
		f := newImageFixture(t)
		open := f.openUnattached(f.hosts[1], "shared", owner, true)
		newResize := func(client Client, size uint64) SetAttributes {
			return SetAttributes{Requester: Requester{Client: client.ID}, File: open.File, Attributes: Attributes{Size: &size}}
		}
		mustApply(f.fixture, newResize(f.hosts[1], 2*mebibyte))
		mustApply(f.fixture, newResize(f.hosts[0], 4*mebibyte))
		if expected == nil {
			mustApply(f.fixture, newResize(f.hosts[0], mebibyte))
		} else {
			requireError(f.fixture, newResize(f.hosts[0], mebibyte), expected)
		}
	}
}

func TestResumptionByAnotherProcessRecallsTheLayout(t *testing.T) {
	f := newImageFixture(t)
	second := f.connectIdentity(ClientIdentity{Host: "host0", Owner: "second"})
	command := OpenAttachment{Client: second.ID, File: f.image, Owner: "owner1", MustResume: true}
	requireConflict(f.fixture, command, f.hosts[0])
	f.returnLayout(f.hosts[0], f.image)
	f.open(command, RoleHolder)
}

func TestSettingTheSizeRecallsALayoutBeyondIt(t *testing.T) {
	f := newFixture(t, 1)
	file := mustApply(f, CreateImage{Directory: RootID, Name: "journal", Size: base.BlockSize, Shared: true}).ID
	appender, other := f.connectNative("host0"), f.connectNative("host1")
	mustApply(f, newWriteLayout(newRequester(appender), file, 1, 2))
	requireConflict(f, SetAttributes{Requester: newRequester(other), File: file, Attributes: Attributes{Size: new(uint64(base.BlockSize))}}, appender)
}

func TestSharedImageWithAUserKeepsEachOfItsNames(t *testing.T) {
	f := newFixture(t, 1)
	open := f.openUnattached(f.connectNative("host0"), "image", "guest", true)
	mustApply(f, Link{File: open.File, Directory: RootID, Name: "alias"})
	f.createSharedFile("replacement")
	requireError(f, Remove{Directory: RootID, Name: "image"}, ErrInUse)
	requireError(f, Rename{SourceDirectory: RootID, SourceName: "replacement", TargetDirectory: RootID, TargetName: "image"}, ErrInUse)
}
