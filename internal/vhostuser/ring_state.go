package vhostuser

import (
	"encoding/binary"
	"hash/fnv"

	"github.com/fencefs/fencefs/internal/vhostuser/protocol"
	"github.com/fencefs/fencefs/internal/virtio"
)

// Fingerprint is a hash of the guest addresses and the contents of the used rings. Only the device writes those, and they
// move with the guest's memory, so it identifies the stop that a copy of the guest continues. Servers store it: never change the hash.
type Fingerprint = uint64

const (
	// UnknownFingerprint is that of no rings.
	UnknownFingerprint Fingerprint = iota
	// InitialFingerprint is that of rings that have completed no request since a reset.
	InitialFingerprint
)

// RingState describes rings that have stopped.
type RingState struct {
	Fingerprint Fingerprint `json:"fingerprint"`
	// Bases has each ring's reply to GetRingBase.
	Bases []uint16 `json:"bases"`
}

func (s *Session) mapRing(r *ring) (virtio.Ring, error) {
	translate := s.memory.translateFrontendAddress
	return virtio.NewRing(r.size, translate(r.addresses.Descriptors), translate(r.addresses.Available), translate(r.addresses.Used))
}

// getRingState requires that no request can complete meanwhile.
func (s *Session) getRingState() RingState {
	state, hash := RingState{Fingerprint: InitialFingerprint}, fnv.New64a()
	for _, r := range s.rings {
		state.Bases = append(state.Bases, r.base)
		if !r.isInUse || r.addresses == nil {
			continue
		}
		var encoded []byte
		_ = s.memory.catchFault(func() { encoded = s.encodeUsedRing(r) }) // The queue reports a fault.
		if encoded != nil {
			hash.Write(encoded)
			state.Fingerprint = max(hash.Sum64(), InitialFingerprint+1)
		}
	}
	return state
}

// encodeUsedRing returns nil for a ring that is invalid or has completed no request.
func (s *Session) encodeUsedRing(r *ring) []byte {
	mapped, err := s.mapRing(r)
	if err != nil {
		return nil
	}
	usedIndex := mapped.UsedIndex.Load()
	if _, writtenBytes := mapped.LoadUsed(0); usedIndex == 0 && writtenBytes == 0 { // Every request writes its status.
		return nil
	}
	encoded := binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint64(nil, uint64(r.addresses.UsedGuestAddress)), usedIndex)
	for index := range mapped.Size {
		head, writtenBytes := mapped.LoadUsed(index)
		encoded = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint16(encoded, head), writtenBytes)
	}
	return encoded
}

func (s *Session) isLogging() bool { return s.features&protocol.FeatureLogAll != 0 }

// markLostPages precedes the first start of a session. QEMU discards the unread part of the dirty log when a connection ends,
// so any page may have lost its mark. If the connection was held, the previous process can only have omitted that of a used ring.
func (s *Session) markLostPages() {
	s.hasLogGap = s.getRingState().Fingerprint != s.heldFingerprint
	log := getDirtyLog(s.log)
	if s.options.Settings == nil {
		for _, r := range s.memory {
			log.markRange(guestRange{r.GuestAddress, r.Size})
		}
	}
	for _, r := range s.rings {
		if r.addresses != nil {
			log.markRange(guestRange{r.addresses.UsedGuestAddress, virtio.RingHeaderSize + virtio.UsedElementSize*uint64(r.size) + virtio.EventIndexSize})
		}
	}
}

// Activity is what a session knows about a guest whose rings run. QEMU starts the rings at a
// reconnection even if the guest is paused or has left, and then does not stop them for a migration.
type Activity struct {
	// HasRun means that the guest has made a request, or has consumed a completion.
	HasRun bool
	// HasInheritedRequests means that the rings started with unfinished requests. Their
	// completion outdates the bases that the front end would migrate without a stop.
	HasInheritedRequests bool
	// IsDrained means that every request has completed.
	IsDrained bool
	// IsLogging means that a migration or a save has begun, and HasLogGap that it began
	// before this session, unless the rings have been held and unchanged since.
	IsLogging, HasLogGap bool
}

// GetActivity does not block. isKnown is false if the rings are stopped, or a message is being handled.
func (s *Session) GetActivity() (activity Activity, isKnown bool) {
	if !s.mutex.TryLock() {
		return activity, false
	}
	defer s.mutex.Unlock()
	return s.getActivityLocked(), s.isStarted
}

func (s *Session) getActivityLocked() Activity {
	activity := Activity{IsDrained: true, IsLogging: s.isLogging(), HasLogGap: s.hasLogGap}
	for _, r := range s.rings {
		if r.queue != nil {
			r.queue.addActivity(&activity)
		}
	}
	activity.HasRun = activity.HasRun || s.HasNewRequest()
	return activity
}

func (q *queue) addActivity(activity *Activity) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	activity.HasInheritedRequests = activity.HasInheritedRequests || q.hasInheritedRequests
	q.accessMemory(func() {
		activity.HasRun = activity.HasRun || q.ring.UsedEvent.Load() != q.initialUsedEvent
		activity.IsDrained = activity.IsDrained && q.ring.AvailableIndex.Load() == q.publishedIndex
	})
}

// GetUnchangedFingerprint returns the fingerprint of rings that have run without any request since before a
// migration or a save began, which is as good as a stop. For other rings it returns UnknownFingerprint.
func (s *Session) GetUnchangedFingerprint() Fingerprint {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.getUnchangedFingerprintLocked()
}

func (s *Session) getUnchangedFingerprintLocked() Fingerprint {
	if !s.isStarted || s.getActivityLocked() != (Activity{IsDrained: true, IsLogging: true}) {
		return UnknownFingerprint
	}
	return s.getRingState().Fingerprint
}
