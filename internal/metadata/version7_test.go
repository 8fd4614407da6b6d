package metadata

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
)

func newVersion6Fixture(t *testing.T, unitCount int) *fixture {
	f := newFixture(t, unitCount)
	f.last.ClusterVersion = base.ClusterVersion6
	return f
}

func TestRiseToVersion7PadsImagesToWholeSectors(t *testing.T) {
	f := newVersion6Fixture(t, 1)
	create := func(size uint64, isShared bool) base.FileID {
		return mustApply(f, CreateImage{Directory: RootID, Name: fmt.Sprint(size, isShared), Size: size, Shared: isShared}).ID
	}
	staleImage := f.mustGetFile(create(700, false))
	staleImage.Tail.StaleCount++
	f.files.Set(staleImage.ID, staleImage)
	expectedSizes := map[base.FileID]uint64{
		create(1, false): 512, create(4097, false): 4608, create(1024, false): 1024, create(1000, true): 1000, staleImage.ID: 700,
	}
	mustApply(f, RaiseClusterVersion{base.ClusterVersion7})
	for id, expected := range expectedSizes {
		requireEqual(f, "size", f.mustGetFile(id).Size, expected)
	}
	asksForResize := func(event Event) bool {
		return event.Subject == "700 false" && strings.Contains(event.Cause, "image resize")
	}
	requireEqual(f, "an event names the image that is not padded", slices.ContainsFunc(f.ListEvents(0), asksForResize), true)
}

func TestRiseToVersion7NamesTheFilesOnThirdPartyUnitsOfVersion1(t *testing.T) {
	upgraded := base.History{ID: 1, IsUpgraded: true}
	for name, test := range map[string]struct {
		history      base.History
		isThirdParty bool
		incarnation  uint64
		isNamed      bool
	}{
		"without a history": {isThirdParty: true, isNamed: true},
		"upgraded":          {history: upgraded, isThirdParty: true, isNamed: true},
		"restored":          {history: base.NewSuccessorHistory(upgraded), isThirdParty: true, isNamed: true},
		"founded later":     {history: base.History{ID: 1}, isThirdParty: true},
		"added later":       {history: upgraded, isThirdParty: true, incarnation: 1},
		"own unit":          {history: upgraded},
	} {
		f := newVersion6Fixture(t, 1)
		image := f.createImage("image")
		mustApply(f, newMediatedWrite(f.attachImage(f.connectNative("host0"), image, "vm"), image, 0, 1))
		unit, _ := f.GetUnit(1)
		unit.ThirdParty, unit.Incarnation, f.last.History = test.isThirdParty, test.incarnation, test.history
		f.units.Set(unit.ID, unit)
		mustApply(f, RaiseClusterVersion{base.ClusterVersion7})
		namesImage := func(event Event) bool { return event.Kind == EventUpgrade && strings.Contains(event.Detail, "image") }
		requireEqual(f, name, slices.ContainsFunc(f.ListEvents(0), namesImage), test.isNamed)
	}
}

func TestClaimOfVersion6OutlastsTheRise(t *testing.T) {
	f := newVersion6Fixture(t, 1)
	writer, file := f.connectNative("host1"), f.createSharedFile("file")
	owner := f.claimBlocks(file, 0, 3)
	f.setRemainingUsage(ResourceRanges, 0)
	f.grantWithoutAllocation(writer, file, 1, 2)
	requireEqual(f, "bitmap count", f.claimBitmaps.Len(), 1)
	mustApply(f, RaiseClusterVersion{base.ClusterVersion7})
	for block, expected := range []bool{true, false, true} {
		requireEqual(f, "replay is admitted", f.canReplay(owner, file, newBlockRange(block, block+1)), expected)
	}
}

func TestFullClaimGetsNoBitmapAndAdmitsNoReplayOverAnotherWriter(t *testing.T) {
	f := newFixture(t, 1)
	writer, file := f.connectNative("host1"), f.createSharedFile("file")
	owner := f.claimBlocks(file, 0, 3)
	f.setRemainingUsage(ResourceRanges, 0)
	f.grantWithoutAllocation(writer, file, 1, 2)
	requireEqual(f, "bitmap count", f.claimBitmaps.Len(), 0)
	requireEqual(f, "replay is admitted", f.canReplay(owner, file, newBlockRange(1, 2)), false)
}

func TestFenceFreesUncommittedExtentsOfAnOrdinaryFile(t *testing.T) {
	f := newFixture(t, 1)
	client, file := f.connectNative("host0"), f.createSharedFile("file")
	mustApply(f, newWriteLayout(newRequester(client), file, 5, 6))
	mustApply(f, RenewKey{client.ID, client.Key})
	f.confirmFences()
	requireEqual(f, "allocated bytes", f.GetAllocatedBytes(file), 0)
}

func TestHostKeepsOnlyItsNewestClaims(t *testing.T) {
	f := newVersion6Fixture(t, 1)
	oldest, _, _ := f.fenceWriter(false)
	mustApply(f, RaiseClusterVersion{base.ClusterVersion7})
	neighbor, neighborsFile := f.connectNative("host00"), f.createSharedFile("neighbor")
	f.grantWithoutAllocation(neighbor, neighborsFile, 0, 1)
	mustApply(f, BeginFence{Key: neighbor.Key})

	var files []base.FileID
	for range 3 {
		client := f.connectNative("host0")
		for range maxClaimsPerHost / 2 {
			files = append(files, f.createSharedFile(fmt.Sprint("file", len(files))))
			f.grantWithoutAllocation(client, files[len(files)-1], 0, 1)
		}
		mustApply(f, BeginFence{Key: client.Key})
		f.confirmFences()
	}
	requireEqual(f, "usage", f.GetHostUsage("host0", ResourceLayouts), maxClaimsPerHost)
	for index, file := range files {
		requireEqual(f, "the claim exists", f.claims.HasGroup(file), index >= maxClaimsPerHost/2)
	}
	requireEqual(f, "bytes under the claim of version 6", f.GetAllocatedBytes(oldest), 0)
	requireEqual(f, "another host's claim exists", f.claims.HasGroup(neighborsFile), true)
}

func TestSuccessorWithoutTheRetainedWritesEndsTheClaimsOfItsOwner(t *testing.T) {
	for id, isKept := range map[base.RetentionID]bool{1: true, 2: false} {
		f := newFixture(t, 1)
		client, file := f.connectNative("host0"), f.createSharedFile("file")
		mustApply(f, SetRetentionID{client.ID, 1})
		f.grantWithoutAllocation(client, file, 0, 1)
		mustApply(f, BeginFence{Key: client.Key})
		f.confirmFences()
		mustApply(f, SetRetentionID{f.connectNative("host0").ID, id})
		requireEqual(f, "the claim exists", f.claims.HasGroup(file), isKept)
	}
}
