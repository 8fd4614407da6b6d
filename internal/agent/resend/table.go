// Package resend recognizes the modifications that a guest sends again after a reconnection, and gives
// each the client.Progress of its earlier attempt. See journal/bugs/agent/restart-repeats-shared-write.md.
package resend

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/block"
	"github.com/fencefs/fencefs/internal/datahash"
)

const (
	// slotCount exceeds the requests that a guest has in flight on one disk.
	slotCount = 16384
	// maxUnreadReplyCount is how many later completions prove that a client without request identities has read a reply.
	maxUnreadReplyCount = 1024
	// maxOverwriteCount bounds Entry.overwrites. A repetition fails if it would replace a forgotten one.
	maxOverwriteCount = 16
)

// key is what a repetition has in common with its original.
type key struct {
	offset, length int64
	// identity is block.Request.Identity. If that is 0, checksum covers the data.
	identity  uint64
	checksum  uint32
	operation block.Operation
	// isAnswered means that the guest has reused the tag, so it has read the reply. No request has such a key.
	isAnswered bool
}

// slot is the format of the file, in the host's byte order. A later release must read it, because guests outlive upgrades.
type slot struct {
	// sequence orders the latest attempts, and is 0 in a free slot. It is set last, so a kill at any instruction leaves no partial slot.
	sequence atomic.Uint64
	key
	progress client.Progress
}

// tableFile is the whole file. That of release 0.4.0 ends after the slots.
type tableFile struct {
	slots [slotCount]slot
	// A slot up to lastCRCSequence has the CRC-32C of its data as checksum, and any later one the hash with hashKey. hashKey is set last.
	lastCRCSequence uint64
	hashKey         atomic.Uint64
}

func (f *tableFile) initializeKey() {
	if f.hashKey.Load() != 0 {
		return
	}
	for index := range f.slots {
		f.lastCRCSequence = max(f.lastCRCSequence, f.slots[index].sequence.Load())
	}
	f.hashKey.Store(uint64(datahash.NewKey()))
}

// Connection is one connection of the guest.
type Connection struct {
	// IsOpen reports whether the guest can still send requests on it.
	IsOpen func() bool
}

// Entry is a modification whose reply the guest may not have read.
type Entry struct {
	*slot
	connection      *Connection // Nil for one of an earlier process.
	tag             uint64
	pendingCount    int // The original and its repetitions.
	completionIndex uint64
	// overwrites are the guest's modifications of its range since, newest last.
	overwrites []client.Mutation
	hasCRC     bool // See tableFile.lastCRCSequence.
}

// GetProgress returns the progress that all attempts share. It is valid until Table.Complete.
func (e *Entry) GetProgress() *client.Progress { return &e.progress }

// Table holds the entries of one attachment in a mapped file. It is safe for concurrent use.
type Table struct {
	mutex           sync.Mutex
	memory          []byte // Nil once it is unmapped.
	hashKey         datahash.Key
	entries         []*Entry // In the order of their sequences.
	freeSlots       []*slot
	completionCount uint64
	lastSequence    uint64
	isClosed        bool
}

// Open creates the file at path, or continues the one that an earlier process has left.
func Open(path string) (*Table, error) {
	const size = int(unsafe.Sizeof(tableFile{}))
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }() // The mapping outlives it.
	t := &Table{}
	if err = unix.Fallocate(int(file.Fd()), 0, 0, int64(size)); err == nil { // A store to a hole of a full file system raises SIGBUS.
		t.memory, err = unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	}
	if err != nil {
		return nil, fmt.Errorf("allocate and map %d bytes of %s: %w", size, path, err)
	}
	content := (*tableFile)(unsafe.Pointer(&t.memory[0]))
	content.initializeKey()
	t.hashKey, t.lastSequence = datahash.Key(content.hashKey.Load()), content.lastCRCSequence
	for index := range content.slots {
		if s := &content.slots[index]; s.sequence.Load() != 0 {
			t.entries = append(t.entries, &Entry{slot: s, hasCRC: s.sequence.Load() <= content.lastCRCSequence})
		} else {
			t.freeSlots = append(t.freeSlots, s)
		}
	}
	slices.SortFunc(t.entries, func(a, b *Entry) int { return cmp.Compare(a.sequence.Load(), b.sequence.Load()) })
	for index, e := range t.entries {
		hashKey := t.hashKey
		if e.hasCRC {
			hashKey = datahash.NoKey
		}
		recordOverwrite(t.entries[:index], e.key, hashKey)
		t.lastSequence = max(t.lastSequence, e.sequence.Load())
	}
	return t, nil
}

// Close unmaps the file once no entry is pending.
func (t *Table) Close() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isClosed = true
	t.unmapIfUnused()
}

func (t *Table) unmapIfUnused() {
	if t.isClosed && t.memory != nil && !slices.ContainsFunc(t.entries, (*Entry).isPending) {
		_ = unix.Munmap(t.memory) // It fails only for memory that is not mapped.
		t.memory, t.entries, t.freeSlots = nil, nil, nil
	}
}

func (e *Entry) isPending() bool { return e.pendingCount > 0 }

