package metadata

import (
	"testing"

	"github.com/fencefs/fencefs/internal/base"
)

// newOrphanFixture returns the newest version at which a native client leaves orphans in such a file.
func newOrphanFixture(t *testing.T, unitCount int, isImage bool) *fixture {
	if isImage {
		return newFixture(t, unitCount)
	}
	return newVersion6Fixture(t, unitCount)
}

// fenceWriter leaves an orphan under block 5 of a new image or ordinary file, and returns its storage.
func (f *fixture) fenceWriter(isImage bool) (file base.FileID, writer Requester, storage base.DeviceOffset) {
	client := f.connectNative("host0")
	if writer = newRequester(client); isImage {
		file = f.createImage("image")
		writer = f.attachImage(client, file, "vm")
	} else {
		file = f.createSharedFile("file")
	}
	storage = mustApply(f, newWriteLayout(writer, file, 5, 6)).Extents[0].Clip(newBlockRange(5, 6)).Storage
	allocatedBytes := f.GetAllocatedBytes(file)
	mustApply(f, RenewKey{client.ID, client.Key})
	f.confirmFences()
	f.requireConsistent()
	requireEqual(f, "allocated bytes after the fence", f.GetAllocatedBytes(file), allocatedBytes)
	requireEqual(f, "state of the orphan", f.getReadState(file, 5), base.NoneData)
	return file, writer, storage
}

func TestFencedWriterResumesInItsOwnExtent(t *testing.T) {
	for _, isImage := range []bool{false, true} {
		f := newOrphanFixture(t, 1, isImage)
		file, writer, storage := f.fenceWriter(isImage)
		writer.Resume = true
		extent := mustApply(f, newWriteLayout(writer, file, 5, 6)).Extents[0].Clip(newBlockRange(5, 6))
		requireEqual(f, "extent", extent, base.Extent{Range: newBlockRange(5, 6), Storage: storage, Unit: 1, State: base.ReadWriteData})
	}
}

func TestOrphanIsNeverGivenToAnotherWriter(t *testing.T) {
	for _, isImage := range []bool{false, true} {
		for _, prepare := range []func(*fixture, Requester, base.FileID){
			func(*fixture, Requester, base.FileID) {},
			func(f *fixture, other Requester, file base.FileID) { mustApply(f, newMediatedWrite(other, file, 5, 6)) },
			func(f *fixture, other Requester, file base.FileID) {
				mustApply(f, Deallocate{other, file, newBlockRange(1<<20, 1<<20+1)}) // It takes an image.
			},
		} {
			f := newOrphanFixture(t, 1, isImage)
			file, _, storage := f.fenceWriter(isImage)
			client := f.connectNative("host1")
			other := newRequester(client)
			if isImage {
				other = f.attachImage(client, file, "vm")
			}
			prepare(f, other, file)
			if extent := mustApply(f, newWriteLayout(other, file, 5, 6)).Extents[0]; extent.Clip(newBlockRange(5, 6)).Storage == storage {
				t.Errorf("the next writer got the orphan at storage offset %d", storage)
			}
		}
	}
}

func TestVersion2RelocationFreesOrphans(t *testing.T) {
	f := newFixture(t, 1)
	f.last.ClusterVersion = base.ClusterVersion2
	file, _, _ := f.fenceWriter(true)
	mustApply(f, BeginRelocation{File: file, Destination: f.addUnit(testUnitSize), MaxBytes: mebibyte})
	requireEqual(f, "files on the old unit", len(f.ListUnitFiles(1)), 0)
}

func TestVersion1FenceFreesUncommittedExtents(t *testing.T) {
	f := &fixture{NewVersion1State(), t}
	f.addUnit(testUnitSize)
	f.zeroDirtySpace()
	client, file := f.connectNative("host0"), f.createSharedFile("file")
	mustApply(f, newWriteLayout(newRequester(client), file, 5, 6))
	mustApply(f, RenewKey{client.ID, client.Key})
	f.confirmFences()
	requireEqual(f, "allocated bytes", f.GetAllocatedBytes(file), 0)
}

func TestHolderThatReplaysNothingNeverSeesItsOrphans(t *testing.T) {
	f := newFixture(t, 1)
	image, writer, _ := f.fenceWriter(true)
	mustApply(f, newWriteLayout(writer, image, 8192, 8193))
	requireEqual(f, "state of the orphan", f.getReadState(image, 5), base.NoneData)
}

func TestRelocationKeepsTheSpaceOfAnOrphan(t *testing.T) {
	for _, isImage := range []bool{false, true} {
		f := newOrphanFixture(t, 2, isImage)
		file, _, _ := f.fenceWriter(isImage)
		allocatedBytes, destination := f.GetAllocatedBytes(file), 3-f.mustGetFile(file).HomeUnit
		mustApply(f, BeginRelocation{File: file, Destination: destination})
		requireEqual(f, "allocated bytes", f.GetAllocatedBytes(file), allocatedBytes)
		requireEqual(f, "bytes on the source", f.GetBytesOutsideUnit(file, destination), 0)
	}
}

func TestGrantBreaksAClaimOnlyInItsRequiredBlocks(t *testing.T) {
	f := newFixture(t, 1)
	file, fenced := f.createSharedFile("file"), f.connectNative("host0")
	mustApply(f, newWriteLayout(newRequester(fenced), file, 0, 256))
	mustApply(f, RenewKey{fenced.ID, fenced.Key})
	f.confirmFences()
	grant := newWriteLayout(newRequester(f.connectNative("host1")), file, 5, 6)
	grant.Range = base.WholeFile()
	mustApply(f, grant)
	mustApply(f, newWriteLayout(Requester{Client: fenced.ID, Resume: true}, file, 100, 101))
	requireError(f, newWriteLayout(Requester{Client: fenced.ID, Resume: true}, file, 5, 6), ErrOwnershipLost)
}
