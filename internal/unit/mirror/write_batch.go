package mirror

import (
	"sync"

	"github.com/fencefs/fencefs/internal/unit/store/ring"
)

// TryWriteBatch is Write for each of requests, in order. If it returns false, it may
// have applied a prefix of them, and the caller has to repeat all of them with Write.
func (v *Volume) TryWriteBatch(requests []ring.Request) bool {
	log := v.store.GetRecordLog()
	if log == nil {
		return false
	}
	v.crossCounterGap()
	var locked lockSet
	for index := range requests {
		locked |= selectLocks(requests[index].Extent)
	}
	v.locks.forEach(locked, (*sync.RWMutex).RLock)
	defer v.locks.forEach(locked, (*sync.RWMutex).RUnlock)
	if link := v.link.Load(); link != nil && !link.CarriesRecords || v.changes.Load() != nil { // writeProtocol has to see each change.
		return false
	}
	return log.WriteBatch(requests) == nil
}
