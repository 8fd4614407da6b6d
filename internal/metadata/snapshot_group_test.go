package metadata

import (
	"testing"

	"github.com/fencefs/fencefs/internal/base"
)

func TestSnapshotsOfAGuestShowOneMoment(t *testing.T) {
	f := newImageFixture(t)
	mustApply(f.fixture, newMediatedWrite(f.holder, f.image, 0, 1))
	f.returnLayout(f.hosts[0], f.image)
	data := f.createImage("data")
	prepare := PrepareSnapshots{[]SnapshotSpec{{Image: data, Name: "night", IncludesGuest: true}}}
	commit := CommitSnapshots{Snapshots: mustApply(f.fixture, prepare)}

	t.Log("the guest of the other image opens this one before the commit")
	mustApply(f.fixture, OpenAttachment{Client: f.hosts[0].ID, File: data, Owner: "data", Intent: guestIntent})
	requireError(f.fixture, commit, ErrInvalid)

	t.Log("the other image's snapshot suffices until its next write")
	f.createSnapshot(f.image, "night")
	_, err := Execute(f.Clone(), Header{}, commit)
	requireEqual(f.fixture, "error", err, nil)
	f.requireLoggedWrite(f.holder)
	requireError(f.fixture, commit, ErrInvalid)
}

func TestSnapshotsOfATrustedDiskGetNewContentIDs(t *testing.T) {
	f := newFixture(t, 2)
	var snapshots [2]File
	var units [len(snapshots)]base.UnitID
	for index, name := range []string{"first", "second"} {
		image := f.createImage(name)
		units[index] = f.writeExtent(image, 0).Unit
		snapshots[index] = f.mustGetFile(f.createSnapshot(image, "base"))
	}
	_, err := Execute(f.State, Header{Time: 1}, RenewContentIDs{Unit: units[0]})
	requireEqual(f, "error", err, nil)
	for index, snapshot := range snapshots {
		requireEqual(f, "the id is kept", f.mustGetFile(snapshot.ID).Layering.ContentID == snapshot.Layering.ContentID, index == 1)
	}
}
