package ring

import (
	"cmp"
	"encoding/binary"
	"errors"

	"golang.org/x/sys/unix"
)

// A store of release 0.4.0 mixes CRCs with keyed checksums, and a lost page can be rebuilt only if each block's function is known.
// Its file keyedFileName has the log's head at the upgrade, and then a blockSet of the blocks written since, for each region.
// That is only a hint for a candidate that the digest verifies, so the file has no checksum, and its errors do not fail the store.
const (
	keyedFileName   = "keyed-blocks"
	keyedHeaderSize = 8
	blockSetSize    = BlocksPerRegion / 8
)

// keyedFile is constant after Open. Its deviceFile is nil if the store has none.
type keyedFile struct {
	deviceFile
	upgradePosition position
}

// openKeyedFile follows a recovery. The first one after the upgrade makes the header durable.
func (e *engine) openKeyedFile() error {
	if !e.options.Hasher.HasCRCBlocks() || e.log.head == 0 {
		return nil
	}
	file, err := openSparseFile(e.device, keyedFileName, unix.O_CREAT, getKeyedSetOffset(BlockNumber(e.options.Size/blockSize-1).region()+1))
	if err != nil {
		return err
	}
	header := make([]byte, keyedHeaderSize)
	if err = file.readAt(header, 0); err == nil && byteOrder.Uint64(header) == 0 {
		byteOrder.PutUint64(header, uint64(e.log.head))
		err = errors.Join(file.writeAt(header, 0), file.sync())
	}
	if err != nil {
		return errors.Join(err, file.close())
	}
	e.keyedFile = keyedFile{file, position(byteOrder.Uint64(header))}
	return nil
}

func (e *engine) logKeyedFileError(err error) {
	if err != nil {
		e.options.Logger.Warn("cannot record which blocks have been written since the upgrade", "file", keyedFileName, "error", err)
	}
}

func getKeyedSetOffset(region regionNumber) int64 {
	return keyedHeaderSize + int64(region)*blockSetSize
}

// readSet returns the empty set for an unreadable one.
func (f keyedFile) readSet(region regionNumber) (keyed blockSet) {
	var encoded [blockSetSize]byte
	if f.deviceFile != nil && f.readAt(encoded[:], getKeyedSetOffset(region)) == nil {
		_, _ = binary.Decode(encoded[:], byteOrder, keyed[:]) // The sizes are equal.
	}
	return keyed
}

// recordKeyedBlocks durably adds the writes of the sweep. It follows the sync of the directory, because the earlier records
// need the earlier sets, and it precedes the cursor swept, because until then the log gives a rebuild those checksums.
// A relocated block counts too, as only one with a keyed checksum is appended again.
func (e *engine) recordKeyedBlocks() (err error) {
	s, file, hasWrites := &e.sweeper, e.keyedFile, false
	_, segments := e.getLogSnapshot()
	lastPage, dirtyCount := int64(-1), 0
	for keys := s.keys; len(keys) > 0 && file.deviceFile != nil; keys = keys[countRegionKeys(keys, 1):] {
		stored := file.readSet(keys[0].region())
		keyed := stored
		for _, key := range keys[:countRegionKeys(keys, 1)] {
			p := s.start + key.distance()
			if change := segments.getEntry(p); p >= file.upgradePosition && change.kind() == ChangeWrite {
				keyed.addBlock(change.block().indexInRegion())
				hasWrites = true // A killed process may have left the set unsynced.
			}
		}
		if keyed == stored {
			continue
		}
		offset := getKeyedSetOffset(keys[0].region())
		if page := offset / blockSize; page != lastPage {
			if lastPage, dirtyCount = page, dirtyCount+1; dirtyCount > e.limitStepSize(&s.limit, e.selectBatchSize()) {
				err, dirtyCount = cmp.Or(err, file.writeBack()), 1
			}
		}
		encoded, _ := binary.Append(nil, byteOrder, keyed[:]) // The type has a fixed size.
		err = cmp.Or(err, file.writeAt(encoded, offset))
	}
	if hasWrites {
		err = errors.Join(err, file.sync())
	}
	return err
}

// mixLikeKeyedFile returns crcs with the checksums of keyed for the blocks of region that were written since the upgrade.
func (e *engine) mixLikeKeyedFile(region regionNumber, keyed *candidateChecksums, crcs candidateChecksums) *candidateChecksums {
	written := e.keyedFile.readSet(region)
	for first, count := range written.listRuns() {
		copy(crcs.regionChecksums[first:], keyed.regionChecksums[first:][:count])
	}
	return &crcs
}
