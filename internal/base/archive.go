package base

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
)

// ArchivePosition identifies a prefix of the commands that have changed the metadata (safety rule 16). Unlike a Mark,
// it is part of the state, and its Index continues across a restore. It is zero until the archive is started.
type ArchivePosition struct {
	Index uint64
	Hash  ChainHash
}

// Advance returns the position after command.
func (p ArchivePosition) Advance(command []byte) ArchivePosition {
	var buffer [sha256.Size]byte
	digest := sha256.New()
	digest.Write(binary.BigEndian.AppendUint64(buffer[:0], uint64(p.Hash)))
	digest.Write(command)
	return ArchivePosition{p.Index + 1, ChainHash(binary.BigEndian.Uint64(digest.Sum(buffer[:0])))}
}

func (p ArchivePosition) String() string {
	return fmt.Sprintf("command %d with hash %016x", p.Index, uint64(p.Hash))
}

// ZeroingStamp dates the zeroing batches of one disk by the ArchivePosition.Index at which they began.
// A state from before StartedIndex may map blocks that have another owner on the disk.
// A state that has counted a batch after CompletedIndex may map blocks that still have their previous owner's data.
type ZeroingStamp struct {
	StartedIndex, CompletedIndex uint64
}
