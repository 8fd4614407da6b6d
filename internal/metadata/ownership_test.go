package metadata

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/fencefs/fencefs/internal/base"
)

var (
	guestIntent    = Intent{IsGuest: true, GuestID: "vm"}
	incomingIntent = Intent{IsGuest: true, GuestID: "vm", MayBeIncoming: true}
)

// imageFixture has one image, whose guest on host0 holds a write layout.
type imageFixture struct {
	*fixture
	image      base.FileID
	hosts      [3]Client
	holder     Requester
	ownerCount int
}

func newImageFixture(t testReporter) *imageFixture {
	f := &imageFixture{fixture: newFixture(t, 1)}
	f.image = f.createImage("image")
	for index := range f.hosts {
		f.hosts[index] = f.connectNative(fmt.Sprint("host", index))
	}
	f.holder = f.open(f.newOpen(0, guestIntent, Answers{}), RoleHolder)
	mustApply(f.fixture, f.newWrite(f.holder))
	return f
}

func (f *imageFixture) newOpen(hostIndex int, intent Intent, answers Answers) OpenAttachment {
	f.ownerCount++
	return OpenAttachment{Client: f.hosts[hostIndex].ID, File: f.image, Owner: fmt.Sprint("owner", f.ownerCount), Intent: intent, Answers: answers}
}

func (f *imageFixture) newWrite(requester Requester) GetLayout {
	return newWriteLayout(requester, f.image, 0, 1)
}

func (f *imageFixture) open(command OpenAttachment, expected Role) Requester {
	f.t.Helper()
	requester := Requester{Client: command.Client, Attachment: mustApply(f.fixture, command).ID}
	f.requireRole(requester, expected)
	return requester
}

func (f *imageFixture) requireRole(requester Requester, expected Role) {
	f.t.Helper()
	ownership := f.GetOwnership(f.image)
	requireEqual(f.fixture, "role", ownership.GetRole(requester.Attachment).String(), expected.String())
}

func (f *imageFixture) fenceHost(index int) {
	mustApply(f.fixture, FenceHost{Name: f.hosts[index].Host})
	f.confirmFences()
}

func (f *imageFixture) renewKey(index int) {
	f.hosts[index].Key = mustApply(f.fixture, RenewKey{Client: f.hosts[index].ID})
}

// addDestination opens a destination on host1 beside the live holder.
func (f *imageFixture) addDestination() Requester {
	command := f.newOpen(1, incomingIntent, listLive(f.holder))
	requireConflict(f.fixture, command, f.hosts[0])
	f.returnLayout(f.hosts[0], f.image)
	return f.open(command, RoleDestination)
}

func (f *imageFixture) listRevocationCauses() (causes []RevocationCause) {
	for _, event := range f.ListEvents(0) {
		if event.Kind == EventRevocation {
			causes = append(causes, RevocationCause(event.Cause))
		}
	}
	return causes
}

func listLive(member Requester) Answers { return Answers{Live: []base.AttachmentID{member.Attachment}} }

func listSilent(member Requester) Answers {
	return Answers{Silent: []base.AttachmentID{member.Attachment}}
}

func TestOpenBesideALiveMemberIsReadOnlyForLife(t *testing.T) {
	f := newImageFixture(t)
	requireError(f.fixture, f.newOpen(1, guestIntent, Answers{}), ErrMembersUnknown)
	requireError(f.fixture, f.newOpen(1, Intent{RequireWritable: true}, listLive(f.holder)), ErrLiveMember)
	otherGuest := Intent{IsGuest: true, GuestID: "other", MayBeIncoming: true}
	for _, intent := range []Intent{{}, guestIntent, otherGuest} {
		command := f.newOpen(1, intent, listLive(f.holder))
		requireError(f.fixture, f.newWrite(f.open(command, RoleReadOnly)), ErrNotAttached)
		command.Intent.IsIncoming = true
		f.open(command, RoleReadOnly)
	}
	f.requireRole(f.holder, RoleHolder)
	requireEqual(f.fixture, "revocations", f.listRevocationCauses(), nil)
}

