package replication

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/fencefs/fencefs/internal/base"
)

// chainOrigin is the data of the first hashed entry. A leader proposes it once the cluster
// has version 2. Servers compact at different indexes, so no earlier start is common to all.
var chainOrigin = []byte("\x00fencefs hash chain 1")

func isChainOrigin(entry *pb.Entry) bool { return bytes.Equal(entry.GetData(), chainOrigin) }

// chainLink describes one entry. It is zero for an entry before the origin.
type chainLink struct {
	Term uint64
	Hash base.ChainHash
}

// computeLink returns the link of entry, which follows an entry with hash previous.
func computeLink(previous base.ChainHash, entry *pb.Entry) chainLink {
	if previous == 0 && !isChainOrigin(entry) {
		return chainLink{}
	}
	header := make([]byte, 0, sha256.Size)
	for _, field := range [...]uint64{uint64(previous), entry.GetTerm(), entry.GetIndex(), uint64(entry.GetType())} {
		header = binary.BigEndian.AppendUint64(header, field)
	}
	digest := sha256.New()
	digest.Write(header)
	digest.Write(entry.GetData())
	return chainLink{entry.GetTerm(), base.ChainHash(binary.BigEndian.Uint64(digest.Sum(header[:0])) | 1)}
}

// linkRun is the links of consecutive entries.
type linkRun struct {
	firstIndex uint64
	links      []chainLink
}

func (r linkRun) getEndIndex() uint64 { return r.firstIndex + uint64(len(r.links)) }

// hashChain holds the links of a log's entries, and those of its compacted entries that a unit's mark may name.
type hashChain struct {
	originIndex uint64    // 0 while the log has no origin.
	runs        []linkRun // Ascending, with gaps between them. The last ends with the log.
}

func (c *hashChain) isStarted() bool { return c.originIndex != 0 }

// findLink returns the link at index, which must not exceed the end of the log, unless it was compacted.
func (c *hashChain) findLink(index uint64) (link chainLink, isKnown bool) {
	if !c.isStarted() || index < c.originIndex {
		return chainLink{}, true
	}
	for _, run := range slices.Backward(c.runs) {
		if run.firstIndex <= index && index < run.getEndIndex() {
			return run.links[index-run.firstIndex], true
		}
	}
	return chainLink{}, false
}

// getMark returns the mark at index, which must be that of an entry in the log or of its snapshot.
func (c *hashChain) getMark(index uint64) base.Mark {
	link, _ := c.findLink(index)
	return base.Mark{Index: index, Hash: link.Hash}
}

// recordEntry replaces the links at and after the index of entry, which is above the snapshot's.
func (c *hashChain) recordEntry(entry *pb.Entry) {
	index := entry.GetIndex()
	if index <= c.originIndex {
		*c = hashChain{}
	} else if c.isStarted() {
		last := &c.runs[len(c.runs)-1]
		last.links = last.links[:index-last.firstIndex]
	}
	link := computeLink(c.getMark(index-1).Hash, entry)
	if link.Hash != 0 {
		c.originIndex = cmp.Or(c.originIndex, index)
		c.appendLinks(index, link)
	}
}

func (c *hashChain) appendLinks(firstIndex uint64, links ...chainLink) {
	if len(c.runs) == 0 || c.runs[len(c.runs)-1].getEndIndex() != firstIndex {
		c.runs = append(c.runs, linkRun{firstIndex: firstIndex})
	}
	last := &c.runs[len(c.runs)-1]
	last.links = append(last.links, links...)
}

// selectLinks returns a chain that ends with tail, and has only the links inside it or inside one of windows.
func (c *hashChain) selectLinks(tail base.MarkWindow, windows map[base.UnitID]base.MarkWindow) (selected hashChain) {
	if tail.Last < c.originIndex {
		return selected
	}
	selected.originIndex = c.originIndex
	ranges := append(slices.Collect(maps.Values(windows)), tail)
	slices.SortFunc(ranges, func(first, second base.MarkWindow) int { return cmp.Compare(first.First, second.First) })
	var nextIndex uint64
	for _, window := range ranges {
		for _, run := range c.runs {
			start, end := max(window.First, run.firstIndex, nextIndex), min(min(window.Last, tail.Last)+1, run.getEndIndex())
			if start < end {
				selected.appendLinks(start, run.links[start-run.firstIndex:end-run.firstIndex]...)
				nextIndex = end
			}
		}
	}
	return selected
}

