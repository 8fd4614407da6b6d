package ring

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/fencefs/fencefs/internal/base"
)

// Reads below minDirectReadCount blocks use the page cache. Larger ones bypass it, so
// that a scan evicts nothing.
const minDirectReadCount = 16

// maxDiskReadCount bounds the reads that wait for a disk. Each occupies a thread, and may hold a direct buffer.
const maxDiskReadCount = 128

var errNotCached = errors.New("block is not in the page cache")

// readMode says whether a read may use the disk, the page cache or both.
type readMode uint8

const (
	readBlocking readMode = iota
	readCachedOnly
	readUncached
)

// location is where the current version of a block is.
type location struct {
	version
	// file is nil if the block has no data, or it has been copied from memory.
	file   deviceFile
	offset int64
	// err is set if the block is corrupt or unreadable.
	err *ChecksumError
}

// blockReader reads blocks of one region. It holds the memory for that, and is pooled.
type blockReader struct {
	locations [BlocksPerRegion]location
	page      [blockSize]byte
	partial   [blockSize]byte
}

var (
	blockReaders = sync.Pool{New: func() any { return new(blockReader) }}
	// A direct buffer has the home blocks of a region, and then its blocks in the log.
	directBuffers = sync.Pool{New: func() any { return new(newAlignedBuffer(2 * regionSize)) }}
)

func (e *engine) Read(buffer []byte, offset base.DeviceOffset) error {
	return e.readSectors(buffer, offset, readBlocking)
}

func (e *engine) ReadUncached(buffer []byte, offset base.DeviceOffset) error {
	return e.readSectors(buffer, offset, readUncached)
}

func (e *engine) GetHasher() *Hasher { return e.options.Hasher }

func (e *engine) TryRead(buffer []byte, offset base.DeviceOffset) bool {
	return (len(buffer) < minDirectReadCount*blockSize || e.staging == nil) && e.readSectors(buffer, offset, readCachedOnly) == nil
}

func (e *engine) readSectors(buffer []byte, offset base.DeviceOffset, mode readMode) error {
	extent := getBufferRange(buffer, offset)
	err := validateRange(extent, e.options.Size)
	r := blockReaders.Get().(*blockReader)
	defer blockReaders.Put(r)
	for err == nil && !extent.IsEmpty() {
		piece := getFirstPiece(extent)
		destination := buffer[piece.Start-offset : piece.End-offset]
		blocks := destination
		if len(destination) < blockSize {
			blocks = r.partial[:]
		}
		locations := r.locations[:len(blocks)/blockSize]
		err = r.readBlocks(e, blocks, BlockAt(piece.Start), locations, mode)
		for index := 0; index < len(locations) && err == nil; index++ {
			if locations[index].err != nil {
				err = locations[index].err
			}
		}
		if len(destination) < blockSize {
			copy(destination, blocks[piece.Start%blockSize:])
		}
		extent.Start = piece.End
	}
	return err
}

func (e *engine) ReadVersions(buffer []byte, first BlockNumber, versions []Change) error {
	err := validateBlocks(first, len(versions), e.options.Size)
	if buffer != nil && len(buffer) < len(versions)*blockSize {
		err = fmt.Errorf("%w: a buffer of %d bytes for %d blocks", ErrInvalidRange, len(buffer), len(versions))
	}
	r := blockReaders.Get().(*blockReader)
	defer blockReaders.Put(r)
	for err == nil && len(versions) > 0 {
		locations := r.locations[:min(len(versions), first.countToRegionEnd())]
		err = r.readBlocks(e, buffer, first, locations, readBlocking)
		for index, found := range locations {
			versions[index] = found.toChange(first + BlockNumber(index))
			if found.err != nil && buffer == nil { // The entry may be readable later.
				err = found.err
			} else if found.err != nil {
				versions[index].Kind = ChangeInvalidate
			} else if found.kind == ChangeWrite && buffer != nil {
				versions[index].Data = sliceBlock(buffer, index)
			}
		}
		first, versions = first+BlockNumber(len(locations)), versions[len(locations):]
		if buffer != nil {
			buffer = buffer[len(locations)*blockSize:]
		}
	}
	return err
}

