package nfsd

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
)

// A client that is refused beyond these limits gets its lock by polling.
const (
	maxLockWaiters        = 16384
	maxLockWaitersPerHost = 1024
	// lockWaiterTimeout is twice the interval at which Linux repeats a blocked LOCK.
	lockWaiterTimeout = time.Minute
)

// lockWaiters holds the blocking locks that were denied in this term.
type lockWaiters struct {
	quota *quota

	mutex  sync.Mutex
	byFile map[base.FileID]map[lockWaiter]time.Time // The time of the last denial.
}

type lockWaiter struct {
	metadata.Lock
	host string
}

func newLockWaiters() *lockWaiters {
	return &lockWaiters{quota: newQuota(maxLockWaiters, maxLockWaitersPerHost), byFile: map[base.FileID]map[lockWaiter]time.Time{}}
}

func (w *lockWaiters) addWaiter(file base.FileID, waiter lockWaiter) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if _, found := w.byFile[file][waiter]; !found && w.quota.acquire(waiter.host) != nil {
		return
	}
	if w.byFile[file] == nil {
		w.byFile[file] = map[lockWaiter]time.Time{}
	}
	w.byFile[file][waiter] = time.Now()
}

// removeWaiter reports whether waiter was present.
func (w *lockWaiters) removeWaiter(file base.FileID, waiter lockWaiter) (found bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if _, found = w.byFile[file][waiter]; found {
		w.quota.release(waiter.host)
	}
	if delete(w.byFile[file], waiter); len(w.byFile[file]) == 0 {
		delete(w.byFile, file)
	}
	return found
}

func (w *lockWaiters) listFiles() []base.FileID {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return slices.Collect(maps.Keys(w.byFile))
}

func (w *lockWaiters) getDenialTimes(file base.FileID) map[lockWaiter]time.Time {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return maps.Clone(w.byFile[file])
}

// notifyLockWaiters tells the waiters of files whose locks can now be granted, and forgets those that have stopped polling.
func (t *term) notifyLockWaiters(files ...base.FileID) {
	for _, file := range files {
		for waiter, denialTime := range t.lockWaiters.getDenialTimes(file) {
			if time.Since(denialTime) > lockWaiterTimeout {
				t.lockWaiters.removeWaiter(file, waiter)
			} else {
				t.notifyLockWaiter(file, waiter)
			}
		}
	}
}

// notifyLockWaiter sends CB_NOTIFY_LOCK (RFC 8881 §20.11), unless a client with a lease has a conflicting lock.
func (t *term) notifyLockWaiter(file base.FileID, waiter lockWaiter) {
	holder, isDenied := findDenyingClient(t.view(func(state *metadata.State) error { return state.TestLock(file, waiter.Lock) }))
	if isDenied && t.coordinator.GetSilenceTime(holder) < t.coordinator.LeaseTime() {
		return
	}
	carrier := findCallbackSession(t.listLoadedSessions(waiter.Client))
	if carrier == nil || !t.lockWaiters.removeWaiter(file, waiter) {
		return
	}
	callback := &nfsv4.NfsCbArgop4_OP_CB_NOTIFY_LOCK{OpcbnotifyLock: nfsv4.CbNotifyLock4args{
		CnlaFh: t.getClientFilehandle(waiter.Client, file), CnlaLockOwner: nfsv4.StateOwner4{Clientid: uint64(waiter.Client), Owner: []byte(waiter.Owner)},
	}}
	go carrier.backChannel.call(carrier.lifetime, nil, callback) //nolint:errcheck // The client also polls.
}
