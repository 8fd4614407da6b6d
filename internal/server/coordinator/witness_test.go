package coordinator

import (
	"context"
	"math"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/replication"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/unit/control"
)

// blockedTime is how long a test observes that something does not happen. It spans several retries.
const blockedTime = time.Second

// createWrittenFile returns a file whose first block is on the returned unit.
func (f *fixture) createWrittenFile(name string) (base.FileID, base.UnitID) {
	file := f.createFile(name)
	f.check(f.addHost(name).writeMediated(file, Segment{0, newBlock(1)}))
	return file, f.listUnitsOfFiles(file)[0]
}

func (f *fixture) confirmFile(file base.FileID, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(f.t.Context(), timeout)
	defer cancel()
	return f.ConfirmFiles(ctx, f.BeginRead(), file)
}

// requireCommittedMark requires that unit has the leader's mark, which the test has changed.
func (f *fixture) requireCommittedMark(unit base.UnitID) {
	f.t.Helper()
	if mark, expected := f.readMarks()[unit], f.witnesses.GetCommittedMark(); mark != expected {
		f.t.Fatalf("unit %d has %v, expected %v", unit, mark, expected)
	}
}

func (f *fixture) readMarks() replication.UnitMarks {
	return f.config.Units.ReadMarks(f.t.Context(), f.Clone()).Marks
}

func (f *fixture) requireBlocked(result <-chan error) {
	f.t.Helper()
	select {
	case err := <-result:
		f.t.Fatalf("the request ended with error %v, expected it to wait", err)
	case <-time.After(blockedTime):
	}
}

// restartUnit ends the leader's sessions to the first unit, and returns once it has logged in again.
func (f *fixture) restartUnit() {
	f.cluster.Units[0].Kill()
	testcluster.WaitUntil(f.t, "the session is lost", func() bool { return !f.Units.IsReachable(1) && f.probeDataSession() != nil })
	f.check(f.cluster.Units[0].Start())
	testcluster.WaitUntil(f.t, "the unit serves", func() bool { return f.Units.IsReachable(1) })
}

func (f *fixture) probeDataSession() error {
	return f.Units.RunRead(func(ctx context.Context, sessions extentio.Sessions) error {
		_, err := sessions(ctx, 1)
		return err
	})
}

func (f *fixture) countUnitWrites() uint64 {
	counters, err := control.FaultClient{MetricsURL: f.cluster.Units[0].MetricsURL}.GetCounters(f.t.Context())
	f.check(err)
	return counters.WriteCount
}

func TestReplyNeedsEveryServerOrItsOwnUnits(t *testing.T) {
	f := newFixture(t, testcluster.Options{UnitCount: 2}, nil)
	file, unit := f.createWrittenFile("file")
	otherFile, otherUnit := f.createWrittenFile("other")
	if unit == otherUnit {
		t.Fatalf("both files are on unit %d", unit)
	}
	record, _ := f.Clone().GetUnit(unit)
	f.check(f.cluster.FindNode(record.Name).Pause())
	f.check(f.confirmFile(file, testcluster.Timeout))

	f.witnesses.IsDegraded.Store(true)
	f.witnesses.EntryCount.Add(1)
	f.check(f.confirmFile(otherFile, testcluster.Timeout))
	waiting := startAsync(func() error { return f.confirmFile(file, testcluster.Timeout) })
	f.requireBlocked(waiting)
	f.witnesses.IsDegraded.Store(false)
	f.check(<-waiting)
	f.check(f.cluster.FindNode(record.Name).Resume())
	f.requireCommittedMark(otherUnit)
}

// The leader's memory of its last swap may be as old as its log.
func TestFetchSwapsEvenAnUnchangedMark(t *testing.T) {
	f := newDefaultFixture(t)
	file, _ := f.createWrittenFile("file")
	f.witnesses.IsDegraded.Store(true)
	f.check(f.confirmFile(file, testcluster.Timeout))
	f.check(f.cluster.Units[0].Pause())
	f.requireError(f.confirmFile(file, blockedTime), context.DeadlineExceeded)
}

