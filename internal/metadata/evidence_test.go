package metadata

import (
	"fmt"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/require"
)

func (f *imageFixture) getEvidence() base.ImageEvidence {
	evidence, err := f.GetEvidence(f.image, f.hosts[0], "owner1", "vm")
	require.NoError(f.t.(*testing.T), err)
	return evidence
}

func TestEveryChangeOfAnImageChangesItsEvidence(t *testing.T) {
	for _, version := range []base.ClusterVersion{base.ClusterVersion6, base.ClusterVersion7} {
		t.Run(fmt.Sprint(version), func(t *testing.T) {
			f := &imageFixture{fixture: newFixture(t, 1)}
			f.last.ClusterVersion, f.image = version, f.createImage("image")
			for index := range f.hosts {
				f.hosts[index] = f.connectNative(fmt.Sprint("host", index))
			}
			f.holder = f.open(f.newOpen(0, guestIntent, Answers{}), RoleHolder)
			mustApply(f.fixture, newMediatedWrite(f.holder, f.image, 0, 1))
			written := f.getEvidence()
			requireEqual(f.fixture, "writer", written.Generation.Writer, written.Attachment)

			f.replaceHolder()
			taken := f.getEvidence()
			requireEqual(f.fixture, "generation after a take", taken.Generation, written.Generation)
			requireEqual(f.fixture, "revoked attachment", taken.Attachment, 0)
			requireEqual(f.fixture, "source", taken.Source, f.holder.Attachment)
			f.requireLoggedWrite(f.holder)
			requireEqual(f.fixture, "next writer", f.getEvidence().Generation.Writer, f.holder.Attachment)
			requireEqual(f.fixture, "identity after a write", f.getEvidence().Identity, written.Identity)

			_, err := Execute(f.State, Header{Time: oneSecond}, ResizeImage{File: f.image, Size: base.BlockSize, AllowShrink: true, Force: true})
			require.NoError(t, err)
			shrunk := f.getEvidence()
			requireEqual(f.fixture, "a shrink keeps the identity", shrunk.Identity == written.Identity, false)
			mustApply(f.fixture, RaiseClusterVersion{base.ClusterVersion7})
			requireEqual(f.fixture, "evidence after the upgrade", f.getEvidence(), shrunk)
			_, err = f.PrepareRestore(f.newRestoreInput(nil))
			require.NoError(t, err)
			requireEqual(f.fixture, "a restore keeps the identity", f.getEvidence().Identity == shrunk.Identity, false)
		})
	}
}

func TestRestorePermissionEndsWithItsUseOrAWrite(t *testing.T) {
	f := newImageFixture(t)
	mustApply(f.fixture, newMediatedWrite(f.holder, f.image, 0, 1))
	requireConflict(f.fixture, AllowRestore{f.image}, f.hosts[0])
	f.returnLayout(f.hosts[0], f.image)
	use := UseRestorePermission{File: f.image, Host: "host1", Owner: "restored"}
	mustApply(f.fixture, AllowRestore{f.image})
	f.requireLoggedWrite(f.holder)
	requireError(f.fixture, use, ErrNoHandoff)

	mustApply(f.fixture, AllowRestore{f.image})
	requireEqual(f.fixture, "permission", f.getEvidence().IsRestoreAllowed, true)
	mustApply(f.fixture, use)
	mustApply(f.fixture, use) // The reply may have been lost.
	use.Owner = "second"
	requireError(f.fixture, use, ErrNoHandoff)
}

func TestReplacedDiskReplacesTheRecordOfItsGuest(t *testing.T) {
	f := newImageFixture(t)
	newDisk := func(name string, file base.FileID) base.GuestDisk {
		return base.GuestDisk{Name: name, Identity: base.DiskIdentity{File: file}}
	}
	for _, step := range []struct{ disks, expected []base.GuestDisk }{
		{[]base.GuestDisk{newDisk("a", 1), newDisk("b", 2)}, []base.GuestDisk{newDisk("a", 1), newDisk("b", 2)}},
		{[]base.GuestDisk{newDisk("c", 3)}, []base.GuestDisk{newDisk("c", 3), newDisk("a", 1), newDisk("b", 2)}},
		{[]base.GuestDisk{newDisk("b", 4)}, []base.GuestDisk{newDisk("b", 4)}},
		{[]base.GuestDisk{{Name: "b", IsWritable: true}}, []base.GuestDisk{{Name: "b", IsWritable: true}}},
	} {
		command := RecordGuestDisks{"vm", step.disks}
		requireEqual(f.fixture, "recorded before", f.HasGuestDisks(command), false)
		mustApply(f.fixture, command)
		requireEqual(f.fixture, "recorded afterwards", f.HasGuestDisks(command), true)
		requireEqual(f.fixture, "disks", f.getEvidence().GuestDisks, step.expected)
	}
	requireError(f.fixture, RecordGuestDisks{}, ErrInvalid)
	for index := f.guestDisks.Len(); index < maxRecordedGuestCount; index++ {
		f.guestDisks.Set(fmt.Sprint("guest", index), nil)
	}
	mustApply(f.fixture, RecordGuestDisks{GuestID: "~last"})
	requireEqual(f.fixture, "guest count", f.guestDisks.Len(), maxRecordedGuestCount)
}
