package simulation

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
)

// entriesPerCheck is how often the checker runs metadata's own consistency check.
const entriesPerCheck = 8

// blockAddress names one block of one file.
type blockAddress struct {
	file  base.FileID
	index int
}

func (a blockAddress) getRange() base.FileRange {
	return base.NewRange(base.FileOffset(a.index*base.BlockSize), base.BlockSize)
}

// write is one write or discard. A pointer to it is also the data that it stores.
type write struct {
	blockAddress
	host       string
	attachment base.AttachmentID
	isDiscard  bool
	startTime  time.Duration
	saveTime   time.Duration // notSaved until its sync returns.
	hasLanded  bool
}

const notSaved time.Duration = math.MaxInt64

func (w *write) String() string {
	if w == nil {
		return "zeros"
	}
	return fmt.Sprintf("write of %q at %s to file %d block %d", w.host, w.startTime, w.file, w.index)
}

// checker verifies the promises. It sees everything at once, as no node can.
type checker struct {
	*simulation
	// state has applied log, which holds every entry that any server has applied.
	state *metadata.State
	log   [][]byte
	// restoreTime is when the present history began, if a restore began it.
	restoreTime time.Duration

	writes      map[blockAddress][]*write
	lastLanded  map[blockAddress]*write
	lastWriters map[base.FileID]base.AttachmentID
}

func newChecker(s *simulation) *checker {
	state := metadata.NewState()
	state.SetHistory(firstHistory)
	return &checker{
		simulation: s, state: state, writes: make(map[blockAddress][]*write),
		lastLanded: make(map[blockAddress]*write), lastWriters: make(map[base.FileID]base.AttachmentID),
	}
}

// checkEntry verifies that all servers apply the same entry at each index.
func (c *checker) checkEntry(index int, entry []byte) {
	if index < len(c.log) {
		if !bytes.Equal(entry, c.log[index]) {
			c.reportFailure("servers applied different entries at index %d", index)
		}
		return
	}
	c.log = append(c.log, entry)
	_, _ = c.state.Apply(entry) // A refused command is a valid outcome.
	if index%entriesPerCheck == 0 {
		c.checkConsistency()
	}
}

func (c *checker) checkConsistency() {
	if problems := c.state.Check(); len(problems) > 0 {
		c.reportFailure("inconsistent metadata: %q", problems)
	}
}

func (c *checker) beginWrite(host string, block target, isDiscard bool) *write {
	w := &write{block.blockAddress, host, block.requester.Attachment, isDiscard, c.now, notSaved, false}
	c.writes[w.blockAddress] = append(c.writes[w.blockAddress], w)
	return w
}

func (c *checker) recordSave(w *write, isResumed bool) {
	if c.isBeforeRestore(w.startTime) {
		return // Its reply was in transit, and the restore has decided its outcome.
	}
	w.saveTime = c.now
	c.record("write saved", w)
	if isResumed {
		c.record("write resumed after a fence")
	}
}

// checkRead verifies that a read returned data of its own block, which no write
// had superseded: none began after it was saved, and was saved before the read began.
func (c *checker) checkRead(host string, address blockAddress, startTime time.Duration, data *write) {
	if c.isBeforeRestore(startTime) {
		return
	}
	c.record("read verified", host, address, data)
	var newest *write
	for _, w := range c.writes[address] {
		if w.saveTime < startTime {
			newest = w
		}
	}
	explainsData := func(w *write) bool {
		return (w == data || data == nil && w.isDiscard) && (newest == nil || w.saveTime >= newest.startTime)
	}
	if isUnwritten := newest == nil && data == nil; !isUnwritten && !slices.ContainsFunc(c.writes[address], explainsData) {
		c.reportFailure("%s read %s from file %d block %d, expected %s", host, data, address.file, address.index, newest)
	}
}

// checkLanding verifies that a write that reached a medium came from the range's only writer.
func (c *checker) checkLanding(r *replica, key base.Key, blocks base.DeviceRange, data *write) {
	c.record("write landed", r.name, key, blocks, data)
	unit, _ := c.state.GetUnit(r.unit.id)
	if r.unit.getPrimary(c.state) != r && r.getPeer().disk.epoch > r.disk.epoch {
		return // Its peer has been promoted, so it is overwritten before it serves again.
	}
	term, isLeader := key.LeaderTerm()
	if isLeader {
		if term < unit.Term {
			c.reportFailure("the leader of term %d wrote to %s after its takeover in term %d", term, unit.Name, unit.Term)
		}
		if data == nil || data.hasLanded { // Zeroing, relocation, or a retransmitted request.
			return
		}
	}
	for _, layout := range c.state.ListFileLayouts(data.file) {
		if layout.Host != data.host && layout.Overlaps(data.getRange(), base.IOModeAny) {
			c.reportFailure("%s landed under key %s inside the layout of %s", data, key, layout.Host)
		}
	}
	isHeld := func(layout metadata.Layout) bool { return layout.Key == key && layout.Write.Covers(data.getRange()) }
	switch previous := c.lastLanded[data.blockAddress]; {
	case !isLeader && !slices.ContainsFunc(c.state.ListFileLayouts(data.file), isHeld):
		c.reportFailure("%s landed after the layout of key %s was released", data, key)
	case data.attachment < c.lastWriters[data.file]:
		c.reportFailure("%s of attachment %d landed after a write of attachment %d", data, data.attachment, c.lastWriters[data.file])
	case data.hasLanded && previous.host != data.host:
		c.reportFailure("%s was replayed over the later %s", data, previous)
	}
	data.hasLanded, c.lastLanded[data.blockAddress], c.lastWriters[data.file] = true, data, data.attachment
}

// isClusterEmpty reports whether every unit is healthy and entirely free.
func (c *checker) isClusterEmpty() bool {
	for _, unit := range c.state.ListUnits() {
		isRedundant := len(unit.Replicas) == 1 || unit.Mirror.IsRedundant()
		if !c.state.IsUnitReady(unit) || !isRedundant || c.state.GetUnitSpace(unit.ID).Zeroed != unit.Size {
			return false
		}
	}
	return len(c.state.ListFences()) == 0
}

// checkReplicas verifies that all servers hold the same consistent state.
func (c *checker) checkReplicas() {
	c.checkConsistency()
	expected := encodeState(c.state).Bytes()
	for _, v := range c.servers {
		if !bytes.Equal(encodeState(v.machine.state).Bytes(), expected) {
			c.reportFailure("the state of %s has diverged", v.name)
		}
	}
}

func encodeState(state *metadata.State) *bytes.Buffer {
	var snapshot bytes.Buffer
	_ = state.WriteSnapshot(&snapshot) // A bytes.Buffer cannot fail.
	return &snapshot
}
