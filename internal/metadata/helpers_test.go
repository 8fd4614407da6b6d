package metadata

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"

	"github.com/fencefs/fencefs/internal/base"
)

const (
	mebibyte     = 1 << 20
	testUnitSize = 64 * mebibyte
)

// testReporter is the part of testing.TB that rapid.T has too.
type testReporter interface {
	Helper()
	Fatalf(format string, arguments ...any)
	Cleanup(func())
}

// fixture is a state that must be consistent when its test ends.
type fixture struct {
	*State
	t testReporter
}

// newFixture returns a state with unitCount zeroed units in service.
func newFixture(t testReporter, unitCount int) *fixture {
	f := &fixture{NewState(), t}
	t.Cleanup(f.requireConsistent)
	mustApply(f, BeginTerm{Term: 1, Leader: "server0"})
	for range unitCount {
		f.addUnit(testUnitSize)
	}
	f.zeroDirtySpace()
	return f
}

func tryApply[R any](f *fixture, command Command[R]) (R, error) {
	return Execute(f.State, Header{}, command)
}

func mustApply[R any](f *fixture, command Command[R]) R {
	result, err := tryApply(f, command)
	if err != nil {
		f.t.Helper()
		f.t.Fatalf("%T%+v: %v", command, command, err)
	}
	return result
}

// requireError also verifies that the failed command changed nothing.
func requireError[R any](f *fixture, command Command[R], expected error) {
	f.t.Helper()
	before := f.encodeSnapshot()
	if _, err := tryApply(f, command); !errors.Is(err, expected) {
		f.t.Fatalf("%T%+v returned %v, expected %v", command, command, err, expected)
	}
	requireEqual(f, "state is unchanged", bytes.Equal(before, f.encodeSnapshot()), true)
}

// requireConflict returns the only conflict of command, which must be with holder.
func requireConflict[R any](f *fixture, command Command[R], holder Client) Conflict {
	f.t.Helper()
	_, err := tryApply(f, command)
	failure, ok := errors.AsType[*ConflictError](err)
	if !ok || len(failure.Conflicts) != 1 || failure.Conflicts[0].Layout.Client != holder.ID {
		f.t.Fatalf("%T%+v returned %v, expected a conflict with host %q", command, command, err, holder.Host)
	}
	return failure.Conflicts[0]
}

func requireEqual[T any](f *fixture, name string, actual, expected T) {
	f.t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		f.t.Fatalf("%s: got %+v, expected %+v", name, actual, expected)
	}
}

func (f *fixture) requireConsistent() {
	f.t.Helper()
	requireEqual(f, "problems", f.Check(), nil)
}

func (f *fixture) encodeSnapshot() []byte {
	var snapshot bytes.Buffer
	requireEqual(f, "WriteSnapshot error", f.WriteSnapshot(&snapshot), nil)
	return snapshot.Bytes()
}

func (f *fixture) addUnit(size uint64) base.UnitID {
	name := fmt.Sprint("unit", f.last.Unit+1)
	unit := mustApply(f, AddUnit{UnitSpec{Name: name, Size: size}, []Replica{{Name: name}}})
	mustApply(f, ActivateUnit{Unit: unit.ID})
	return unit.ID
}

func (f *fixture) zeroDirtySpace() {
	for _, unit := range f.ListUnits() {
		mustApply(f, MarkZeroed{Unit: unit.ID, Ranges: f.ListDirtyRanges(unit.ID, 1<<20, unit.Size)})
	}
}

func (f *fixture) connectIdentity(identity ClientIdentity) Client {
	client := mustApply(f, ExchangeID{ClientIdentity: identity})
	mustApply(f, CreateSession{Client: client.ID, Host: identity.Host, Sequence: 1, SlotCount: 4})
	client, _ = f.GetClient(client.ID)
	return client
}

func (f *fixture) connectNative(host string) Client {
	return f.connectIdentity(ClientIdentity{Host: host, Owner: "agent", Verifier: Verifier{byte(f.last.Client)}})
}

func (f *fixture) connectStock(bootCount byte) Client {
	mustApply(f, PutHost{Name: "linux", Stock: true, InitiatorName: "iqn.2027-01.test:linux"})
	return f.connectIdentity(ClientIdentity{Host: "linux", Owner: "kernel", Verifier: Verifier{bootCount}, Stock: true})
}

func (f *fixture) createImage(name string) base.FileID {
	return mustApply(f, CreateImage{Directory: RootID, Name: name, Size: 1 << 40}).ID
}

func (f *fixture) createSharedFile(name string) base.FileID {
	return mustApply(f, CreateImage{Directory: RootID, Name: name, Size: 1 << 40, Shared: true}).ID
}

func (f *fixture) attachImage(client Client, file base.FileID, owner string) Requester {
	return Requester{Client: client.ID, Attachment: mustApply(f, AttachImage{Client: client.ID, File: file, Owner: owner}).ID}
}

func (f *fixture) returnLayout(client Client, file base.FileID) {
	mustApply(f, ReturnLayout{Client: client.ID, File: file, Range: base.WholeFile(), Mode: base.IOModeAny})
}

func (f *fixture) confirmFences() {
	for _, unit := range f.ListUnits() {
		mustApply(f, ConfirmFence{Unit: unit.ID, Keys: f.fences.Keys()})
	}
}

func (f *fixture) mustGetFile(id base.FileID) File {
	f.t.Helper()
	file, err := f.GetFile(id)
	requireEqual(f, "GetFile error", err, nil)
	return file
}

// getReadState returns the state in which a reader sees one block.
func (f *fixture) getReadState(file base.FileID, block int) base.ExtentState {
	return f.MapExtents(f.mustGetFile(file), newBlockRange(block, block+1), 0)[0].State
}

func newBlockRange(first, end int) base.FileRange {
	return base.FileRange{Start: base.FileOffset(first) * base.BlockSize, End: base.FileOffset(end) * base.BlockSize}
}

func newRequester(client Client) Requester { return Requester{Client: client.ID} }

func newWriteLayout(requester Requester, file base.FileID, firstBlock, endBlock int) GetLayout {
	return GetLayout{Requester: requester, File: file, Mode: base.IOModeReadWrite, Required: newBlockRange(firstBlock, endBlock)}
}

func newReadLayout(client Client, file base.FileID, firstBlock, endBlock int) GetLayout {
	return GetLayout{Requester: newRequester(client), File: file, Mode: base.IOModeRead, Required: newBlockRange(firstBlock, endBlock)}
}

func newMediatedWrite(requester Requester, file base.FileID, firstBlock, endBlock int) PrepareWrite {
	return PrepareWrite{Requester: requester, File: file, Range: newBlockRange(firstBlock, endBlock)}
}

func newCommit(client Client, file base.FileID, firstBlock, endBlock int) CommitLayout {
	return CommitLayout{Client: client.ID, File: file, Ranges: []base.FileRange{newBlockRange(firstBlock, endBlock)}}
}
