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
