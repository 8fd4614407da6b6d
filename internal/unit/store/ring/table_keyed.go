package ring

import (
	"encoding/binary"
	"errors"
	"io"
	"os"
	"path/filepath"
)

// A store of release 0.4.0 mixes CRCs with keyed checksums, and a lost page can be rebuilt only if each block's function is known.
// Its file keyedFileName has the log's head at the upgrade, and then a blockSet of the blocks written since, for each region.
// That is only a hint for a candidate that the digest verifies, so the file has no checksum and no sync, and errors are ignored.
const (
	keyedFileName   = "keyed-blocks"
	keyedHeaderSize = 8
	blockSetSize    = BlocksPerRegion / 8
)

// accessKeyedFile calls access with that file, if the store has one.
func (e *engine) accessKeyedFile(flags int, access func(*os.File) error) {
	if !e.options.Hasher.HasCRCBlocks() || e.options.Directory == "" {
		return
	}
	if file, err := os.OpenFile(filepath.Join(e.options.Directory, keyedFileName), flags, 0o600); err == nil {
		_ = errors.Join(access(file), file.Close())
	}
}

// createKeyedFile follows a recovery. It has an effect only at the first one after the upgrade.
func (e *engine) createKeyedFile() {
	e.accessKeyedFile(os.O_WRONLY|os.O_CREATE|os.O_EXCL, func(file *os.File) error { return binary.Write(file, byteOrder, uint64(e.log.head)) })
}

func getKeyedSetOffset(region regionNumber) int64 {
	return keyedHeaderSize + int64(region)*blockSetSize
}

// readKeyedSet returns the empty set for a region beyond the end of file.
func readKeyedSet(file *os.File, region regionNumber) (keyed blockSet) {
	_ = binary.Read(io.NewSectionReader(file, getKeyedSetOffset(region), blockSetSize), byteOrder, keyed[:])
	return keyed
}

// recordKeyedBlocks precedes the application of keys to page. A change that keeps the checksum is a relocation.
func (e *engine) recordKeyedBlocks(page tablePage, keys []sweepKey, segments segmentList) {
	e.accessKeyedFile(os.O_RDWR, func(file *os.File) error {
		var upgradePosition uint64
		if err := binary.Read(file, byteOrder, &upgradePosition); err != nil {
			return err
		}
		region := keys[0].region()
		stored := readKeyedSet(file, region)
		keyed := stored
		for _, key := range keys {
			p := e.sweeper.start + key.distance()
			change := segments.getEntry(p)
			if index := change.block().indexInRegion(); uint64(p) >= upgradePosition && change.kind() == ChangeWrite && change.checksum != page.getVersion(index).checksum {
				keyed.addBlock(index)
			}
		}
		if keyed == stored {
			return nil
		}
		return binary.Write(io.NewOffsetWriter(file, getKeyedSetOffset(region)), byteOrder, keyed[:])
	})
}

// mixLikeKeyedFile returns crcs with the checksums of keyed for the blocks of region that were written since the upgrade.
func (e *engine) mixLikeKeyedFile(region regionNumber, keyed *candidateChecksums, crcs candidateChecksums) *candidateChecksums {
	e.accessKeyedFile(os.O_RDONLY, func(file *os.File) error {
		written := readKeyedSet(file, region)
		for first, count := range written.listRuns() {
			copy(crcs.regionChecksums[first:], keyed.regionChecksums[first:][:count])
		}
		return nil
	})
	return &crcs
}
