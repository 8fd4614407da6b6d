package ring

import (
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/bits-and-blooms/bitset"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

const (
	// A shard is 64 GiB of addresses. ext4 has no file of 16 TiB, and XFS loads a file's whole extent map at once.
	blocksPerShard  = 1 << 24
	regionsPerShard = blocksPerShard / BlocksPerRegion
	homeFileSize    = blocksPerShard * blockSize
	tableFileSize   = blocksPerShard * tableEntrySize

	// blocksPerDiskChunk is the unit in which home space is reserved on a disk. See journal/circular-log.md.
	blocksPerDiskChunk = 16
	// maxParallelCalls bounds the blocking system calls of one background step.
	maxParallelCalls = 16
)

type shardNumber uint32

func (n BlockNumber) shard() shardNumber  { return shardNumber(n / blocksPerShard) }
func (n BlockNumber) homeOffset() int64   { return int64(n%blocksPerShard) * blockSize }
func (n BlockNumber) tableOffset() int64  { return int64(n%blocksPerShard) * tableEntrySize }
func (n BlockNumber) regionInShard() uint { return uint(n.region() % regionsPerShard) }

// countBlocks returns the size of the shard, in whole regions, in a store of storeSize bytes.
func (n shardNumber) countBlocks(storeSize uint64) int64 {
	return min(blocksPerShard, int64(storeSize+regionSize-1)/regionSize*BlocksPerRegion-int64(n)*blocksPerShard)
}

// shard is two sparse files: the blocks in address order, and their table entries.
type shard struct {
	number      shardNumber
	data, table deviceFile

	// engine.mutex guards the fields below.

	// tabledRegions have a durable page of valid entries. The other pages mean nothing.
	tabledRegions bitset.BitSet
	// reservedRegions have space for their page. They include each region that the table or the log names.
	reservedRegions bitset.BitSet
	// reservedChunks are known to have space in data. Others may have it too.
	reservedChunks bitset.BitSet
	// freedNumber is the highest change number that has left the log.
	freedNumber Sequence
}

// home is the set of shards. Each is created at its first change.
type home struct {
	device device
	// size is the capacity, and checkpointedSize one that every existing shard covers.
	size, checkpointedSize uint64
	shards                 []atomic.Pointer[shard]
	// blocksPerChunk is a power of 2.
	blocksPerChunk BlockNumber

	// spaceMutex serializes the creation of shards, reservations and the punching of holes.
	spaceMutex sync.Mutex
	shardCount int

	// unsyncedReservations must be synced before the next frame is written (rule 9b). engine.mutex guards it.
	unsyncedReservations []deviceFile
}

// getShard returns nil if no block of the shard has ever changed.
func (h *home) getShard(block BlockNumber) *shard { return h.shards[block.shard()].Load() }

func (h *home) listShards() iter.Seq[*shard] {
	return func(yield func(*shard) bool) {
		for index := range h.shards {
			if next := h.shards[index].Load(); next != nil && !yield(next) {
				return
			}
		}
	}
}

func (h *home) getChunkIndex(block BlockNumber) uint {
	return uint(uint32(block%blocksPerShard) / uint32(h.blocksPerChunk))
}

func (h *home) getChunkStart(block BlockNumber) BlockNumber { return block &^ (h.blocksPerChunk - 1) }

// openShard opens the files of a shard. With O_CREAT in flags it creates them durably.
func (h *home) openShard(number shardNumber, flags int) (*shard, error) {
	data, err := h.openShardFile(fmt.Sprintf("home-%05d", number), number, flags, blockSize)
	if err != nil {
		return nil, err
	}
	table, err := h.openShardFile(fmt.Sprintf("table-%05d", number), number, flags, tableEntrySize)
	if err != nil {
		return nil, errors.Join(err, data.close())
	}
	opened := &shard{number: number, data: data, table: table}
	h.shards[number].Store(opened)
	h.shardCount++
	return opened, nil
}

func (h *home) openShardFile(name string, number shardNumber, flags int, bytesPerBlock int64) (deviceFile, error) {
	size := number.countBlocks(h.size) * bytesPerBlock
	file, err := h.device.openFile(name, flags, size)
	if err != nil {
		return nil, err
	}
	isNew := flags&unix.O_CREAT != 0
	if !isNew {
		err = checkFileSize(file, name, number.countBlocks(h.checkpointedSize)*bytesPerBlock)
	}
	if err == nil && (isNew || h.size > h.checkpointedSize) {
		err = errors.Join(file.truncate(size), file.sync(), h.device.syncDirectory())
	}
	if err != nil {
		return nil, errors.Join(err, file.close())
	}
	return file, nil
}

func checkFileSize(file deviceFile, name string, minSize int64) error {
	if size, _ := file.measureSize(); size < minSize {
		return fmt.Errorf("%s was truncated from %d to %d bytes", name, minSize, size)
	}
	return nil
}

// isReserved reports whether the sweep and destaging of changes are known to need no space. The caller holds engine.mutex.
func (h *home) isReserved(changes []Change) bool {
	for index := range changes {
		change := &changes[index]
		owner := h.getShard(change.Block)
		if owner == nil || !owner.reservedRegions.Test(change.Block.regionInShard()) ||
			change.Kind == ChangeWrite && !owner.reservedChunks.Test(h.getChunkIndex(change.Block)) {
			return false
		}
	}
	return true
}

func (h *home) takeUnsyncedReservations() (files []deviceFile) {
	files, h.unsyncedReservations = h.unsyncedReservations, nil
	return files
}

func (h *home) measureUsedBytes() (dataBytes, tableBytes uint64) {
	for measured := range h.listShards() {
		_, usedData := measured.data.measureSize()
		_, usedTable := measured.table.measureSize()
		dataBytes, tableBytes = dataBytes+usedData, tableBytes+usedTable
	}
	return dataBytes, tableBytes
}

func (h *home) closeFiles() (err error) {
	for closed := range h.listShards() {
		err = errors.Join(err, closed.data.close(), closed.table.close())
	}
	return err
}

func addFile(files []deviceFile, added deviceFile) []deviceFile {
	if len(files) > 0 && files[len(files)-1] == added || slices.Contains(files, added) {
		return files
	}
	return append(files, added)
}

func syncFiles(files []deviceFile) error {
	return runInParallel(len(files), func(index int) error { return files[index].sync() })
}

// runInParallel calls run for each index below count, and returns the first error.
func runInParallel(count int, run func(index int) error) error {
	if count == 1 {
		return run(0)
	}
	var group errgroup.Group
	group.SetLimit(maxParallelCalls)
	for index := range count {
		group.Go(func() error { return run(index) })
	}
	return group.Wait()
}