// findDivergence returns the lowest index at which both chains have a link and their hashes differ.
// lastIndex is the end of the log of c.
func (c *hashChain) findDivergence(other hashChain, lastIndex uint64) (index uint64, isFound bool) {
	for _, run := range other.runs {
		for index = run.firstIndex; index < run.getEndIndex() && index <= lastIndex; index++ {
			link, isKnown := c.findLink(index)
			if isKnown && link.Hash != run.links[index-run.firstIndex].Hash {
				return index, true
			}
		}
	}
	return 0, false
}

// The data of a snapshot is its membership as JSON. If the chain has started, chainSeparator and the
// origin's index follow, and then each run: its first index, its length, and a term and a hash per entry.
// The numbers are big-endian and 64 bits wide.
const chainSeparator = 0

// appendTo appends c to the data of a snapshot.
func (c *hashChain) appendTo(data []byte) []byte {
	if !c.isStarted() {
		return data
	}
	data = binary.BigEndian.AppendUint64(append(data, chainSeparator), c.originIndex)
	for _, run := range c.runs {
		data = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(data, run.firstIndex), uint64(len(run.links)))
		for _, link := range run.links {
			data = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(data, link.Term), uint64(link.Hash))
		}
	}
	return data
}

var errMalformedChain = errors.New("the hash chain of a snapshot is malformed")

func decodeSnapshotMembership(snapshot *pb.Snapshot) (membership, error) {
	encoded, _, _ := bytes.Cut(snapshot.GetData(), []byte{chainSeparator})
	return decodeMembership(encoded)
}

func decodeSnapshotChain(snapshot *pb.Snapshot) (chain hashChain, err error) {
	const numberSize, pairSize = 8, 16
	_, encoded, hasChain := bytes.Cut(snapshot.GetData(), []byte{chainSeparator})
	if !hasChain {
		return chain, nil
	}
	if len(encoded)%pairSize != numberSize {
		return chain, errMalformedChain
	}
	takeNumber := func() uint64 {
		number := binary.BigEndian.Uint64(encoded)
		encoded = encoded[numberSize:]
		return number
	}
	chain.originIndex = takeNumber()
	var run linkRun
	for len(encoded) > 0 {
		run.firstIndex = takeNumber()
		linkCount := takeNumber()
		if linkCount == 0 || linkCount > uint64(len(encoded)/pairSize) {
			return chain, errMalformedChain
		}
		run.links = make([]chainLink, linkCount)
		for offset := range run.links {
			run.links[offset] = chainLink{takeNumber(), base.ChainHash(takeNumber())}
		}
		chain.runs = append(chain.runs, run)
	}
	if run.getEndIndex() != snapshot.GetMetadata().GetIndex()+1 {
		return chain, errMalformedChain
	}
	return chain, nil
}

// markPresence is what a log can tell about a mark.
type markPresence uint8

const (
	markPresent markPresence = iota
	markMissing
	markCompacted // The log has the mark's index, but no longer its hash.
)

func (s *logSummary) findMark(mark base.Mark) markPresence {
	link, isKnown := s.chain.findLink(mark.Index)
	switch {
	case mark.Index > s.lastEntry.Index, isKnown && link.Hash != mark.Hash:
		return markMissing
	case isKnown:
		return markPresent
	default:
		return markCompacted
	}
}

func (s *logSummary) getLastMark() base.Mark { return s.chain.getMark(s.lastEntry.Index) }

func (s *logSummary) getCommitIndex() uint64 { return max(s.hardState.GetCommit(), s.snapshotIndex) }

// selectRetainedLinks returns the chain up to lastIndex, without what a snapshot at snapshotIndex makes
// unnecessary. An append to a slow follower needs the hash before its first entry.
func (c *Core) selectRetainedLinks(snapshotIndex, lastIndex uint64) hashChain {
	tail := base.MarkWindow{First: snapshotIndex - min(snapshotIndex, c.config.RetainedEntryCount), Last: lastIndex}
	return c.submitted.chain.selectLinks(tail, c.config.StateMachine.ListMarkWindows())
}

// queueChainOrigin starts the chain as soon as every server can verify it.
func (c *Core) queueChainOrigin() {
	l := c.leadership
	if !c.submitted.chain.isStarted() && !l.hasQueuedOrigin && c.config.StateMachine.GetClusterVersion() >= base.ClusterVersion2 {
		l.queuedEntries, l.hasQueuedOrigin = append(l.queuedEntries, &pb.Entry{Data: chainOrigin}), true
	}
}
