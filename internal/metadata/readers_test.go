package metadata

import "testing"

var toolIntent = Intent{RequireConsistentReads: true}

// replaceHolder gives the image to a guest on host1 that has not written.
func (f *imageFixture) replaceHolder() {
	f.fenceHost(0)
	written := f.holder
	f.holder = f.open(f.newOpen(1, guestIntent, listSilent(written)), RoleHolder)
	f.requireRole(written, RoleRevoked)
	f.renewKey(0)
}

// requireLoggedWrite makes an overwrite, which the leader sends to a unit without a log entry if MapOverwrites allows that.
func (f *imageFixture) requireLoggedWrite(writer Requester) {
	f.t.Helper()
	write := newMediatedWrite(writer, f.image, 0, 1)
	for _, isLogged := range []bool{true, false} {
		extents, err := f.MapOverwrites(write, write.Range)
		requireEqual(f.fixture, "error", err, nil)
		requireEqual(f.fixture, "the overwrite needs a log entry", extents == nil, isLogged)
		mustApply(f.fixture, write)
	}
}

func TestToolIsRefusedBesideALiveMemberThatHasWritten(t *testing.T) {
	f := newImageFixture(t)
	for _, isPinned := range []bool{false, true} {
		mustApply(f.fixture, PinImage{f.image, isPinned})
		requireError(f.fixture, f.newOpen(1, toolIntent, Answers{}), ErrMembersUnknown)
		requireError(f.fixture, f.newOpen(1, toolIntent, listLive(f.holder)), ErrLiveMember)
	}

	t.Log("beside a pinned image's silent holder, it reads from the fence's confirmation until the replay")
	mustApply(f.fixture, FenceHost{Name: "host0"})
	command := f.newOpen(1, toolIntent, listSilent(f.holder))
	requireConflict(f.fixture, command, f.hosts[0])
	f.confirmFences()
	tool := f.open(command, RoleReadOnly)
	f.renewKey(0)
	mustApply(f.fixture, f.newWrite(f.holder))
	f.requireRole(tool, RoleRevoked)
}

func TestToolBesideAnUnwrittenMemberReadsUntilItsFirstWrite(t *testing.T) {
	f := newImageFixture(t)
	mustApply(f.fixture, newMediatedWrite(f.holder, f.image, 0, 1))
	f.replaceHolder()
	tool := f.open(f.newOpen(2, toolIntent, listLive(f.holder)), RoleReadOnly)
	otherReader := f.open(f.newOpen(2, Intent{}, listLive(f.holder)), RoleReadOnly)
	f.requireLoggedWrite(f.holder)
	f.requireRole(tool, RoleRevoked)
	f.requireRole(otherReader, RoleReadOnly)
}

func TestUnwrittenAttachmentsReadUntilTheImageIsWritten(t *testing.T) {
	f := newImageFixture(t)
	mustApply(f.fixture, newMediatedWrite(f.holder, f.image, 0, 1))
	f.replaceHolder()
	destination := f.open(f.newOpen(1, incomingIntent, listLive(f.holder)), RoleDestination)
	f.fenceHost(1)
	answers := Answers{Silent: append(listSilent(f.holder).Silent, destination.Attachment)}
	candidate := f.open(f.newOpen(2, toolIntent, answers), RoleCandidate)
	successor := f.open(f.newOpen(0, guestIntent, answers), RoleHolder)
	f.renewKey(1)
	readers := []Requester{f.holder, destination, candidate}
	for _, reader := range readers {
		f.requireRole(reader, RoleYielded)
		requireError(f.fixture, f.newWrite(reader), ErrOwnershipLost)
	}
	f.requireLoggedWrite(successor)
	for _, reader := range readers {
		f.requireRole(reader, RoleRevoked)
	}
}

func TestOnlyAWriteOfAnotherAttachmentOutdatesLoadedTables(t *testing.T) {
	f := newImageFixture(t)
	destination := f.addDestination()
	mustApply(f.fixture, f.newWrite(f.holder))
	requireConflict(f.fixture, RecordTableLoad{File: f.image, Attachment: destination.Attachment}, f.hosts[0])
	f.returnLayout(f.hosts[0], f.image)
	mustApply(f.fixture, newMediatedWrite(f.holder, f.image, 0, 1))
	for _, writer := range []Requester{f.holder, f.holder, destination} {
		mustApply(f.fixture, RecordTableLoad{File: f.image, Attachment: destination.Attachment})
		f.requireLoggedWrite(writer)
		attachment, _ := f.attachments.Get(f.image, destination.Attachment)
		requireEqual(f.fixture, "the tables are outdated", attachment.Tables == TablesOutdated, writer == f.holder)
	}
}