func TestGuestTakesOnlyFromAMemberThatIsStillFenced(t *testing.T) {
	f := newImageFixture(t)
	command := f.newOpen(1, guestIntent, listSilent(f.holder))
	f.fenceHost(0)
	requireError(f.fixture, f.newOpen(1, guestIntent, Answers{}), ErrMembersUnknown)
	requireError(f.fixture, f.newOpen(1, Intent{IsExclusive: true}, command.Answers), ErrLiveMember)
	f.renewKey(0)
	requireError(f.fixture, command, ErrMembersUnknown)

	mustApply(f.fixture, f.newWrite(f.holder))
	mustApply(f.fixture, FenceHost{Name: "host0"})
	requireConflict(f.fixture, command, f.hosts[0])
	f.confirmFences()
	f.open(command, RoleHolder)
	f.renewKey(0)
	requireError(f.fixture, f.newWrite(f.holder), ErrOwnershipLost)
	requireError(f.fixture, OpenAttachment{Client: f.holder.Client, File: f.image, Owner: "owner1"}, ErrOwnershipLost)
	requireError(f.fixture, OpenAttachment{Client: f.holder.Client, File: f.image, Owner: "unknown", MustResume: true}, ErrOwnershipLost)
	requireEqual(f.fixture, "revocations", f.listRevocationCauses(), []RevocationCause{CauseGuestOpen})
}

func TestCandidateLosesToAHolderThatReturns(t *testing.T) {
	f := newImageFixture(t)
	f.fenceHost(0)
	tool := f.open(f.newOpen(1, Intent{}, listSilent(f.holder)), RoleCandidate)
	requireError(f.fixture, f.newWrite(tool), ErrMembersUnknown)
	f.renewKey(0)
	requireError(f.fixture, TakeImage{tool, f.image, listSilent(f.holder)}, ErrMembersUnknown)
	requireError(f.fixture, TakeImage{tool, f.image, listLive(f.holder)}, ErrLiveMember)

	overwrite := newMediatedWrite(f.holder, f.image, 0, 1)
	mustApply(f.fixture, overwrite)
	f.requireRole(tool, RoleRevoked)

	f.fenceHost(0)
	tool = f.open(f.newOpen(1, Intent{}, listSilent(f.holder)), RoleCandidate)
	mustApply(f.fixture, TakeImage{tool, f.image, listSilent(f.holder)})
	f.requireRole(f.holder, RoleRevoked)
}

func TestCandidateOpensOnlyAfterTheHoldersFenceIsConfirmed(t *testing.T) {
	f := newImageFixture(t)
	toolOpen := f.newOpen(1, Intent{}, listSilent(f.holder))
	kernelOpen := OpenFile{Client: f.connectStock(1).ID, File: f.image, Access: ShareBoth, Answers: toolOpen.Answers}
	mustApply(f.fixture, FenceHost{Name: "host0"})
	requireConflict(f.fixture, toolOpen, f.hosts[0])
	requireConflict(f.fixture, kernelOpen, f.hosts[0])
	f.confirmFences()
	f.open(toolOpen, RoleCandidate)
	mustApply(f.fixture, kernelOpen)
}

func TestReleasedHolderCannotReplay(t *testing.T) {
	f := newImageFixture(t)
	requireError(f.fixture, ReleaseAttachment{f.image, f.holder.Attachment, false}, ErrInUse)
	requireConflict(f.fixture, ReleaseAttachment{f.image, f.holder.Attachment, true}, f.hosts[0])
	f.returnLayout(f.hosts[0], f.image)
	mustApply(f.fixture, ReleaseAttachment{f.image, f.holder.Attachment, true})
	replay := f.newWrite(f.holder)
	replay.Resume = true
	requireError(f.fixture, replay, ErrOwnershipLost)
	mustApply(f.fixture, f.newWrite(f.holder))
}

func TestHolderSparesItsDestinationUntilThatExpires(t *testing.T) {
	f := newImageFixture(t)
	destination := f.addDestination()
	mustApply(f.fixture, f.newWrite(f.holder))
	revocation := RevokeExpiredDestinations{f.image, f.holder.Attachment}
	f.hosts[1] = f.connectNative("host1") // Its agent restarts.
	mustApply(f.fixture, revocation)
	f.requireRole(destination, RoleDestination)
	requireError(f.fixture, PinImage{f.image, true}, ErrInUse)

	mustApply(f.fixture, ExpireClient{Client: f.hosts[1].ID})
	mustApply(f.fixture, revocation)
	f.requireRole(destination, RoleRevoked)
	mustApply(f.fixture, PinImage{f.image, true})
	requireError(f.fixture, f.newOpen(2, incomingIntent, listLive(f.holder)), ErrPinned)
	f.fenceHost(0)
	f.open(f.newOpen(2, guestIntent, listSilent(f.holder)), RoleReadOnly)
}

