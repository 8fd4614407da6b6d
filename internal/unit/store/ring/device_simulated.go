package ring

import (
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/datahash"
)

// SimulatedDisk is a file system in memory with a volatile write cache, for tests. Creating a file and changing
// its size are durable at once. It makes no system call, so a store on it can run under testing/synctest.
type SimulatedDisk struct {
	accessHook atomic.Pointer[func(SimulatedAccess) error]

	mutex sync.Mutex
	files map[string]*simulatedFile
	// capacity is in blocks.
	capacity int
	// key stands for that in the manifest of a directory.
	key datahash.Key
}

// AccessKind is the operation of a SimulatedAccess.
type AccessKind uint8

// The kinds of access. AccessAllocate includes the release of space, and AccessRemove is RemoveFiles.
const (
	AccessRead AccessKind = iota
	AccessWrite
	AccessAllocate
	AccessWriteBack
	AccessSync
	AccessRemove
)

// SimulatedAccess describes one call of a SimulatedDisk. Offset and Length are in bytes, and 0 for AccessWriteBack and AccessSync.
type SimulatedAccess struct {
	Kind           AccessKind
	FileName       string
	Offset, Length int64
}

// blockMap has the allocated blocks of a file. They are immutable.
type blockMap map[int64]*[blockSize]byte

// setBlock makes index a hole if content is nil.
func (m blockMap) setBlock(index int64, content *[blockSize]byte) {
	if content == nil {
		delete(m, index)
	} else {
		m[index] = content
	}
}

type simulatedFile struct {
	disk   *SimulatedDisk
	name   string
	size   int64
	cached blockMap
	// durable has the durable content of each block that has changed since the last sync. Nil is a hole.
	durable blockMap
}

// NewSimulatedDisk returns an empty disk of 1 TiB.
func NewSimulatedDisk() *SimulatedDisk {
	return &SimulatedDisk{files: map[string]*simulatedFile{}, capacity: 1 << 40 / blockSize}
}

// SetAccessHook makes each later access call hook first, with no lock of the disk held. The hook may
// block, as a slow disk does. If it returns an error, the access fails without an effect. Nil removes it.
func (d *SimulatedDisk) SetAccessHook(hook func(SimulatedAccess) error) { d.accessHook.Store(&hook) }

// SetAvailableBytes changes the capacity so that availableBytes are free.
func (d *SimulatedDisk) SetAvailableBytes(availableBytes uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.capacity = d.countUsedBlocks() + int(availableBytes/blockSize)
}

// GetAvailableBytes returns the free space.
func (d *SimulatedDisk) GetAvailableBytes() uint64 { return d.measureAvailableBytes() }

// RemoveFiles deletes every file, durably. No store may be open on the disk.
func (d *SimulatedDisk) RemoveFiles() error {
	if hook := d.accessHook.Load(); hook != nil && *hook != nil {
		if err := (*hook)(SimulatedAccess{Kind: AccessRemove}); err != nil {
			return err
		}
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	clear(d.files)
	d.key = datahash.NoKey
	return nil
}

// NewHasher returns the Hasher of the store on the disk.
func (d *SimulatedDisk) NewHasher() *Hasher {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return NewHasher(d.key, false, func(key datahash.Key) error {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.key = key
		return nil
	})
}

// IsEmpty reports whether the disk has no file.
func (d *SimulatedDisk) IsEmpty() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return len(d.files) == 0
}

// KillProcess returns a copy of the disk with its cache, and without its hook. A store that is open keeps the original.
func (d *SimulatedDisk) KillProcess() *SimulatedDisk {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	copied := &SimulatedDisk{files: map[string]*simulatedFile{}, capacity: d.capacity, key: d.key}
	for name, file := range d.files {
		copied.files[name] = &simulatedFile{copied, name, file.size, maps.Clone(file.cached), maps.Clone(file.durable)}
	}
	return copied
}

// CutPower is KillProcess after a power loss: random decides whether each unsynced block is kept, lost, or torn at sector boundaries.
func (d *SimulatedDisk) CutPower(random *rand.Rand) *SimulatedDisk {
	lossProbability := [...]float64{0, 0.05, 0.5, 1}[random.IntN(4)]
	return d.applyCrash(func(durable, cached *[blockSize]byte) *[blockSize]byte {
		if random.Float64() >= lossProbability {
			return cached
		}
		if durable == nil || cached == nil || random.IntN(2) == 0 {
			return durable
		}
		torn := *durable
		for start := 0; start < blockSize; start += base.SectorSize * (1 + random.IntN(2)) {
			copy(torn[start:], cached[start:][:base.SectorSize])
		}
		return &torn
	})
}

// crashOutcome returns what a power loss leaves of an unsynced block. Nil is a hole.
type crashOutcome func(durable, cached *[blockSize]byte) *[blockSize]byte

func (d *SimulatedDisk) applyCrash(outcome crashOutcome) *SimulatedDisk {
	copied := d.KillProcess()
	for _, name := range slices.Sorted(maps.Keys(copied.files)) {
		file := copied.files[name]
		for _, index := range slices.Sorted(maps.Keys(file.durable)) {
			file.cached.setBlock(index, outcome(file.durable[index], file.cached[index]))
		}
		clear(file.durable)
	}
	return copied
}

