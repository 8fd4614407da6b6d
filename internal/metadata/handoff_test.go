package metadata

import (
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
