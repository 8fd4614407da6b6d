package ring

import (
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/base"
)

// simulatedDevice is a disk with a volatile cache. Creating and truncating a file are durable at once.
type simulatedDevice struct {
	mutex  sync.Mutex
	files  map[string]*simulatedFile
	isFull bool
	// beforeSync is called without mutex.
	beforeSync func(name string)
}

// blockMap has the allocated blocks of a file. They are immutable.
type blockMap map[int64]*[blockSize]byte

type simulatedFile struct {
	device          *simulatedDevice
	name            string
	size            int64
	cached, durable blockMap
}

func newSimulatedDevice() *simulatedDevice {
	return &simulatedDevice{files: map[string]*simulatedFile{}, beforeSync: func(string) {}}
}

// crashOutcome returns what a power loss leaves of an unsynced block. Nil is a hole.
type crashOutcome func(durable, cached *[blockSize]byte) *[blockSize]byte

func dropBlock(durable, _ *[blockSize]byte) *[blockSize]byte { return durable }

func destroyBlock(_, _ *[blockSize]byte) *[blockSize]byte { return &[blockSize]byte{1} }

func newRandomOutcome(random *rand.Rand) crashOutcome {
	lossProbability := [...]float64{0, 0.05, 0.5}[random.IntN(3)]
	return func(durable, cached *[blockSize]byte) *[blockSize]byte {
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
	}
}

// killProcess returns a copy of the disk with its cache.
func (d *simulatedDevice) killProcess() *simulatedDevice {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	copied := newSimulatedDevice()
	for name, file := range d.files {
		copied.files[name] = &simulatedFile{copied, name, file.size, maps.Clone(file.cached), maps.Clone(file.durable)}
	}
	return copied
}

// cutPower returns a copy of the disk as a power loss would leave it.
func (d *simulatedDevice) cutPower(outcome crashOutcome) *simulatedDevice {
	copied := d.killProcess()
	for _, name := range slices.Sorted(maps.Keys(copied.files)) {
		file := copied.files[name]
		all := maps.Clone(file.durable)
		maps.Copy(all, file.cached)
		maps.DeleteFunc(all, func(index int64, _ *[blockSize]byte) bool { return file.cached[index] == file.durable[index] })
		for _, index := range slices.Sorted(maps.Keys(all)) {
			file.durable[index] = outcome(file.durable[index], file.cached[index])
		}
		file.cached = maps.Clone(file.durable)
	}
	return copied
}

// damageBlock durably changes one block of a file.
func (d *simulatedDevice) damageBlock(name string, index int64, damage func(block []byte)) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	file := d.files[name]
	damaged := *file.cached[index]
	damage(damaged[:])
	file.cached[index], file.durable[index] = &damaged, &damaged
}

func (d *simulatedDevice) openFile(name string, flags int, _ int64) (deviceFile, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.files[name] == nil && flags&unix.O_CREAT == 0 {
		return nil, fs.ErrNotExist
	}
	if d.files[name] == nil || flags&unix.O_TRUNC != 0 {
		d.files[name] = &simulatedFile{device: d, name: name, cached: blockMap{}, durable: blockMap{}}
	}
	return d.files[name], nil
}

func (*simulatedDevice) readBatch(transfers []transfer) { memoryDevice{}.readBatch(transfers) }

func (*simulatedDevice) writeBatch(transfers []transfer) {
	for index, next := range transfers {
		transfers[index].err = next.file.writeAt(next.buffer, next.offset)
	}
}

func (*simulatedDevice) syncDirectory() error { return nil }
func (*simulatedDevice) isMapped() bool       { return false }

func (d *simulatedDevice) measureAvailableBytes() uint64 {
	if d.isFull {
		return 0
	}
	return 1 << 40
}

// visitBlocks calls visit for each block of a range, with the offset in that block and in the range.
func (f *simulatedFile) visitBlocks(offset, length int64, needsSpace bool, visit func(index, blockOffset, rangeOffset int64)) error {
	f.device.mutex.Lock()
	defer f.device.mutex.Unlock()
	for next := offset; next < offset+length; next += blockSize - next%blockSize {
		if needsSpace && f.cached[next/blockSize] == nil {
			if f.device.isFull {
				return ErrNoSpace
			}
			f.cached[next/blockSize], f.size = &zeroBlock, max(f.size, offset+length)
		}
		visit(next/blockSize, next%blockSize, next-offset)
	}
	return nil
}

func (f *simulatedFile) readAt(buffer []byte, offset int64) error {
	clear(buffer)
	return f.visitBlocks(offset, int64(len(buffer)), false, func(index, blockOffset, rangeOffset int64) {
		if block := f.cached[index]; block != nil {
			copy(buffer[rangeOffset:], block[blockOffset:])
		}
	})
}

func (f *simulatedFile) writeAt(data []byte, offset int64) error {
	return f.visitBlocks(offset, int64(len(data)), true, func(index, blockOffset, rangeOffset int64) {
		changed := *f.cached[index]
		copy(changed[blockOffset:], data[rangeOffset:])
		f.cached[index] = &changed
	})
}

func (f *simulatedFile) allocate(offset, length int64) error {
	return f.visitBlocks(offset, length, true, func(_, _, _ int64) {})
}

func (f *simulatedFile) punchHole(offset, length int64) error {
	return f.visitBlocks(offset, length, false, func(index, _, _ int64) { delete(f.cached, index) })
}

func (f *simulatedFile) sync() error {
	f.device.beforeSync(f.name)
	f.device.mutex.Lock()
	defer f.device.mutex.Unlock()
	f.durable = maps.Clone(f.cached)
	return nil
}

func (f *simulatedFile) truncate(size int64) error {
	f.device.mutex.Lock()
	defer f.device.mutex.Unlock()
	f.size = size
	return nil
}

func (f *simulatedFile) measureSize() (int64, uint64) {
	f.device.mutex.Lock()
	defer f.device.mutex.Unlock()
	return f.size, uint64(len(f.cached)) * blockSize
}

func (*simulatedFile) tryReadAt([]byte, int64) bool  { return false }
func (*simulatedFile) startReadahead(int64, int64)   {}
func (*simulatedFile) getMemory(int64, int64) []byte { return nil }
func (*simulatedFile) close() error                  { return nil }
