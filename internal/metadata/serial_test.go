package metadata

import (
	"testing"

	"github.com/fencefs/fencefs/internal/base"
)

func TestOnlyNewImagesGetHashedSerialNumbers(t *testing.T) {
	f := &fixture{NewVersion1State(), t}
	mustApply(f, RaiseClusterVersion{base.ClusterVersion6})
	existing := f.createImage("existing")
	mustApply(f, RaiseClusterVersion{base.ClusterVersion7})
	imported := f.createImage("imported")
	requireEqual(f, "the existing image has a hashed serial number", f.mustGetFile(existing).HasHashedSerial, false)
	requireEqual(f, "the new image has a hashed serial number", f.mustGetFile(imported).HasHashedSerial, true)
	mustApply(f, Rename{SourceDirectory: RootID, SourceName: "imported", TargetDirectory: RootID, TargetName: "existing", InheritsSettings: true})
	requireEqual(f, "the replacement has a hashed serial number", f.mustGetFile(imported).HasHashedSerial, false)
}

func TestNoCommandLeavesAPartialSector(t *testing.T) {
	const partialSize = base.BlockSize + base.SectorSize
	f := newFixture(t, 1)
	requireError(f, CreateImage{Directory: RootID, Name: "large", Size: partialSize, SectorSize: base.BlockSize}, ErrInvalid)
	image := mustApply(f, CreateImage{Directory: RootID, Name: "large", Size: base.BlockSize, SectorSize: base.BlockSize})
	requireError(f, ResizeImage{File: image.ID, Size: partialSize}, ErrInvalid)
	requireError(f, SetAttributes{File: image.ID, Attributes: Attributes{Size: new(uint64(partialSize))}}, ErrInvalid)
	mustApply(f, CreateImage{Directory: RootID, Name: "imported", Size: partialSize})
	requireError(f, Rename{SourceDirectory: RootID, SourceName: "imported", TargetDirectory: RootID, TargetName: "large", InheritsSettings: true}, ErrInvalid)
	mustApply(f, ResizeImage{File: image.ID, Size: 2 * base.BlockSize})
}