// readBlocks fills locations, and buffer unless it is nil, from first. A corrupt block is not an error of the call.
func (r *blockReader) readBlocks(e *engine, buffer []byte, first BlockNumber, locations []location, mode readMode) error {
	if mode != readCachedOnly {
		e.diskReadSemaphore <- struct{}{}
		defer func() { <-e.diskReadSemaphore }()
		e.readers.RLock()
	} else if !e.readers.TryRLock() {
		return errNotCached
	}
	defer e.readers.RUnlock()
	err := r.locateBlocks(e, buffer, first, locations, mode)
	if err != nil || buffer == nil {
		return err
	}
	isComplete := true
	for index := range locations {
		found, block := &locations[index], sliceBlock(buffer, index)
		switch {
		case found.kind == ChangeInvalidate:
			found.err = cmp.Or(found.err, &ChecksumError{Offset: (first + BlockNumber(index)).Offset()})
		case found.kind == ChangeDeallocate:
			clear(block)
			if found.file != nil && !hasRule(ruleTableDefinesHoles) {
				err = found.file.readAt(block, found.offset)
			}
			found.file = nil
		case found.file == nil:
			found.verifyBlock(e.options.Hasher, block, first+BlockNumber(index), nil)
		case (len(locations) < minDirectReadCount && mode != readUncached || e.staging == nil) && e.readCachedBlock(block, found, mode):
			found.file = nil
		default:
			isComplete = false
		}
	}
	switch {
	case isComplete:
		return err
	case mode == readCachedOnly:
		return errNotCached
	}
	readDirectBlocks(e, buffer, first, locations)
	return nil
}

func (l *location) verifyBlock(hasher *Hasher, content []byte, block BlockNumber, readError error) {
	if !hasher.IsIntact(content, l.checksum) {
		l.err = &ChecksumError{Offset: block.Offset(), ReadError: readError}
	}
}

// locateBlocks looks in the log, and then in the table. It copies staged blocks to buffer, because the disk may not have them yet.
func (r *blockReader) locateBlocks(e *engine, buffer []byte, first BlockNumber, locations []location, mode readMode) error {
	e.mutex.Lock()
	owner, err := e.home.getShard(first), e.failure
	record, needsTable := *owner.getRecord(first.region()), false
	for index := range locations {
		block := first + BlockNumber(index)
		p, isLogged := e.log.findChange(block)
		switch {
		case isLogged:
			locations[index] = e.locateChange(p, buffer, index)
		case record.position > 0:
			locations[index], needsTable = location{file: owner.data, offset: block.homeOffset()}, true
		default:
			locations[index] = location{version: unwrittenVersion}
		}
	}
	e.mutex.Unlock()
	if !needsTable || err != nil {
		return err
	}

	return r.loadVersions(e, first, locations, &record, mode)
}

// loadVersions completes the locations at home. It reads the sectors that it needs from the first copy of the table.
// Those may also seem damaged because the sweep is replacing them.
func (r *blockReader) loadVersions(e *engine, first BlockNumber, locations []location, record *regionRecord, mode readMode) error {
	region, owner, page := first.region(), e.home.getShard(first), tablePage(r.page[:])
	firstSector, endSector := first.indexInRegion()/tableEntriesPerSector, (first.indexInRegion()+len(locations)-1)/tableEntriesPerSector+1
	sectors, offset := page[firstSector*base.SectorSize:endSector*base.SectorSize], region.tableOffset()+int64(firstSector)*base.SectorSize
	isRead := owner.tables[0].tryReadAt(sectors, offset) || mode != readCachedOnly && owner.tables[0].readAt(sectors, offset) == nil
	var readError error
	if !isRead || !region.getPageAddress().areSectorsCurrent(page, firstSector, endSector, record.position) {
		if mode == readCachedOnly {
			return errNotCached
		}
		mutex := e.home.lockPage(region)
		readError = e.recoverPage(region, page)
		mutex.Unlock()
	}
	page.restoreHoles(first.indexInRegion(), first.indexInRegion()+len(locations), record)
	for index := range locations {
		if found := &locations[index]; found.file == owner.data {
			found.version = page.getVersion(first.indexInRegion() + index)
			if readError != nil && found.version == unknownVersion {
				found.err = &ChecksumError{Offset: (first + BlockNumber(index)).Offset(), ReadError: readError}
			}
		}
	}
	return nil
}