func TestTakeRecallsTheLayoutOfAnotherAttachmentOfTheSameClient(t *testing.T) {
	f := newImageFixture(t)
	f.returnLayout(f.hosts[0], f.image)
	destination := f.open(f.newOpen(0, incomingIntent, listLive(f.holder)), RoleDestination)
	mustApply(f.fixture, f.newWrite(f.holder))
	requireConflict(f.fixture, f.newWrite(destination), f.hosts[0])
}

func TestImageIsGivenBackOnlyToASourceThatYielded(t *testing.T) {
	forget := func(f *imageFixture, owner string) {
		f.hosts[1] = f.connectNative("host1")
		f.confirmFences()
		mustApply(f.fixture, ForgetAttachment{f.hosts[1].ID, f.image, owner})
	}
	for name, test := range map[string]struct {
		beforeTake, afterTake func(*imageFixture)
		isUnwritten, force    bool
		expected              Role
		expectedError         error
	}{
		"destination has ended without a write": {isUnwritten: true, afterTake: func(f *imageFixture) { forget(f, "owner2") }, expected: RoleHolder},
		"destination has written and ended":     {afterTake: func(f *imageFixture) { forget(f, "owner2") }, expected: RoleYielded, expectedError: ErrInvalid},
		"destination is live":                   {isUnwritten: true, expected: RoleYielded},
		"destination has written":               {expected: RoleYielded, expectedError: ErrInvalid},
		"forced":                                {force: true, expected: RoleHolder},
		"source was fenced": {force: true, expected: RoleRevoked, beforeTake: func(f *imageFixture) {
			mustApply(f.fixture, f.newWrite(f.holder))
			f.fenceHost(0)
		}},
		"source has synced since its fence": {force: true, expected: RoleHolder, beforeTake: func(f *imageFixture) {
			mustApply(f.fixture, f.newWrite(f.holder))
			f.fenceHost(0)
			mustApply(f.fixture, ConfirmReplay{f.image, f.holder.Attachment, 1})
		}},
		"source was fenced during its sync": {force: true, expected: RoleRevoked, beforeTake: func(f *imageFixture) {
			mustApply(f.fixture, f.newWrite(f.holder))
			f.fenceHost(0)
			mustApply(f.fixture, ConfirmReplay{f.image, f.holder.Attachment, 0})
		}},
		"another has taken it": {force: true, expected: RoleYielded, afterTake: func(f *imageFixture) {
			forget(f, "owner2")
			f.open(f.newOpen(2, guestIntent, Answers{}), RoleHolder)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newImageFixture(t)
			destination := f.addDestination()
			if test.beforeTake != nil {
				test.beforeTake(f)
			}
			mustApply(f.fixture, StartDestination{f.image, destination.Attachment})
			if !test.isUnwritten {
				mustApply(f.fixture, newMediatedWrite(destination, f.image, 0, 1))
			}
			if test.afterTake != nil {
				test.afterTake(f)
			}
			if test.expectedError != nil {
				requireError(f.fixture, MoveImage{File: f.image, Host: "host0", Force: test.force}, test.expectedError)
				f.requireRole(f.holder, test.expected)
				return
			}
			mustApply(f.fixture, MoveImage{File: f.image, Host: "host0", Force: test.force})
			f.requireRole(f.holder, test.expected)
			requireError(f.fixture, f.newWrite(Requester{Client: f.hosts[1].ID, Attachment: destination.Attachment}), getWriteError(f, destination))
		})
	}
}

// getWriteError returns how a write fails for an attachment that has lost the image.
func getWriteError(f *imageFixture, loser Requester) error {
	if _, exists := f.FindAttachment(f.image, loser.Attachment); exists {
		return ErrOwnershipLost
	}
	return ErrNotAttached
}

func TestImageWithASilentHolderNeedsForce(t *testing.T) {
	f := newImageFixture(t)
	f.createImage("other")
	mustApply(f.fixture, ExpireClient{Client: f.holder.Client})
	f.confirmFences()
	requireError(f.fixture, ResizeImage{File: f.image, Size: mebibyte, AllowShrink: true}, ErrInUse)
	requireError(f.fixture, Remove{Directory: RootID, Name: "image"}, ErrInUse)
	requireError(f.fixture, Rename{RootID, "other", RootID, "image", false, false, false}, ErrInUse)
	requireError(f.fixture, Rename{RootID, "image", RootID, "renamed", false, false, false}, ErrInUse)

	mustApply(f.fixture, newReadLayout(f.hosts[1], f.image, 0, 1))
	requireConflict(f.fixture, RevokeAttachments{f.image}, f.hosts[1])
	f.returnLayout(f.hosts[1], f.image)
	mustApply(f.fixture, RevokeAttachments{f.image})
	requireEqual(f.fixture, "revocations", f.listRevocationCauses(), []RevocationCause{CauseForce})
	mustApply(f.fixture, Remove{Directory: RootID, Name: "image"})
}

