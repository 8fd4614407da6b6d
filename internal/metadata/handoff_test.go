package metadata

import (
	"errors"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
)

func TestGuestFromBeforeClusterVersion4CountsAsAFormerGuest(t *testing.T) {
	for _, hasEnded := range []bool{false, true} {
		f := &imageFixture{fixture: newFixture(t, 1)}
		f.last.ClusterVersion = base.ClusterVersion2
		f.image, f.hosts = f.createImage("image"), [3]Client{f.connectNative("host0"), f.connectNative("host1")}
		former := f.open(f.newOpen(0, guestIntent, Answers{}), RoleHolder)
		f.last.ClusterVersion = base.ClusterVersion4
		if hasEnded {
			f.endAttachment(f.ListAttachments(f.image)[0])
		}
		command := f.newOpen(1, incomingIntent, listLive(former))
		mustApply(f.fixture, f.newWrite(Requester{Client: command.Client, Attachment: mustApply(f.fixture, command).ID}))
		requireEqual(f.fixture, "HasFormerGuest", f.GetOwnership(f.image).HasFormerGuest, true)
	}
}

func TestRestartOfAnOldSourceMarksItsDestination(t *testing.T) {
	for _, retentionID := range []base.RetentionID{0, 1} {
		f := &imageFixture{fixture: newFixture(t, 1)}
		f.last.ClusterVersion = base.ClusterVersion5
		f.image, f.hosts = f.createImage("image"), [3]Client{f.connectNative("host0"), f.connectNative("host1")}
		command := f.newOpen(0, guestIntent, Answers{})
		destination := f.open(f.newOpen(1, incomingIntent, listLive(f.open(command, RoleHolder))), RoleDestination)
		command.Client, command.MustResume = f.connectNative("host0").ID, true
		if retentionID != 0 {
			mustApply(f.fixture, SetRetentionID{command.Client, retentionID})
		}
		f.open(command, RoleHolder)
		attachment, _ := f.FindAttachment(f.image, destination.Attachment)
		requireEqual(f.fixture, "HasRestartedSource", attachment.HasRestartedSource, retentionID == 0)
	}
}

// The leader proposes the start behind a return that is not applied yet, and that may release nothing.
func TestDestinationStartsOnlyAfterItsSourceHasReturnedItsLayout(t *testing.T) {
	f := newImageFixture(t)
	destination := f.addDestination()
	mustApply(f.fixture, f.newWrite(f.holder))
	start := StartDestination{f.image, destination.Attachment}
	requireEqual(f.fixture, "CheckStartDestination finds a conflict", errors.As(f.CheckStartDestination(start), new(*ConflictError)), true)
	requireConflict(f.fixture, start, f.hosts[0])
	f.requireRole(destination, RoleDestination)

	f.returnLayout(f.hosts[0], f.image)
	requireEqual(f.fixture, "error of CheckStartDestination", f.CheckStartDestination(start), nil)
	mustApply(f.fixture, start)
	f.requireRole(destination, RoleHolder)
}
