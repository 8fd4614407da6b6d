package metadata

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
)

// requestSender sends the commands of a client on the first slot of its session.
type requestSender struct {
	*fixture
	request RequestID
}

func (f *fixture) newSender(host string) *requestSender {
	return &requestSender{f, RequestID{Session: f.connectNative(host).LastSession.ID}}
}

func sendRequest[R any](s *requestSender, command Command[R]) error {
	s.request.Sequence++
	_, err := Execute(s.State, Header{Request: s.request}, command)
	return err
}

func newLongSymlink(index int64) Create {
	return Create{Directory: RootID, Name: fmt.Sprint("link", index), Type: TypeSymlink, SymlinkTarget: strings.Repeat("x", MaxSymlinkLength-1)}
}

// setRemainingUsage leaves host0 only remaining of resource until the test ends.
func (f *fixture) setRemainingUsage(resource Resource, remaining int64) {
	const host = "host0"
	addition := resource.Limit() - remaining - f.GetHostUsage(host, resource)
	f.tallies.hostUsage[resource].Add(host, addition)
	f.t.Cleanup(func() { f.tallies.hostUsage[resource].Add(host, -addition) })
}

func TestFilesPerHostAreLimitedAcrossSnapshots(t *testing.T) {
	const linkWeight = 16
	f := newFixture(t, 1)
	sender := f.newSender("host0")
	for index := range ResourceFiles.Limit() / linkWeight {
		requireEqual(f, "error", sendRequest(sender, newLongSymlink(index)), nil)
	}
	restored, err := ReadSnapshot(bytes.NewReader(f.encodeSnapshot()))
	requireEqual(f, "ReadSnapshot error", err, nil)
	f.State = restored

	image := CreateImage{Directory: RootID, Name: "image"}
	for name, err := range map[string]error{
		"create": sendRequest(sender, Create{Directory: RootID, Name: "file", Type: TypeRegular}),
		"link":   sendRequest(sender, Link{File: f.last.File, Directory: RootID, Name: "link"}),
		"open":   sendRequest(sender, OpenFile{Client: sender.request.Session.Client(), Access: ShareRead, Directory: RootID, Name: "file", CreateMode: CreateGuarded}),
	} {
		requireEqual(f, name+" is refused", errors.Is(err, ErrLimit), true)
	}
	requireError(f, CreateImageForHost{"host0", image}, ErrLimit)
	mustApply(f, image)
	requireEqual(f, "another host's error", sendRequest(f.newSender("host1"), newLongSymlink(-1)), nil)
	requireEqual(f, "rename error", sendRequest(sender, Rename{RootID, "link0", RootID, "renamed", false, false, false}), nil)
	mustApply(f, Remove{Directory: RootID, Name: "renamed"})
	requireEqual(f, "error after a removal", sendRequest(sender, newLongSymlink(0)), nil)
}

func TestClusterLimitReducesTheLimitOfEachHost(t *testing.T) {
	const linkWeight = 16
	f := &fixture{NewVersion1State(), t}
	t.Cleanup(f.requireConsistent)
	mustApply(f, RaiseClusterVersion{base.ClusterVersion7})
	sender, linkCount := f.newSender("host0"), ResourceFiles.GetReducedLimit()/linkWeight
	for index := range linkCount {
		requireEqual(f, "error", sendRequest(sender, newLongSymlink(index)), nil)
	}
	otherUsage := ResourceFiles.GetClusterLimit() - f.GetClusterUsage(ResourceFiles)
	f.tallies.hostUsage[ResourceFiles].Add("other hosts", otherUsage)
	requireEqual(f, "error at version 7", sendRequest(sender, newLongSymlink(linkCount)), nil)

	mustApply(f, RaiseClusterVersion{base.ClusterVersion8})
	requireEqual(f, "is refused at the cluster's limit", errors.Is(sendRequest(sender, newLongSymlink(-1)), ErrLimit), true)
	requireEqual(f, "error of a host below the reduced limit", sendRequest(f.newSender("host1"), newLongSymlink(-2)), nil)
	f.tallies.hostUsage[ResourceFiles].Add("other hosts", -otherUsage)
	requireEqual(f, "error below the cluster's limit", sendRequest(sender, newLongSymlink(-1)), nil)
}