func (e *engine) locateChange(p position, buffer []byte, index int) location {
	found := location{version: e.log.segments.getEntry(p).getVersion()}
	if found.kind != ChangeWrite {
		return found
	}
	if staged := e.getSlotMemory(p); staged == nil || e.staging == nil {
		found.file, found.offset = e.logFile, e.log.segments.getOffset(p)
	} else if buffer != nil {
		copy(sliceBlock(buffer, index), staged)
	}
	return found
}

// readCachedBlock reports whether it read an intact block through the page cache. A direct
// write evicts the pages that it replaces, but not reliably while they are being read.
func (e *engine) readCachedBlock(block []byte, found *location, mode readMode) bool {
	isRead := found.file.tryReadAt(block, found.offset)
	if !isRead && found.file == e.logFile && e.readbackCredit.Load() < maxReadbackCredit {
		e.readbackCredit.Add(readbackPerMiss)
	}
	isRead = isRead || mode != readCachedOnly && found.file.readAt(block, found.offset) == nil
	return isRead && e.options.Hasher.IsIntact(block, found.checksum)
}

// readDirectBlocks reads the remaining blocks in one batch: those at home with one request, and those in the log beside it.
func readDirectBlocks(e *engine, buffer []byte, first BlockNumber, locations []location) {
	pooled := directBuffers.Get().(*[]byte)
	defer directBuffers.Put(pooled)
	homeBlocks, logBlocks := (*pooled)[:regionSize], (*pooled)[regionSize:]
	var reads []transfer
	var homeRead transfer
	homeStart := -1
	for index, found := range locations {
		switch {
		case found.file == nil || found.kind != ChangeWrite:
		case found.file == e.logFile:
			reads = appendTransfer(reads, transfer{file: found.file, offset: found.offset, buffer: sliceBlock(logBlocks, index)})
		case homeStart < 0:
			homeStart, homeRead = index, transfer{file: found.file, offset: found.offset, buffer: sliceBlock(homeBlocks, index)}
		default:
			homeRead.buffer = homeBlocks[homeStart*blockSize : (index+1)*blockSize]
		}
	}
	if homeStart >= 0 {
		reads = slices.Insert(reads, 0, homeRead)
	}
	readError := getFirstError(readWithRetry(e.device, reads))
	for index := range locations {
		found, source := &locations[index], homeBlocks
		if found.file == nil || found.kind != ChangeWrite {
			continue
		}
		if found.file == e.logFile {
			source = logBlocks
		}
		copy(sliceBlock(buffer, index), sliceBlock(source, index))
		found.verifyBlock(e.options.Hasher, sliceBlock(buffer, index), first+BlockNumber(index), readError)
	}
}

// Prefetch starts to read the partly covered blocks, which a Writer would read one after the other.
func (e *engine) Prefetch(extents []base.DeviceRange) {
	if e.staging == nil {
		return
	}
	for _, extent := range extents {
		if extent.Start%blockSize != 0 {
			e.prefetchBlock(BlockAt(extent.Start))
		}
		if last := BlockAt(extent.End); extent.End%blockSize != 0 && last.Offset() >= extent.Start {
			e.prefetchBlock(last)
		}
	}
}

func (e *engine) prefetchBlock(block BlockNumber) {
	if uint64(block) >= e.options.Size/blockSize {
		return
	}
	r := blockReaders.Get().(*blockReader)
	defer blockReaders.Put(r)
	found := &r.locations[0]
	err := r.locateBlocks(e, nil, block, r.locations[:1], readCachedOnly)
	if errors.Is(err, errNotCached) {
		e.home.getShard(block).tables[0].startReadahead(block.region().tableOffset(), blockSize)
	} else if found.file != nil && found.kind == ChangeWrite && !found.file.tryReadAt(r.partial[:1], found.offset) {
		found.file.startReadahead(found.offset, blockSize)
	}
}
