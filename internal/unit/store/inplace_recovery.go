package store

import (
	"bytes"
	"errors"
	"os"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/base"
)

// bootID is the kernel's identifier of one boot, as text.
type bootID [36]byte

// recoverChecksums prepares the files for use. If the machine went down while
// the store was open, unflushed blocks and their checksums reached the disk
// independently, so all checksums are computed again from the data.
func (s *inPlaceStore) recoverChecksums(options Options) error {
	if err := s.data.truncate(int64(s.size)); err != nil {
		return err
	}
	if err := s.checksums.accessMapping(func() error { return s.mapped.finishOverwrites(s.checksums.entries) }); err != nil {
		return err
	}
	text, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return err
	}
	var currentBootID bootID
	copy(currentBootID[:], text)
	if previous := s.checksums.header.openBootID; previous != (bootID{}) && previous != currentBootID {
		options.Logger.Warn("recomputing block checksums after a power loss", "directory", options.Directory)
		if err := errors.Join(s.checksums.accessMapping(s.recomputeChecksums), s.syncFiles()); err != nil {
			return err
		}
	}
	return s.recordBootID(currentBootID)
}

func (s *inPlaceStore) recordBootID(id bootID) error {
	return s.checksums.accessMapping(func() error {
		s.checksums.header.openBootID = id
		return s.syncFiles()
	})
}

func (s *inPlaceStore) recomputeChecksums() error {
	if err := s.checksums.file.punchHole(computeEntryOffset(0), int64(len(s.checksums.entries))*tableEntrySize); err != nil {
		return err
	}
	block := make([]byte, blockSize)
	for offset := int64(0); ; offset += blockSize {
		var err error
		if offset, err = s.data.seek(offset, unix.SEEK_DATA); err != nil || offset >= int64(s.size) {
			return err
		}
		offset -= offset % blockSize
		if err := s.data.readAt(block, offset); err != nil {
			return err
		}
		if !bytes.Equal(block, zeroBlock[:]) {
			sum := computeChecksum(block)
			s.checksums.entries[blockAt(base.DeviceOffset(offset))] = newChecksumPair(sum, sum)
		}
	}
}
