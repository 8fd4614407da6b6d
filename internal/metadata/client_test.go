package metadata

import (
	"errors"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
)

func TestRetriedRequestIsAppliedOnce(t *testing.T) {
	f := newFixture(t, 0)
	session := f.connectNative("host0").LastSession.ID
	create := Create{Directory: RootID, Name: "file", Type: TypeRegular}
	first, second := Header{Request: RequestID{session, 0, 7, 2}}, Header{Request: RequestID{session, 0, 9, 2}}

	original, _ := Execute(f.State, first, create)
	retried, err := Execute(f.State, first, create)
	requireEqual(f, "error of the retry", err, nil)
	requireEqual(f, "result of the retry", retried, original)
	stored, _ := FindResult(f.State, first.Request, create)
	requireEqual(f, "stored result", stored, original)

	_, err = Execute(f.State, second, Remove{Directory: RootID, Name: "file"})
	requireEqual(f, "error of the next request", err, nil)
	_, err = Execute(f.State, first, create)
	requireEqual(f, "delayed duplicate is misordered", errors.Is(err, ErrMisordered), true)
	mustApply(f, DestroySession{session})
	_, err = Execute(f.State, first, create)
	requireEqual(f, "error after the session is destroyed", err, ErrBadSession)
}

func TestClientLifecycle(t *testing.T) {
	f := newFixture(t, 0)
	client := f.connectNative("host0")
	requireEqual(f, "client id of a repeated EXCHANGE_ID", mustApply(f, ExchangeID{ClientIdentity: client.ClientIdentity}).ID, client.ID)
	retry := CreateSession{Client: client.ID, Host: "host0", Sequence: 1, SlotCount: 4}
	requireEqual(f, "session of a retry", mustApply(f, retry).ID, client.LastSession.ID)
	requireError(f, CreateSession{Client: client.ID, Host: "host0", Sequence: 3, SlotCount: 4}, ErrMisordered)
	requireError(f, CreateSession{Client: client.ID, Host: "host1", Sequence: 2, SlotCount: 4}, ErrClientInUse)

	f.connectNative("host1") // The same owner string on another host displaces nobody.
	requireError(f, DestroyClient{client.ID}, ErrClientBusy)
	mustApply(f, DestroySession{client.LastSession.ID})
	mustApply(f, DestroyClient{client.ID})
	requireError(f, retry, ErrStaleClient)
}

func TestExclusiveCreateAndShareReservations(t *testing.T) {
	f := newFixture(t, 0)
	first, second := f.connectNative("host0"), f.connectNative("host1")
	create := OpenFile{Client: first.ID, Access: ShareBoth, Deny: ShareWrite, Directory: RootID, Name: "file", CreateMode: CreateExclusive, Verifier: Verifier{1}}
	created, retried := mustApply(f, create), mustApply(f, create)
	file := created.File.ID
	requireEqual(f, "stateid of the retry", retried.StateID, StateID{created.StateID.Number, 2})
	create.Verifier[0]++
	requireError(f, create, ErrExists)

	openForWriting := OpenFile{Client: second.ID, File: file, Access: ShareWrite}
	requireError(f, openForWriting, ErrShareDenied)
	requireEqual(f, "error of an anonymous write", f.CheckShareAccess(file, ShareWrite), ErrLocked)
	requireError(f, CloseFile{first.ID, file, created.StateID}, ErrOldStateID)
	requireError(f, CloseFile{second.ID, file, retried.StateID}, ErrBadStateID)
	mustApply(f, DowngradeOpen{first.ID, file, retried.StateID, ShareRead, 0})
	mustApply(f, openForWriting)
}

func TestByteRangeLocks(t *testing.T) {
	f := newFixture(t, 0)
	first, second, file := f.connectNative("host0"), f.connectNative("host1"), f.createSharedFile("file")
	firstOpen := mustApply(f, OpenFile{Client: first.ID, File: file, Access: ShareBoth}).StateID
	secondOpen := mustApply(f, OpenFile{Client: second.ID, File: file, Access: ShareRead}).StateID

	lock := mustApply(f, LockRange{first.ID, file, firstOpen, "a", base.FileRange{End: 100}, true})
	lock = mustApply(f, LockRange{first.ID, file, lock, "", base.FileRange{Start: 10, End: 20}, false})
	lock = mustApply(f, UnlockRange{first.ID, file, lock, base.FileRange{Start: 20, End: 30}})
	mustApply(f, LockRange{second.ID, file, secondOpen, "b", base.FileRange{Start: 10, End: 30}, false})
	requireError(f, LockRange{second.ID, file, secondOpen, "b", base.FileRange{Start: 20, End: 30}, true}, ErrOpenMode)
	requireError(f, FreeStateID{first.ID, lock}, ErrLocksHeld)

	blocked := LockRange{second.ID, file, secondOpen, "b", rangeFrom(25), false}
	_, err := tryApply(f, blocked)
	requireEqual[error](f, "denial", err, &LockDeniedError{Lock{first.ID, "a", base.FileRange{Start: 30, End: 100}, true}})
	mustApply(f, ExpireClient{first.ID, "lease expired"})
	mustApply(f, blocked)
}

// An idle client could not fetch a new secret while no server answers.
func TestHostKeepsItsSharedSecretUntilItsClientsHaveEnded(t *testing.T) {
	f := newFixture(t, 0)
	f.last.ClusterVersion = base.ClusterVersion7
	requireShared := func(name string, expected bool) {
		t.Helper()
		host, _ := f.GetHost(name)
		requireEqual(f, "KeepsSharedSecret of "+name, host.KeepsSharedSecret, expected)
	}
	f.connectNative("running")
	mustApply(f, ExpireClient{Client: f.connectNative("stopped").ID})
	mustApply(f, RaiseClusterVersion{base.ClusterVersion8})
	requireShared("running", true)
	requireShared("stopped", false)

	program := f.connectIdentity(ClientIdentity{Host: "running", Owner: "program"})
	requireShared("running", true)
	mustApply(f, ExpireClient{Client: program.ID})
	f.connectNative("running")
	requireShared("running", false)
}
