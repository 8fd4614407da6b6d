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
)

const (
	// A shard is 64 GiB of addresses. ext4 has no file of 16 TiB, and XFS loads a file's whole extent map at once.
	blocksPerShard  = 1 << 24
	regionsPerShard = blocksPerShard / BlocksPerRegion
	homeFileSize    = blocksPerShard * blockSize

	// maxParallelCalls bounds the blocking system calls of one background step.
	maxParallelCalls = 16
)

type shardNumber uint32

func (n BlockNumber) shard() shardNumber  { return shardNumber(n / blocksPerShard) }
func (n BlockNumber) homeOffset() int64   { return int64(n%blocksPerShard) * blockSize }
func (n BlockNumber) indexInRegion() int  { return int(n % BlocksPerRegion) }
func (n regionNumber) indexInShard() uint { return uint(n % regionsPerShard) }
func (n regionNumber) tableOffset() int64 { return int64(n.indexInShard()) * blockSize }

func (n groupNumber) directoryOffset() int64 { return int64(n) * blockSize }

func (n shardNumber) firstRegion() regionNumber { return regionNumber(n) * regionsPerShard }

// countRegions returns the size of the shard in a store of storeSize bytes.
func (n shardNumber) countRegions(storeSize uint64) int64 {
	return min(regionsPerShard, int64(storeSize+regionSize-1)/regionSize-int64(n)*regionsPerShard)
}

func (n shardNumber) getHomeFileName() string { return fmt.Sprintf("home-%05d", n) }

func (n shardNumber) getTableFileNames() [2]string {
	return [2]string{fmt.Sprintf("table-%05d-0", n), fmt.Sprintf("table-%05d-1", n)}
}

// shard is three sparse files: the blocks in address order, and both copies of their table.
type shard struct {
	number shardNumber
	data   deviceFile
	tables filePair
	layout *directoryLayout // That of the home.

	// roots is the shard's part of the checkpoint. checkpointer.mutex guards it.
	roots []groupRoot

	// engine.mutex guards the fields below.

	// groups is the shard's part of the directory. Only the sweep changes it, so that reads it without the mutex.
	groups [groupsPerShard]groupRecords
	// changedRegions have a page in the table, or a change in the log.
	changedRegions bitset.BitSet
}

var emptyRecord regionRecord

// getRecord returns the record of region, which the caller must not change. It accepts a nil receiver.
func (s *shard) getRecord(region regionNumber) *regionRecord {
	if s == nil {
		return &emptyRecord
	}
	index, size := region.indexInShard(), uint(s.layout.getGroupSize())
	if s.groups[index/size] == nil {
		return &emptyRecord
	}
	return &s.groups[index/size][index%size]
}

func (s *shard) setRecord(region regionNumber, record regionRecord) {
	index, size := region.indexInShard(), uint(s.layout.getGroupSize())
	if s.groups[index/size] == nil {
		s.groups[index/size] = make(groupRecords, size)
	}
	s.groups[index/size][index%size] = record
}

// getRoot may also be called by the sweep without checkpointer.mutex, because only that changes a root.
func (s *shard) getRoot(group groupNumber) groupRoot {
	if index := s.layout.getIndexInShard(group); index < len(s.roots) {
		return s.roots[index]
	}
	return groupRoot{}
}

func (s *shard) setRoot(group groupNumber, root groupRoot) {
	index := s.layout.getIndexInShard(group)
	s.roots = append(s.roots, make([]groupRoot, max(0, index+1-len(s.roots)))...)
	s.roots[index] = root
}

// home is the set of shards, each of which is created at its first change, and their directory.
type home struct {
	device    device
	size      uint64
	shards    []atomic.Pointer[shard]
	directory filePair
	layout    directoryLayout // Only Open changes it.

	// creationMutex serializes the creation of shards.
	creationMutex sync.Mutex
	shardCount    int
	// allocationMutex keeps the sweep from allocating a block between the decision to punch it and the punch.
	allocationMutex sync.Mutex
	// pageMutexes, selected by region, are held while a page of the table and its record are replaced or recovered.
	pageMutexes [64]sync.Mutex
}

// getShard returns nil if no block of the shard has ever changed.
func (h *home) getShard(block BlockNumber) *shard { return h.shards[block.shard()].Load() }

func (h *home) getOwner(region regionNumber) *shard { return h.getShard(region.firstBlock()) }

func (h *home) getGroupOwner(group groupNumber) *shard {
	return h.getOwner(h.layout.getFirstRegion(group))
}

func (h *home) lockPage(region regionNumber) *sync.Mutex {
	mutex := &h.pageMutexes[int(region)%len(h.pageMutexes)]
	mutex.Lock()
	return mutex
}

func (h *home) listShards() iter.Seq[*shard] {
	return func(yield func(*shard) bool) {
		for index := range h.shards {
			if next := h.shards[index].Load(); next != nil && !yield(next) {
				return
			}
		}
	}
}

// openDirectory gives the sparse files the size that the longer layout needs.
func (h *home) openDirectory() (err error) {
	h.directory, err = openFilePair(h.device, directoryFileNames, (fullLayout.getGroup(BlockNumber(h.size/blockSize-1).region()) + 1).directoryOffset())
	return err
}

// openShard opens the files of a shard. With O_CREAT in flags it creates them durably. It extends
// a home file that was truncated, whose missing blocks then fail their checksums.
func (h *home) openShard(number shardNumber, flags int) (*shard, error) {
	regionCount := number.countRegions(h.size)
	data, err := openSparseFile(h.device, number.getHomeFileName(), flags, regionCount*regionSize)
	if err != nil {
		return nil, err
	}
	tables, err := openFilePair(h.device, number.getTableFileNames(), regionCount*blockSize)
	if err != nil {
		return nil, errors.Join(err, data.close())
	}
	opened := &shard{number: number, data: data, tables: tables, layout: &h.layout}
	h.shards[number].Store(opened)
	h.shardCount++
	return opened, nil
}

// listFiles includes nil for a directory that is not open.
func (h *home) listFiles() []deviceFile {
	files := slices.Clone(h.directory[:])
	for listed := range h.listShards() {
		files = append(files, listed.data, listed.tables[0], listed.tables[1])
	}
	return files
}

func (h *home) measureDataBytes() (dataBytes uint64) {
	for measured := range h.listShards() {
		_, usedBytes := measured.data.measureSize()
		dataBytes += usedBytes
	}
	return dataBytes
}

func addFile(files []deviceFile, added deviceFile) []deviceFile {
	if len(files) > 0 && files[len(files)-1] == added || slices.Contains(files, added) {
		return files
	}
	return append(files, added)
}

// closeFiles skips nil.
func closeFiles(files ...deviceFile) (err error) {
	for _, file := range files {
		if file != nil {
			err = errors.Join(err, file.close())
		}
	}
	return err
}

func syncFiles(files []deviceFile) error { return runOnFiles(files, deviceFile.sync) }

// runOnFiles makes the calls in parallel, and returns the first error.
func runOnFiles(files []deviceFile, call func(deviceFile) error) error {
	var group errgroup.Group
	group.SetLimit(maxParallelCalls)
	for _, file := range files {
		group.Go(func() error { return call(file) })
	}
	return group.Wait()
}