func TestRevokedAttachmentCannotReadUnlessItYielded(t *testing.T) {
	f := newImageFixture(t)
	checkRead := func(owner string) error {
		// Release 0.2.0 reads through an open that names no attachment.
		open := mustApply(f.fixture, OpenFile{Client: f.holder.Client, File: f.image, Owner: owner, Access: ShareBoth}).StateID
		info, _ := f.ResolveStateID(f.holder.Client, open)
		return f.CheckNotRevoked(f.hosts[0], info)
	}
	mustApply(f.fixture, newMediatedWrite(f.addDestination(), f.image, 0, 1))
	requireEqual(f.fixture, "error after yielding", checkRead("owner1"), nil)
	mustApply(f.fixture, RevokeAttachments{f.image})
	requireEqual(f.fixture, "is refused after a revocation", errors.Is(checkRead("owner1"), ErrOwnershipLost), true)
}

func TestStockClientIsRefusedBesideALiveMember(t *testing.T) {
	f := newImageFixture(t)
	kernel := f.connectStock(1)
	open := OpenFile{Client: kernel.ID, File: f.image, Access: ShareBoth}
	requireError(f.fixture, open, ErrMembersUnknown)
	open.Answers = listLive(f.holder)
	requireError(f.fixture, open, ErrLiveMember)
	mustApply(f.fixture, OpenFile{Client: kernel.ID, File: f.image, Access: ShareRead})

	f.fenceHost(0)
	open.Answers = listSilent(f.holder)
	openForWriting := func() (StateID, Requester) {
		stateID := mustApply(f.fixture, open).StateID
		info, _ := f.ResolveStateID(kernel.ID, stateID)
		return stateID, Requester{Client: kernel.ID, Attachment: info.Attachment}
	}
	stateID, writer := openForWriting()
	mustApply(f.fixture, TakeImage{writer, f.image, open.Answers})
	mustApply(f.fixture, f.newWrite(writer))
	mustApply(f.fixture, DowngradeOpen{Client: kernel.ID, File: f.image, StateID: stateID, Access: ShareRead})
	requireEqual(f.fixture, "holder after the last close for writing", f.mustGetFile(f.image).Image.Writer, 0)
	_, writer = openForWriting() // It still has its layout, so the server would see no write.
	f.requireRole(writer, RoleHolder)
}

func TestAttachmentsSurviveTheRiseOfTheClusterVersion(t *testing.T) {
	f := &imageFixture{fixture: &fixture{NewVersion1State(), t}}
	f.addUnit(testUnitSize)
	f.zeroDirtySpace()
	f.image, f.hosts = f.createImage("image"), [3]Client{f.connectNative("host0"), f.connectNative("host1"), f.connectNative("host2")}
	first, source := f.attachImage(f.hosts[2], f.image, "first"), f.attachImage(f.hosts[0], f.image, "source")
	mustApply(f.fixture, newMediatedWrite(source, f.image, 0, 1))
	destination := f.attachImage(f.hosts[1], f.image, "destination")
	requireError(f.fixture, f.newOpen(2, guestIntent, Answers{}), ErrClusterVersion)
	for row := range f.attachments.All() {
		requireEqual(f.fixture, "stored role at version 1", row.Value.Role, RoleLegacy)
	}

	mustApply(f.fixture, RaiseClusterVersion{base.ClusterVersion2})
	f.requireRole(first, RoleYielded)
	mustApply(f.fixture, newMediatedWrite(source, f.image, 0, 1))
	f.open(f.newOpen(2, guestIntent, listLive(destination)), RoleReadOnly)
	next := f.open(f.newOpen(2, incomingIntent, listLive(source)), RoleDestination)
	mustApply(f.fixture, newMediatedWrite(destination, f.image, 0, 1))
	f.requireRole(source, RoleYielded)
	reader := f.attachImage(f.hosts[0], f.image, "reader")
	mustApply(f.fixture, newMediatedWrite(next, f.image, 0, 1))
	mustApply(f.fixture, newMediatedWrite(f.attachImage(f.hosts[1], f.image, "writer"), f.image, 0, 1))
	f.requireRole(reader, RoleYielded)
	requireError(f.fixture, f.newWrite(destination), ErrOwnershipLost)
}

