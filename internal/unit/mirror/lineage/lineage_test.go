package lineage

import (
	"math/rand/v2"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/unit/store"
)

const blockCount = 4

type version struct {
	number store.Sequence
	value  uint64
}

type contents struct {
	head   store.Sequence
	blocks [blockCount]version
}

// replica is a store that loses a suffix of its unflushed changes in a crash.
type replica struct {
	contents
	unflushed []contents // The earlier states that a crash can leave.
	lineage   Lineage
}

func (r *replica) change(apply func()) {
	r.unflushed = append(r.unflushed, r.contents)
	apply()
}

func (r *replica) appendWrite(block int, written version) {
	r.change(func() { r.blocks[block] = written })
	r.change(func() { r.head = written.number })
}

// model runs streams between random replicas, and omits the step removedRule.
type model struct {
	*rand.Rand
	removedRule string
}

func (m model) has(rule string) bool { return m.removedRule != rule }

func (m model) write(replicas ...*replica) {
	block, written := m.IntN(blockCount), version{replicas[0].head + 1, m.Uint64()}
	for _, r := range replicas {
		r.appendWrite(block, written)
	}
}

// runStream reports whether the resynchronization finished.
func (m model) runStream(primary, secondary *replica) bool {
	secondary.lineage = secondary.lineage.Follow(secondary.head, primary.lineage.Branches, primary.head)
	remaining, first := secondary.lineage, primary.head+2
	if !m.has("store the stale ranges") {
		secondary.lineage.StaleRanges = nil
	}
	if m.has("start above the secondary") {
		first = max(first, secondary.head+2)
	}
	primary.change(func() { primary.head = first })
	secondary.change(func() { secondary.head = first })
	for block := range blockCount {
		since := remaining.Advance(base.DeviceOffset(block), 0).StaleRanges[0].Since
		isListed := func(r *replica) bool { return since < r.blocks[block].number && r.blocks[block].number < first }
		if isListed(primary) || isListed(secondary) && m.has("list the secondary") {
			secondary.change(func() { secondary.blocks[block] = primary.blocks[block] })
		}
		switch m.IntN(8) {
		case 0:
			return false
		case 1:
			m.write(primary, secondary)
		case 2, 3:
			if m.has("flush before progress") {
				secondary.unflushed = nil
			}
			secondary.lineage = secondary.lineage.Advance(base.DeviceOffset(block+1), secondary.head)
		}
	}
	secondary.unflushed, secondary.lineage = nil, secondary.lineage.Finish(secondary.head)
	return true
}

func (m model) findDivergence() bool {
	var replicas [3]replica
	for range 40 {
		order := m.Perm(len(replicas))
		primary := &replicas[order[0]]
		if m.has("fork") || len(primary.lineage.Branches) == 0 {
			primary.lineage = primary.lineage.Fork(m.Uint64(), primary.head)
		}
		for range m.IntN(4) {
			if m.IntN(2) == 0 {
				m.write(primary)
			}
			secondary := &replicas[order[1+m.IntN(2)]]
			isFinished := m.runStream(primary, secondary)
			if isFinished && secondary.blocks != primary.blocks {
				return true
			}
		}
		for index := range replicas {
			r := &replicas[index]
			r.change(func() {})
			r.contents, r.unflushed = r.unflushed[m.IntN(len(r.unflushed))], nil
		}
	}
	return false
}

func TestReplicasDivergeOnlyWithoutARule(t *testing.T) {
	for _, rule := range []string{"", "fork", "store the stale ranges", "start above the secondary", "list the secondary", "flush before progress"} {
		divergenceCount := 0
		for seed := range uint64(3000) {
			if (model{rand.New(rand.NewPCG(seed, 0)), rule}).findDivergence() {
				divergenceCount++
			}
		}
		if (divergenceCount == 0) != (rule == "") {
			t.Errorf("%d seeds diverged with the rule %q removed", divergenceCount, rule)
		}
	}
}