func (d *SimulatedDisk) countUsedBlocks() (count int) {
	for _, file := range d.files {
		count += len(file.cached)
	}
	return count
}

func (d *SimulatedDisk) openFile(name string, flags int, _ int64) (deviceFile, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.files[name] == nil && flags&unix.O_CREAT == 0 {
		return nil, &fs.PathError{Op: "open", Path: name, Err: unix.ENOENT}
	}
	if d.files[name] == nil {
		d.files[name] = &simulatedFile{disk: d, name: name, cached: blockMap{}, durable: blockMap{}}
	}
	return d.files[name], nil
}

func (*SimulatedDisk) readBatch(transfers []transfer) { memoryDevice{}.readBatch(transfers) }

func (*SimulatedDisk) writeBatch(transfers []transfer) {
	for index, next := range transfers {
		transfers[index].err = next.file.writeAt(next.buffer, next.offset)
	}
}

func (*SimulatedDisk) syncDirectory() error { return nil }
func (*SimulatedDisk) isMapped() bool       { return false }

func (*SimulatedDisk) measureClusterSize() (int64, error) { return blockSize, nil }

func (d *SimulatedDisk) measureAvailableBytes() uint64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return uint64(max(0, d.capacity-d.countUsedBlocks())) * blockSize
}

// runAccess calls the hook, and then access with the mutex of the disk held.
func (f *simulatedFile) runAccess(kind AccessKind, offset, length int64, access func() error) error {
	if hook := f.disk.accessHook.Load(); hook != nil && *hook != nil {
		if err := (*hook)(SimulatedAccess{kind, f.name, offset, length}); err != nil {
			return err
		}
	}
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	return access()
}

// changeBlock makes index a hole if content is nil.
func (f *simulatedFile) changeBlock(index int64, content *[blockSize]byte) {
	if _, isDirty := f.durable[index]; !isDirty {
		f.durable[index] = f.cached[index]
	}
	f.cached.setBlock(index, content)
}

// fillHoles allocates a prefix of the range if it fails, as ext4 does.
func (f *simulatedFile) fillHoles(offset, length int64) error {
	availableCount := f.disk.capacity - f.disk.countUsedBlocks()
	for index := offset / blockSize; index*blockSize < offset+length; index++ {
		if f.cached[index] == nil {
			if availableCount--; availableCount < 0 {
				return ErrNoSpace
			}
			f.changeBlock(index, &zeroBlock)
		}
		f.size = max(f.size, min((index+1)*blockSize, offset+length))
	}
	return nil
}

func (f *simulatedFile) readAt(buffer []byte, offset int64) error {
	return f.runAccess(AccessRead, offset, int64(len(buffer)), func() error {
		for len(buffer) > 0 {
			block := f.cached[offset/blockSize]
			if block == nil {
				block = &zeroBlock
			}
			count := copy(buffer, block[offset%blockSize:])
			buffer, offset = buffer[count:], offset+int64(count)
		}
		return nil
	})
}

func (f *simulatedFile) writeAt(data []byte, offset int64) error {
	return f.runAccess(AccessWrite, offset, int64(len(data)), func() error {
		err := f.fillHoles(offset, int64(len(data)))
		for err == nil && len(data) > 0 {
			changed := *f.cached[offset/blockSize]
			count := copy(changed[offset%blockSize:], data)
			f.changeBlock(offset/blockSize, &changed)
			data, offset = data[count:], offset+int64(count)
		}
		return err
	})
}

func (f *simulatedFile) allocate(offset, length int64) error {
	return f.runAccess(AccessAllocate, offset, length, func() error { return f.fillHoles(offset, length) })
}

func (f *simulatedFile) removeBlocks(start, end int64) {
	for index := (start + blockSize - 1) / blockSize; index*blockSize < end; index++ {
		if f.cached[index] != nil {
			f.changeBlock(index, nil)
		}
	}
}

func (f *simulatedFile) punchHole(offset, length int64) error {
	return f.runAccess(AccessAllocate, offset, length, func() error {
		f.removeBlocks(offset, offset+length)
		return nil
	})
}

func (f *simulatedFile) truncate(size int64) error {
	return f.runAccess(AccessAllocate, size, 0, func() error {
		f.removeBlocks(size, f.size)
		f.size = size
		return nil
	})
}

func (f *simulatedFile) writeBack() error {
	return f.runAccess(AccessWriteBack, 0, 0, func() error { return nil })
}

func (f *simulatedFile) sync() error {
	return f.runAccess(AccessSync, 0, 0, func() error {
		clear(f.durable)
		return nil
	})
}

func (f *simulatedFile) measureSize() (int64, uint64) {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	return f.size, uint64(len(f.cached)) * blockSize
}

func (*simulatedFile) tryReadAt([]byte, int64) bool  { return false }
func (*simulatedFile) startReadahead(int64, int64)   {}
func (*simulatedFile) getMemory(int64, int64) []byte { return nil }
func (*simulatedFile) getDirectFile() osFile         { return osFile{} }
func (*simulatedFile) close() error                  { return nil }
