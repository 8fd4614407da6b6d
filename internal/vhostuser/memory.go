package vhostuser

import (
	"errors"
	"fmt"
	"math"
	"os"
	"strings"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/vhostuser/protocol"
	"github.com/fencefs/fencefs/internal/virtio"
)

// maxMappingSize keeps one front end from using up the process's address space.
const maxMappingSize = 8 << 40

// mapping is a shared mapping of a part of a front end's file.
type mapping struct {
	bytes []byte
	pages []byte // The whole pages that contain bytes.
	// mayFault means that an access can raise SIGBUS, because the file has huge pages or can shrink.
	mayFault bool
}

func isSealed(file int) bool {
	seals, err := unix.FcntlInt(uintptr(file), unix.F_GET_SEALS, 0)
	return err == nil && seals&unix.F_SEAL_SHRINK != 0
}

// FileKind is the kind of a memory region's file.
type FileKind uint8

const (
	// FileOrdinary is any file but a memfd.
	FileOrdinary FileKind = iota
	// FileUnsealedMemfd can shrink.
	FileUnsealedMemfd
	// FileSealedMemfd cannot shrink.
	FileSealedMemfd
)

func classifyFile(file int) FileKind {
	if isSealed(file) {
		return FileSealedMemfd
	}
	if path, _ := os.Readlink(fmt.Sprint("/proc/self/fd/", file)); strings.HasPrefix(path, "/memfd:") {
		return FileUnsealedMemfd
	}
	return FileOrdinary
}

func mapFile(file int, offset, size uint64) (mapping, error) {
	mayShrink := !isSealed(file) // A seal that follows the size would not prove it.
	var status unix.Stat_t
	err := unix.Fstat(file, &status)
	if err != nil {
		return mapping{}, os.NewSyscallError("fstat", err)
	}
	if size == 0 || size > maxMappingSize || offset > uint64(status.Size) || size > uint64(status.Size)-offset {
		return mapping{}, fmt.Errorf("cannot map %d bytes at offset %d of a file of %d bytes", size, offset, status.Size)
	}
	var fileSystem unix.Statfs_t
	err = unix.Fstatfs(file, &fileSystem)
	if err != nil {
		return mapping{}, os.NewSyscallError("fstatfs", err)
	}
	pageSize, hasHugePages := uint64(os.Getpagesize()), fileSystem.Type == unix.HUGETLBFS_MAGIC
	if hasHugePages {
		pageSize = uint64(status.Blksize)
	}
	padding := offset % pageSize
	length := (padding + size + pageSize - 1) / pageSize * pageSize
	pages, err := unix.Mmap(file, int64(offset-padding), int(length), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_NORESERVE)
	if err != nil {
		return mapping{}, os.NewSyscallError("mmap", err)
	}
	_ = unix.Madvise(pages, unix.MADV_DONTDUMP) // It only keeps guests' memory out of a core file.
	return mapping{pages[padding : padding+size : padding+size], pages, hasHugePages || mayShrink}, nil
}

// mapWords is mapFile for a file that is accessed in aligned 64-bit words, and not under catchFault.
func mapWords(file int, offset, size uint64) (mapping, error) {
	if offset%8 != 0 || size%8 != 0 {
		return mapping{}, fmt.Errorf("offset %d and size %d must be multiples of 8", offset, size)
	}
	if !isSealed(file) {
		return mapping{}, errUnsealed
	}
	mapped, err := mapFile(file, offset, size)
	if mapped.mayFault {
		mapped.unmap()
		return mapping{}, errors.New("its file has huge pages, which only guest memory may have")
	}
	return mapped, err
}

// getWords returns the mapping as a slice of Word, whose size is 8 bytes.
func getWords[Word any](m mapping) []Word {
	return unsafe.Slice((*Word)(unsafe.Pointer(unsafe.SliceData(m.bytes))), len(m.bytes)/8)
}

func (m *mapping) unmap() {
	if m.pages != nil {
		_ = unix.Munmap(m.pages) // It fails only for a range that is not mapped.
	}
	*m = mapping{}
}

type region struct {
	protocol.MemoryRegion
	mapping
}

// guestMemory is the guest's physical memory.
type guestMemory []region

// addRegion calls checkSharing, unless it is nil. No queue may use memory meanwhile.
func (memory *guestMemory) addRegion(description protocol.MemoryRegion, file int, checkSharing func(uint64, FileKind) error) (err error) {
	remainingSize := uint64(maxMappingSize)
	for _, r := range *memory {
		remainingSize -= r.Size
	}
	switch {
	case len(*memory) >= maxRegionCount:
		err = fmt.Errorf("it exceeds the limit of %d regions", maxRegionCount)
	case description.Size > min(remainingSize, math.MaxUint64-max(uint64(description.GuestAddress), description.FrontendAddress)):
		err = fmt.Errorf("its size of %d bytes is too large", description.Size)
	case checkSharing != nil:
		err = checkSharing(description.FrontendAddress, classifyFile(file))
	}
	var mapped mapping
	if err == nil {
		mapped, err = mapFile(file, description.FileOffset, description.Size)
	}
	if err != nil {
		return fmt.Errorf("guest memory at %#x: %w", description.GuestAddress, err)
	}
	*memory = append(*memory, region{description, mapped})
	return nil
}

func (memory guestMemory) unmap() {
	for index := range memory {
		memory[index].unmap()
	}
}

// translate returns the memory from address to the end of its region, or nil.
func (memory guestMemory) translate(address virtio.GuestAddress) []byte {
	for index := range memory {
		if offset := uint64(address - memory[index].GuestAddress); offset < memory[index].Size {
			return memory[index].bytes[offset:]
		}
	}
	return nil
}

// translateFrontendAddress is translate for a virtual address of the front end.
func (memory guestMemory) translateFrontendAddress(address uint64) []byte {
	for index := range memory {
		if offset := address - memory[index].FrontendAddress; offset < memory[index].Size {
			return memory[index].bytes[offset:]
		}
	}
	return nil
}

// guestRange is a non-empty range of guest memory.
type guestRange struct {
	address virtio.GuestAddress
	length  uint64
}

// dirtyLog has a bit for each page of guest memory, which a migration clears before it
// copies the page. So a page is marked after it is written. A nil log ignores marks.
type dirtyLog []atomic.Uint64

func (log dirtyLog) markRange(written guestRange) {
	lastPage := (uint64(written.address) + written.length - 1) / protocol.LogPageSize
	for page := uint64(written.address) / protocol.LogPageSize; page <= lastPage && page/64 < uint64(len(log)); {
		pageCount := min(lastPage-page+1, 64-page%64)
		log[page/64].Or((1<<pageCount - 1) << (page % 64))
		page += pageCount
	}
}

func getDirtyLog(m mapping) dirtyLog { return getWords[atomic.Uint64](m) }
