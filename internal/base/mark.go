package base

import "fmt"

// ChainHash covers one Raft entry and all entries before it. It is 0 for the entries of cluster version 1.
type ChainHash uint64

// Mark identifies a prefix of a Raft log by its last entry. Every log contains the zero Mark.
// Terms cannot do that: a reverted server may give two entries the same term and index.
type Mark struct {
	Index uint64    `json:"index"`
	Hash  ChainHash `json:"hash"`
}

func (m Mark) String() string {
	return fmt.Sprintf("entry %d with hash %016x", m.Index, uint64(m.Hash))
}

// MarkWindow is the inclusive range of log indexes that the mark of one unit may have.
// The servers keep those hashes when they compact the log.
type MarkWindow struct {
	First, Last uint64
}
