package ring

import (
	"cmp"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fencefs/fencefs/internal/datahash"
)

// keyRetryInterval follows an attempt to save a key on a full file system.
const keyRetryInterval = 10 * time.Second

// ComputeBlockChecksum returns the keyed hash of a block of guest data, or its CRC-32C for datahash.NoKey.
func ComputeBlockChecksum(key datahash.Key, block []byte) Checksum {
	if key == datahash.NoKey {
		return ComputeChecksum(block)
	}
	return Checksum(key.ComputeHash(block))
}

// Hasher computes the checksums of one store's blocks, in any engine. It is safe for concurrent use.
//
// A store gets its key at its first write or stream, so that a secondary can take its primary's. The key never changes.
// Entries do not say which function they have: one from release 0.4.0 or earlier is a CRC-32C, which detects corruption but identifies no version.
type Hasher struct {
	key           atomic.Uint64
	hasCRCBlocks  bool
	hasWrittenCRC atomic.Bool

	mutex       sync.Mutex
	saveKey     func(datahash.Key) error
	failureTime time.Time
}

// NewHasher returns the Hasher of a store whose stored key is key. If that is datahash.NoKey, saveKey must store a new one durably.
func NewHasher(key datahash.Key, hasCRCBlocks bool, saveKey func(datahash.Key) error) *Hasher {
	h := &Hasher{hasCRCBlocks: hasCRCBlocks, saveKey: saveKey}
	h.key.Store(uint64(key))
	return h
}

// GetKey returns datahash.NoKey until InitializeKey or PrepareWrite has stored a key.
func (h *Hasher) GetKey() datahash.Key { return datahash.Key(h.key.Load()) }

// HasCRCBlocks reports whether a release that has no keys may have written to the store.
func (h *Hasher) HasCRCBlocks() bool { return h.hasCRCBlocks }

// ListKeys returns each argument of ComputeBlockChecksum that a stored block can have.
func (h *Hasher) ListKeys() []datahash.Key {
	key := h.GetKey()
	if h.hasCRCBlocks && key != datahash.NoKey {
		return []datahash.Key{key, datahash.NoKey}
	}
	return []datahash.Key{key}
}

// HasWrittenCRC reports whether this process has written without a key, because the file system was full.
func (h *Hasher) HasWrittenCRC() bool { return h.hasWrittenCRC.Load() }

// InitializeKey gives a store without a key the key proposed, or a random one for datahash.NoKey.
func (h *Hasher) InitializeKey(proposed datahash.Key) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.initializeKeyLocked(proposed)
}

func (h *Hasher) initializeKeyLocked(proposed datahash.Key) error {
	if h.GetKey() != datahash.NoKey {
		return nil
	}
	key := cmp.Or(proposed, datahash.NewKey())
	if err := h.saveKey(key); err != nil {
		return fmt.Errorf("save the checksum key: %w", err)
	}
	h.key.Store(uint64(key))
	return nil
}

// PrepareWrite returns the key for new blocks. A full store of an earlier release accepts overwrites, with datahash.NoKey.
func (h *Hasher) PrepareWrite() (datahash.Key, error) {
	if key := h.GetKey(); key != datahash.NoKey {
		return key, nil
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if time.Since(h.failureTime) < keyRetryInterval {
		return h.GetKey(), nil
	}
	err := h.initializeKeyLocked(datahash.NoKey)
	if errors.Is(err, ErrNoSpace) && h.hasCRCBlocks {
		h.hasWrittenCRC.Store(true)
		h.failureTime, err = time.Now(), nil
	}
	return h.GetKey(), err
}

// IsIntact reports whether block has the stored checksum expected.
func (h *Hasher) IsIntact(block []byte, expected Checksum) bool {
	return h.HasKeyedChecksum(block, expected) || h.hasCRCBlocks && HasCRC(block, expected)
}

// HasKeyedChecksum reports whether block is the version with the checksum expected.
func (h *Hasher) HasKeyedChecksum(block []byte, expected Checksum) bool {
	key := h.GetKey()
	return key != datahash.NoKey && Checksum(key.ComputeHash(block)) == expected
}

// HasCRC reports whether expected is the CRC-32C of block. The log and in-place engines store 1 for 0.
func HasCRC(block []byte, expected Checksum) bool {
	actual := ComputeChecksum(block)
	return actual == expected || actual == 0 && expected == 1
}