func TestSlotsAndStoredResultsPerHostAreLimited(t *testing.T) {
	f := newFixture(t, 0)
	sender := f.newSender("host0")
	f.setRemainingUsage(ResourceSlots, 1)
	session := CreateSession{Client: sender.request.Session.Client(), Host: "host0", Sequence: 2, SlotCount: 2}
	requireError(f, session, ErrLimit)

	f.setRemainingUsage(ResourceReplyBytes, 0)
	requireEqual(f, "first operation's error", sendRequest(sender, newLongSymlink(0)), nil)
	second := sender.request
	second.OperationIndex++
	_, err := Execute(f.State, Header{Request: second}, newLongSymlink(1))
	requireEqual(f, "second operation is refused", errors.Is(err, ErrLimit), true)
	requireEqual(f, "next request's error", sendRequest(sender, newLongSymlink(1)), nil)
}

func TestLockRangesPerHostAreLimited(t *testing.T) {
	f := newFixture(t, 1)
	client, file := f.connectNative("host0"), f.createSharedFile("file")
	open := mustApply(f, OpenFile{Client: client.ID, File: file, Access: ShareBoth}).StateID
	lock := StateID{Number: mustApply(f, LockRange{client.ID, file, open, "owner", newBlockRange(0, 3), true}).Number}
	f.setRemainingUsage(ResourceRanges, -1)
	requireError(f, LockRange{client.ID, file, open, "other", newBlockRange(4, 5), true}, ErrLimit)
	requireError(f, UnlockRange{client.ID, file, lock, newBlockRange(1, 2)}, ErrLimit)
	mustApply(f, UnlockRange{client.ID, file, lock, newBlockRange(0, 1)})
}

// grantWithoutAllocation grants client the blocks up to endBlock for writing.
func (f *fixture) grantWithoutAllocation(client Client, file base.FileID, firstBlock, endBlock int) {
	request := newWriteLayout(newRequester(client), file, firstBlock, endBlock)
	request.SkipAllocation = true
	mustApply(f, request)
}

func TestReturnsDoNotSplitALayoutPastItsLimit(t *testing.T) {
	const blockCount = 2*MaxRangesPerStateID + 64
	f := newFixture(t, 1)
	client, file := f.connectNative("host0"), f.createSharedFile("file")
	f.grantWithoutAllocation(client, file, 0, blockCount)
	for block := 1; block < blockCount-1; block += 2 {
		mustApply(f, ReturnLayout{Client: client.ID, File: file, Range: newBlockRange(block, block+1), Mode: base.IOModeAny})
	}
	layout, _ := f.FindLayout(client.ID, file)
	requireEqual(f, "range count", layout.countRanges(), MaxRangesPerStateID-1)
	requireConflict(f, newWriteLayout(newRequester(f.connectNative("host1")), file, blockCount-3, blockCount-2), client)
	f.returnLayout(client, file)
	requireEqual(f, "ranges after a whole return", f.GetHostUsage("host0", ResourceRanges), 0)
}

func TestOtherWritersDoNotSplitAClaimPastItsLimit(t *testing.T) {
	f := newFixture(t, 1)
	f.last.ClusterVersion = base.ClusterVersion3 // It has no claim bitmaps.
	fenced, writer, file := f.connectNative("host0"), f.connectNative("host1"), f.createSharedFile("file")
	f.grantWithoutAllocation(fenced, file, 0, 8)
	mustApply(f, BeginFence{Key: fenced.Key})
	f.confirmFences()
	f.setRemainingUsage(ResourceRanges, 0)
	f.grantWithoutAllocation(writer, file, 3, 4)
	remaining, _ := f.claims.Get(file, fenced.getOwnerID())
	requireEqual(f, "claim", remaining.Ranges, RangeSet{newBlockRange(4, 8)})
}

