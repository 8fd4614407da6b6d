package store

import (
	"cmp"
	"math/bits"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
)

const (
	maxReadSize = 1 << 20
	// maxReadGap unneeded blocks cost about as much to read as one more request.
	maxReadGap = 3
	// maxParallelReads bounds the disk reads of one fragmented request.
	maxParallelReads = 16
	// maxDiskReads bounds those of the store. Each occupies a thread and a buffer.
	maxDiskReads = 128
)

// readBufferPools holds aligned buffers of 1, 2, 4, ... blocks.
var readBufferPools [9]sync.Pool

// storedBlock is a block of the log and the memory for its content.
type storedBlock struct {
	number blockNumber
	source location
	data   []byte
}

func (s *logStore) isIntact(block storedBlock) bool {
	return isBlockIntact(s.options.hasher, block.data, block.source.getBlockChecksum(block.number))
}

// readStoredBlocks fills the data of blocks, which it reorders, with one disk read for each group of neighbours.
func (s *logStore) readStoredBlocks(source file, blocks []storedBlock) error {
	if s.disk.memory != nil {
		return s.readEachBlock(source, blocks)
	}
	maxGap := slot(maxReadGap)
	if source == s.cachedLog {
		maxGap = 0 // A direct write evicts the pages that it replaces, but not reliably while they are being read.
	}
	slices.SortFunc(blocks, func(first, second storedBlock) int { return cmp.Compare(first.source, second.source) })
	var runs [][]storedBlock
	for start, end := 0, 1; start < len(blocks); end++ {
		if end == len(blocks) || blocks[end].source.slot() > blocks[end-1].source.slot()+1+maxGap ||
			blocks[end].source.slot()-blocks[start].source.slot() >= maxReadSize/blockSize {
			runs, start = append(runs, blocks[start:end]), end
		}
	}
	if len(runs) == 1 {
		return s.readRun(source, runs[0])
	}
	var group errgroup.Group
	for first := range min(len(runs), maxParallelReads) {
		group.Go(func() (err error) {
			for index := first; index < len(runs) && err == nil; index += maxParallelReads {
				err = s.readRun(source, runs[index])
			}
			return err
		})
	}
	return group.Wait()
}

// readEachBlock is readStoredBlocks for a device that gains nothing from larger or parallel reads.
func (s *logStore) readEachBlock(source file, blocks []storedBlock) error {
	for _, block := range blocks {
		err := s.disk.readAt(source, block.data, block.source.slot().offset())
		if err != nil {
			return &ChecksumError{Offset: block.number.offset(), ReadError: err}
		}
	}
	return nil
}

// readRun reports a read error as that of one block, which a mirror can then repair.
func (s *logStore) readRun(source file, run []storedBlock) error {
	err := s.transferRun(source, run)
	if err != nil && len(run) > 1 {
		if err := s.readRun(source, run[:len(run)/2]); err != nil {
			return err
		}
		return s.readRun(source, run[len(run)/2:])
	}
	if err != nil {
		return &ChecksumError{Offset: run[0].number.offset(), ReadError: err}
	}
	return nil
}

func (s *logStore) transferRun(source file, run []storedBlock) error {
	s.diskReads <- struct{}{}
	defer func() { <-s.diskReads }()
	start := run[0].source.slot()
	lastIndex := uint(run[len(run)-1].source.slot() - start)
	pool := &readBufferPools[bits.Len(lastIndex)]
	buffer, isPooled := pool.Get().(*[]byte)
	if !isPooled {
		buffer = new(newAlignedBuffer(blockSize << bits.Len(lastIndex)))
	}
	defer pool.Put(buffer)
	if err := s.disk.readAt(source, (*buffer)[:(lastIndex+1)*blockSize], start.offset()); err != nil {
		return err
	}
	for _, block := range run {
		copy(block.data, sliceBlock(*buffer, int(block.source.slot()-start)))
	}
	return nil
}

// readVerifiedBlocks is readStoredBlocks with a check of each checksum.
func (s *logStore) readVerifiedBlocks(source file, blocks []storedBlock) error {
	if err := s.readStoredBlocks(source, slices.Clone(blocks)); err != nil {
		return err
	}
	for _, block := range blocks {
		if !s.isIntact(block) {
			return &ChecksumError{Offset: block.number.offset()}
		}
	}
	return nil
}