func (t *Table) newKey(request *block.Request) key {
	k := key{offset: request.Offset, length: request.Length, identity: request.Identity, operation: request.Operation}
	if k.identity == 0 && len(request.Buffers) > 0 {
		k.checksum = t.hashKey.ComputeHash(joinBuffers(request))
	}
	return k
}

// joinBuffers returns the data of a write. That of NBD, whose requests have no identity, is in one buffer.
func joinBuffers(request *block.Request) []byte {
	if len(request.Buffers) == 1 {
		return request.Buffers[0]
	}
	return slices.Concat(request.Buffers...)
}

// mayBeOriginal reports whether request, whose key is k, can repeat e. An equal CRC only makes the request compare or fail instead of writing.
func (e *Entry) mayBeOriginal(k key, request *block.Request) bool {
	if e.key == k || !e.hasCRC || k.identity != 0 {
		return e.key == k
	}
	k.checksum = e.checksum
	return e.key == k && crc32.Checksum(joinBuffers(request), crc32.MakeTable(crc32.Castagnoli)) == e.checksum
}

// isOverwriteOf reports whether k, which follows e, belongs in its overwrites.
func (k key) isOverwriteOf(e *Entry) bool {
	return k.identity == 0 && e.offset < k.offset+k.length && k.offset < e.offset+e.length
}

// recordOverwrite adds k to the overwrites of each of entries that it overlaps.
func recordOverwrite(entries []*Entry, k key, hashKey datahash.Key) {
	overwrite := client.Mutation{Offset: k.offset, Length: k.length, Checksum: k.checksum, ChecksumKey: uint64(hashKey), IsZeroing: k.operation != block.Write}
	for _, e := range entries {
		if k.isOverwriteOf(e) {
			e.overwrites = append(e.overwrites[max(0, len(e.overwrites)+1-maxOverwriteCount):], overwrite)
		}
	}
}

// Add returns the entry of the request that request repeats, or a new one. A match moves to connection, so it counts once.
// Without an identity a match may be a new request, so it may replace the guest's own overwrites.
func (t *Table) Add(connection *Connection, request *block.Request) (_ *Entry, overwrites []client.Mutation, _ error) {
	k := t.newKey(request)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isClosed {
		return nil, nil, os.ErrClosed
	}
	var entry *Entry
	if k.identity == 0 || request.Flags&block.Resubmitted != 0 {
		// The newest match counts, because the overwrites of an older one may precede the original.
		for _, e := range t.entries {
			if e.mayBeOriginal(k, request) && e.connection != connection && (e.connection == nil || !e.connection.IsOpen()) {
				entry = e
			}
		}
	}
	retained := t.entries[:0]
	for _, e := range t.entries {
		if e == entry {
			continue
		}
		e.isAnswered = e.isAnswered || e.connection == connection && e.tag == request.Tag && !e.isPending()
		isReplaced := entry == nil && k.identity != 0 && e.key == k
		isExpired := e.identity == 0 && t.completionCount-e.completionIndex > maxUnreadReplyCount
		// Open derives Entry.overwrites from the slots, so an answered entry outlasts those that it has overwritten.
		isUnused := e.isAnswered && !slices.ContainsFunc(retained, e.isOverwriteOf)
		if !isReplaced && !isExpired && !isUnused || !t.freeEntry(e) {
			retained = append(retained, e)
		}
	}
	t.entries = retained
	if entry == nil {
		s, err := t.allocateSlot()
		if err != nil {
			return nil, nil, err
		}
		s.key, s.progress = k, client.Progress{}
		entry = &Entry{slot: s}
	}
	t.entries = append(t.entries, entry)
	overwrites = slices.Clone(entry.overwrites)
	recordOverwrite(t.entries, k, t.hashKey)
	t.lastSequence++
	entry.checksum, entry.hasCRC = k.checksum, false
	entry.sequence.Store(t.lastSequence)
	entry.connection, entry.tag, entry.overwrites = connection, request.Tag, nil
	entry.pendingCount++
	return entry, overwrites, nil
}

// freeEntry frees the slot of e unless e is pending. The caller then removes e from t.entries.
func (t *Table) freeEntry(e *Entry) (isFreed bool) {
	if !e.isPending() {
		e.sequence.Store(0)
		t.freeSlots = append(t.freeSlots, e.slot)
	}
	return !e.isPending()
}

// allocateSlot takes a free slot, or that of the oldest completed entry.
func (t *Table) allocateSlot() (*slot, error) {
	if len(t.freeSlots) == 0 {
		index := slices.IndexFunc(t.entries, t.freeEntry)
		if index < 0 {
			return nil, fmt.Errorf("a shared disk has reached its limit of %d modifications in flight", slotCount)
		}
		t.entries = slices.Delete(t.entries, index, index+1)
	}
	last := len(t.freeSlots) - 1
	s := t.freeSlots[last]
	t.freeSlots = t.freeSlots[:last]
	return s, nil
}

// Complete ends one Add. The entry stays, because the reply may be lost.
func (t *Table) Complete(entry *Entry) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.completionCount++
	entry.pendingCount, entry.completionIndex = entry.pendingCount-1, t.completionCount
	t.unmapIfUnused()
}