func TestNewLeaderSwapsAUnitInServiceOnce(t *testing.T) {
	f := newDefaultFixture(t)
	file, unit := f.createWrittenFile("file")
	f.check(f.cluster.Units[0].Pause())
	f.failOver()
	f.requireError(f.confirmFile(file, blockedTime), context.DeadlineExceeded)
	apply(f, metadata.SuspendUnit{Unit: unit})
	f.check(f.confirmFile(file, testcluster.Timeout))
}

func TestLeaderWithoutTheMarkLeavesTheUnitAlone(t *testing.T) {
	f := newDefaultFixture(t)
	file, unit := f.createWrittenFile("file")
	mark := f.readMarks()[unit]
	f.endTerm()
	f.witnesses.Branch.Add(1)
	f.witnesses.EntryCount.Add(1)
	f.failOver()
	f.requireError(f.confirmFile(file, blockedTime), context.DeadlineExceeded)
	if record, _ := f.Clone().GetUnit(unit); record.Term == f.Term() || f.readMarks()[unit] != mark {
		t.Fatalf("the unit has term %d and %v, expected an older term and %v", record.Term, f.readMarks()[unit], mark)
	}
}

func TestMarkStaysInsideItsWindow(t *testing.T) {
	f := newDefaultFixture(t)
	file, unit := f.createWrittenFile("file")
	f.witnesses.IsDegraded.Store(true)
	for range 3 {
		previous := f.readMarks()[unit]
		f.witnesses.EntryCount.Add(math.MaxUint16)
		f.check(f.confirmFile(file, testcluster.Timeout))
		f.requireCommittedMark(unit)
		if window := f.ListMarkWindows()[unit]; window.First != previous.Index || window.Last < f.GetCommittedMark().Index {
			t.Fatalf("window is %v, expected one from %v to at least %v", window, previous, f.GetCommittedMark())
		}
	}
}

func TestEachDataSessionStartsWithASwap(t *testing.T) {
	f := newDefaultFixture(t)
	_, unit := f.createWrittenFile("file")
	f.waitUntil("zeroing has ended", func(state *metadata.State) bool { return state.GetPoolSpace().Dirty == 0 })
	f.witnesses.EntryCount.Add(1)
	f.restartUnit()
	testcluster.WaitUntil(t, "the data session is open", func() bool { return f.probeDataSession() == nil })
	f.requireCommittedMark(unit)
}

// A newer leader may have preempted the key that this one has just registered again.
func TestLeaderWithoutQuorumUsesNoNewSession(t *testing.T) {
	f := newDefaultFixture(t)
	f.createWrittenFile("file")
	f.log.isReadBlocked.Store(true)
	f.restartUnit()
	time.Sleep(blockedTime)
	f.requireError(f.probeDataSession(), metadata.ErrUnitUnavailable)
}

// The first attempt had its round. A leader that was reverted to that moment has lost the session too.
func TestLostWriteIsRepeatedOnlyAfterANewRound(t *testing.T) {
	f := newDefaultFixture(t)
	file, _ := f.createWrittenFile("file")
	writer := f.addHost("writer")
	var write <-chan error
	f.holdQueue(func() {
		write = startAsync(func() error { return writer.writeMediated(file, Segment{0, newBlock(2)}) })
	})
	f.witnesses.StopRounds()
	f.restartUnit()
	f.requireBlocked(write)
	if count := f.countUnitWrites(); count != 0 {
		t.Fatalf("the unit received %d writes without a round", count)
	}
	f.witnesses.ResumeRounds()
	f.check(<-write)
	f.requireContents(file, 0, newBlock(2))
}

// Until the next login, a write on a lost session may still land, so its range must stay held.
func TestLostWriteIsSettledBeforeItEnds(t *testing.T) {
	f := newFixture(t, testcluster.Options{}, func(config *Config) { config.MaxWait = shortTimeout })
	file, writer := f.createFile("file"), f.addHost("writer")
	testcluster.WaitUntil(t, "a write succeeds", func() bool { return writer.writeMediated(file, Segment{0, newBlock(1)}) == nil })
	var write <-chan error
	f.holdQueue(func() {
		write = startAsync(func() error { return writer.writeMediated(file, Segment{0, newBlock(2)}) })
	})
	f.cluster.Units[0].Kill()
	f.requireBlocked(write)
	f.check(f.cluster.Units[0].Start())
	f.check(<-write)
}