func TestLimitsDoNotChangeTheReplayOfVersion1(t *testing.T) {
	f := &fixture{NewVersion1State(), t}
	t.Cleanup(f.requireConsistent)
	sender := f.newSender("host0")
	f.setRemainingUsage(ResourceOpens, 0)
	open := OpenFile{Client: sender.request.Session.Client(), Access: ShareRead, Directory: RootID, Name: "file", CreateMode: CreateUnchecked}
	requireEqual(f, "error", sendRequest(sender, open), nil)
	requireEqual(f, "charged files", f.GetHostUsage("host0", ResourceFiles), 0)
	mustApply(f, RaiseClusterVersion{base.ClusterVersion2})
	open.Owner = "another"
	requireError(f, open, ErrLimit)
}

func TestSlotAcceptsCommandsWhileItsSequenceNumberWraps(t *testing.T) {
	f := newFixture(t, 0)
	sender := f.newSender("host0")
	requireEqual(f, "first error", sendRequest(sender, newLongSymlink(0)), nil)
	sender.request.Sequence = math.MaxInt32 + 2
	requireEqual(f, "error after 2^31 unlogged requests", sendRequest(sender, newLongSymlink(1)), nil)
	for range math.MaxUint32 / SlotLogInterval {
		sender.request.Sequence += SlotLogInterval - 1
		requireEqual(f, "AdvanceSlot error", sendRequest(sender, AdvanceSlot{}), nil)
	}
	sender.request.Sequence -= 2
	requireEqual(f, "a delayed request is refused", errors.Is(sendRequest(sender, newLongSymlink(2)), ErrMisordered), true)
}

func TestPanicInACommandChangesNothing(t *testing.T) {
	f := newFixture(t, 0)
	command := Create{Directory: RootID, Name: "name", Type: TypeRegular}
	code := getOpcode(command)
	original := commandTypes[code]
	t.Cleanup(func() { commandTypes[code] = original })
	commandTypes[code].execute = func(s *State, body []byte) (any, error) {
		result, _ := original.execute(s, body)
		panic(result)
	}
	requireError(f, command, ErrInternal)
	commandTypes[code] = original
	mustApply(f, command)
}

func TestImageCanBeTakenAtTheLimitOfLayouts(t *testing.T) {
	f := newFixture(t, 1)
	client, image := f.connectNative("host0"), f.createImage("image")
	f.tallies.hostUsage[ResourceLayouts].Add(client.Host, ResourceLayouts.Limit())
	defer f.tallies.hostUsage[ResourceLayouts].Add(client.Host, -ResourceLayouts.Limit())
	requireError(f, newWriteLayout(newRequester(client), f.createSharedFile("file"), 0, 1), ErrLimit)
	mustApply(f, newWriteLayout(f.attachImage(client, image, "vm"), image, 0, 1))
}

func TestAllocationScansABoundedNumberOfLayouts(t *testing.T) {
	f := newFixture(t, 2)
	client, other := f.connectNative("host0"), f.connectNative("host1")
	file := mustApply(f, CreateImage{Directory: RootID, Name: "file", Size: 1 << 40, Shared: true, Placement: Placement{ExtentSize: base.BlockSize}}).ID
	grant := newWriteLayout(newRequester(other), file, 0, 2*maxProvisionalExtentsPerHost)
	grant.SkipAllocation = true
	mustApply(f, grant)
	for index := range maxProvisionalExtentsPerHost {
		mustApply(f, newWriteLayout(newRequester(other), file, 2*index, 2*index+1))
	}
	requireEqual(f, "a host with few layouts gets provisional extents", f.mayAddProvisionalExtents(client.Host), true)
	for index := range maxCountedLayouts {
		mustApply(f, newReadLayout(client, f.createSharedFile(fmt.Sprint(index)), 0, 1))
	}
	requireEqual(f, "a host with many layouts gets provisional extents", f.mayAddProvisionalExtents(client.Host), false)
}