// viewModel tracks, for random opens, writes and faults, what each user of an image has seen.
type viewModel struct {
	*imageFixture
	users    []*modelUser
	isSilent [3]bool
}

type modelUser struct {
	Requester
	hostIndex int
	// isOutdated means that another user has written since this one opened the image. A destination inherits its source's view.
	isOutdated bool
}

func TestNobodyWritesFromAnOutdatedView(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := &viewModel{imageFixture: newImageFixture(t)}
		m.returnLayout(m.hosts[0], m.image)
		m.users = []*modelUser{{Requester: m.holder}}
		t.Repeat(map[string]func(*rapid.T){"open": m.openUser, "write": m.writeAsUser, "toggle host": m.toggleHost})
	})
}

func (m *viewModel) drawHost(t *rapid.T) int {
	return rapid.IntRange(0, len(m.hosts)-1).Draw(t, "host")
}

func (m *viewModel) toggleHost(t *rapid.T) {
	index := m.drawHost(t)
	if m.isSilent[index] = !m.isSilent[index]; m.isSilent[index] {
		m.fenceHost(index)
	} else {
		m.renewKey(index)
	}
}

func (m *viewModel) askMembers() (answers Answers) {
	ownership := m.GetOwnership(m.image)
	for _, user := range m.users {
		switch {
		case !ownership.GetRole(user.Attachment).IsMember():
		case m.isSilent[user.hostIndex]:
			answers.Silent = append(answers.Silent, user.Attachment)
		default:
			answers.Live = append(answers.Live, user.Attachment)
		}
	}
	return answers
}

func (m *viewModel) openUser(t *rapid.T) {
	hostIndex, answers := m.drawHost(t), m.askMembers()
	if m.isSilent[hostIndex] {
		t.Skip("a silent host opens nothing")
	}
	command := m.newOpen(hostIndex, rapid.SampledFrom([]Intent{{}, toolIntent, guestIntent, incomingIntent}).Draw(t, "intent"), answers)
	if errors.Is(m.CheckOpenAttachment(command), ErrNoHandoff) {
		holder, _ := m.FindAttachment(m.image, m.GetOwnership(m.image).Writer)
		requireEqual(m.fixture, "the refused opener continues a guest that a tool has displaced", command.Intent == incomingIntent && holder.Kind == UserTool, true)
		return
	}
	if command.Intent == toolIntent && errors.Is(m.CheckOpenAttachment(command), ErrLiveMember) {
		return
	}
	m.users = append(m.users, &modelUser{Requester: Requester{Client: command.Client, Attachment: mustApply(m.fixture, command).ID}, hostIndex: hostIndex})
	requireEqual(m.fixture, "live members remain", len(m.askMembers().Live) >= len(answers.Live), true)
}

func (m *viewModel) writeAsUser(t *rapid.T) {
	writer, answers := rapid.SampledFrom(m.users).Draw(t, "writer"), m.askMembers()
	if m.isSilent[writer.hostIndex] {
		t.Skip("a silent host is fenced")
	}
	before := m.GetOwnership(m.image)
	write := newMediatedWrite(writer.Requester, m.image, 0, 1)
	_, err := tryApply(m.fixture, write)
	if errors.Is(err, ErrMembersUnknown) {
		_, err = tryApply(m.fixture, TakeImage{writer.Requester, m.image, answers})
	}
	role := before.GetRole(writer.Attachment)
	if err != nil {
		requireEqual(m.fixture, "a member's write fails", role.IsMember(), false)
		return
	}
	requireEqual(m.fixture, "writes from an outdated view", writer.isOutdated, false)
	for _, other := range m.users {
		isWaiting := role.IsMember() && other.Attachment > writer.Attachment && before.GetRole(other.Attachment) == RoleDestination
		other.isOutdated = other != writer && !isWaiting
		after, _ := m.FindAttachment(m.image, other.Attachment)
		requireEqual(m.fixture, "a reader outlasts the write that ends it", after.IsRevokedByWrite && after.Role != RoleRevoked, false)
		isDisplaced := slices.Contains(answers.Live, other.Attachment) && !slices.Contains(m.askMembers().Live, other.Attachment)
		requireEqual(m.fixture, "displaces a live member outside a migration", isDisplaced && role != RoleDestination, false)
	}
}
