package store

import (
	"errors"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/base"
)

const (
	maxFaultsPerPage = 3
	// maxFolioSize bounds the unit in which the kernel caches a file.
	maxFolioSize = 2 << 20
	// A sector is given up after sectorReadCount failed reads, sectorRetryInterval apart.
	sectorReadCount     = 4
	sectorRetryInterval = 200 * time.Millisecond
)

// accessTables calls access. If a page of a table faults, it recovers that page and calls access again.
func (x *logIndex) accessTables(access func() error) error {
	var faultCounts map[uintptr]int
	for {
		err := x.locations.file.accessMapping(access)
		fault, isFault := errors.AsType[mappingError](err)
		if !isFault || x.isMemoryBacked {
			return err
		}
		if faultCounts == nil {
			faultCounts = make(map[uintptr]int)
		}
		page := fault.address - fault.address%blockSize
		if faultCounts[page]++; faultCounts[page] > maxFaultsPerPage {
			return err
		}
		if recoveryErr := errors.Join(x.locations.recoverPage(page), x.tagTable.recoverPage(page), x.copies.Load().recoverPage(page)); recoveryErr != nil {
			return errors.Join(err, recoveryErr)
		}
	}
}

// recoverPage removes the cause of a fault at address, if that is the start of a page of t. It accepts a nil receiver.
func (t *blockTable[Entry]) recoverPage(address uintptr) (err error) {
	if t == nil {
		return nil
	}
	offset := int64(address) - int64(uintptr(unsafe.Pointer(&t.mapping[0])))
	if offset < 0 || offset >= int64(len(t.mapping)) {
		return nil
	}
	// The descriptor is separate, so that the next checkpoint still sees any writeback error.
	direct, err := openFile(t.file.path, unix.O_DIRECT)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, direct.close()) }()

	// Another program's readahead leaves large folios. A store to one needs disk space for all of its holes.
	start := offset - offset%maxFolioSize
	err = errors.Join(direct.sync(),
		unix.Madvise(t.mapping[start:min(start+maxFolioSize, int64(len(t.mapping)))], unix.MADV_DONTNEED),
		unix.Fadvise(direct.descriptor, start, maxFolioSize, unix.FADV_DONTNEED))
	if err != nil {
		return err
	}
	return replaceUnreadableSectors(osFileOperations, direct, offset)
}

// replaceUnreadableSectors zeroes the sectors of the page at offset that stay unreadable while the disk
// reads others. The other two tables then restore their entries.
func replaceUnreadableSectors(disk fileOperations, table file, offset int64) error {
	page := newAlignedBuffer(blockSize)
	var isRead [blockSize / base.SectorSize]bool
	for attempt := range sectorReadCount {
		if attempt > 0 {
			time.Sleep(sectorRetryInterval)
		}
		if disk.readAt(table, newAlignedBuffer(blockSize), offset) == nil {
			return nil
		}
		isDiskReadable := false
		for index := range isRead {
			sector, start := newAlignedBuffer(base.SectorSize), index*base.SectorSize
			if disk.readAt(table, sector, offset+int64(start)) == nil {
				copy(page[start:], sector)
				isRead[index], isDiskReadable = true, true
			}
		}
		// With 4 KiB sectors, only the header page can show that the disk works.
		if err := disk.readAt(table, newAlignedBuffer(blockSize), 0); err != nil && !isDiskReadable {
			return err
		}
	}
	return errors.Join(disk.writeAt(table, page, offset), disk.sync(table))
}
