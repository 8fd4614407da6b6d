package coordinator

import (
	"context"
	"errors"
	"maps"
	"math"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/replication"
	"github.com/fencefs/fencefs/internal/server/metastore"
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

func TestReplyWithoutUnitsGetsTwoWitnesses(t *testing.T) {
	f := newFixture(t, testcluster.Options{UnitCount: 2}, nil)
	_, unit := f.createWrittenFile("file")
	_, otherUnit := f.createWrittenFile("other")
	f.witnesses.IsDegraded.Store(true)
	f.witnesses.EntryCount.Add(1)
	f.check(f.confirmFile(metadata.RootID, testcluster.Timeout))
	f.requireCommittedMark(unit)
	f.requireCommittedMark(otherUnit)
}

func TestReplyWaitsForOneMarkWhileAServerIsDown(t *testing.T) {
	f := newDefaultFixture(t)
	f.cluster.Units[0].Kill()
	testcluster.WaitUntil(t, "the unit is unreachable", func() bool { return !f.Units.IsReachable(1) })
	f.witnesses.IsDegraded.Store(true)
	f.witnesses.EntryCount.Add(1)
	waiting := startAsync(func() error { return f.confirmFile(metadata.RootID, testcluster.Timeout) })
	f.requireBlocked(waiting)
	f.waitForReason(metadata.RootID, "fencefs server remove")
	f.check(errors.Join(f.cluster.Units[0].Start(), <-waiting))
	f.requireCommittedMark(1)
	testcluster.WaitUntil(t, "no reply waits", func() bool { return !f.Units.AwaitsWitnesses() })
}

func TestChangeWithoutAWitnessNamesItsCause(t *testing.T) {
	f := newFixture(t, testcluster.Options{}, func(config *Config) { config.MaxWait = shortTimeout })
	f.cluster.Units[0].Kill()
	f.witnesses.IsDegraded.Store(true)
	f.requireError(f.ConfirmChange(t.Context(), f.BeginRead(), nil), errNoWitness)
}

func TestMostUnitsWitnessAReply(t *testing.T) {
	f := newFixture(t, testcluster.Options{UnitCount: 4}, nil)
	f.witnesses.IsDegraded.Store(true)
	f.witnesses.EntryCount.Add(1)
	f.check(f.confirmFile(metadata.RootID, testcluster.Timeout))
	marks := f.readMarks()
	if maps.DeleteFunc(marks, func(_ base.UnitID, mark base.Mark) bool { return mark != f.GetCommittedMark() }); len(marks) < 3 {
		t.Fatalf("%d of 4 units have the mark, expected at least 3", len(marks))
	}
}

// The silent units may be those that have the mark of a lost reply.
func TestNewLeaderSwapsNoUnitBeforeHalfOfThemAnswer(t *testing.T) {
	for name, endWait := range map[string]func(*fixture){
		"a second unit": func(f *fixture) { f.check(f.cluster.Units[1].Resume()) },
		"every server":  func(f *fixture) { f.witnesses.IsDegraded.Store(false) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, testcluster.Options{UnitCount: 3}, nil)
			f.endTerm()
			f.witnesses.IsDegraded.Store(true)
			f.witnesses.EntryCount.Add(1)
			f.check(errors.Join(f.cluster.Units[1].Pause(), f.cluster.Units[2].Pause()))
			f.failOver()
			unit, err := f.Clone().LookupUnit(f.cluster.Units[0].Name)
			f.check(err)
			ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
			defer cancel()
			waiting := startAsync(func() error { return f.Units.ConfirmUnits(ctx, f.BeginRead(), []base.UnitID{unit.ID}) })
			f.requireBlocked(waiting)
			endWait(f)
			f.check(<-waiting)
		})
	}
}

func TestWaitForWitnessesSwapsAlthoughEveryServerConfirms(t *testing.T) {
	f := newDefaultFixture(t)
	_, unit := f.createWrittenFile("file")
	f.witnesses.EntryCount.Add(1)
	f.check(f.Units.WaitForWitnesses(t.Context()))
	f.requireCommittedMark(unit)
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
	f := newFixture(t, testcluster.Options{UnitCount: 2}, nil) // The other unit has the archive.
	file, unit := f.createWrittenFile("file")
	f.check(f.getPrimaryNode(file).Pause())
	f.failOver()
	f.requireError(f.confirmFile(file, blockedTime), context.DeadlineExceeded)
	apply(f, metadata.SuspendUnit{Unit: unit})
	f.check(f.confirmFile(file, testcluster.Timeout))
}

// If it gave its own mark to another unit, no server's log would have them all.
func TestLeaderWithoutOneMarkDoesNotBegin(t *testing.T) {
	f := newDefaultFixture(t)
	f.createWrittenFile("file")
	f.endTerm()
	f.witnesses.Branch.Add(1)
	log := &localLog{store: metastore.NewStore(f.Clone()), term: f.Term() + 1, ctx: t.Context()}
	testcluster.WaitUntil(t, "the unit answers within the survey", func() bool {
		_, err := Begin(f.config, metastore.NewLeader(log.store, f.witnesses.Attach(log)), 0)
		log.term++
		return errors.Is(err, replication.ErrMissingMark)
	})
}

func TestLeaderWithoutTheMarkLeavesTheUnitAlone(t *testing.T) {
	f := newDefaultFixture(t)
	file, unit := f.createWrittenFile("file")
	mark := f.readMarks()[unit]
	f.endTerm()
	f.witnesses.Branch.Add(1)
	f.witnesses.EntryCount.Add(1)
	f.check(f.cluster.Units[0].Pause()) // The survey at the start of the term misses it.
	f.failOver()
	f.check(f.cluster.Units[0].Resume())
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

// A reverted leader may hold a write that it has answered since, and that later writes have replaced.
func TestWriteUsesANewSessionOnlyAfterItsClientAnswers(t *testing.T) {
	f := newDefaultFixture(t)
	file, _ := f.createWrittenFile("file")
	var isConnectionLost atomic.Bool
	var pingCount atomic.Int32
	requester := Requester{Requester: f.addHost("writer").Requester, Origin: NewOrigin(func() error {
		if pingCount.Add(1); isConnectionLost.Load() {
			return net.ErrClosed
		}
		return nil
	})}
	writeBlock := func(value byte) error {
		return f.WriteFile(t.Context(), requester, file, []Segment{{0, newBlock(value)}})
	}
	f.check(errors.Join(writeBlock(2), writeBlock(2)))
	if count := pingCount.Load(); count != 1 {
		t.Fatalf("two writes through one session sent %d pings, expected 1", count)
	}

	var write <-chan error
	f.holdQueue(func() { write = startAsync(func() error { return writeBlock(3) }) })
	isConnectionLost.Store(true)
	f.restartUnit()
	f.requireError(<-write, ErrDelay)
	f.requireError(writeBlock(4), ErrDelay) // It was unread at the time of the snapshot.
	for _, zeroed := range []base.FileRange{firstBlock, {End: 1}} {
		_, err := f.ZeroRange(t.Context(), requester, file, zeroed)
		f.requireError(err, ErrDelay)
	}
	f.requireContents(file, 0, newBlock(2))
}

// Later replies about the file concern only its new unit.
func TestRelocationEndsOnlyOnceItIsWitnessed(t *testing.T) {
	f := newFixture(t, testcluster.Options{UnitCount: 2}, nil)
	file, source := f.createWrittenFile("file")
	destination, _ := f.getOtherUnit(file)
	f.waitForZeroing()
	f.witnesses.IsDegraded.Store(true)
	var pause sync.Once
	sourceNode, isPaused := f.getPrimaryNode(file), make(chan error, 1)
	f.log.onApply.Store(new(func() {
		if len(f.Clone().ListUnitFiles(source)) == 0 {
			pause.Do(func() { isPaused <- sourceNode.Pause() })
		}
	}))
	relocation := f.startRelocation(file, destination.ID)
	f.check(<-isPaused)
	f.requireBlocked(relocation)
	f.check(errors.Join(sourceNode.Resume(), <-relocation))
}

// requireWaitForUnit requires that change waits for the unit of file while a server is down.
func (f *fixture) requireWaitForUnit(file base.FileID, change func() error) {
	f.t.Helper()
	node := f.getPrimaryNode(file)
	f.witnesses.IsDegraded.Store(true)
	f.check(node.Pause())
	result := startAsync(change)
	f.requireBlocked(result)
	f.check(errors.Join(node.Resume(), <-result))
}

func TestOperatorsChangeEndsOnlyOnceItIsWitnessed(t *testing.T) {
	f := newDefaultFixture(t)
	file, _ := f.createWrittenFile("file")
	f.requireWaitForUnit(file, func() error {
		_, err := ProposeExclusive(t.Context(), f.Coordinator, "deletion", file, metadata.Remove{Directory: metadata.RootID, Name: "file", Force: true})
		return err
	})
}

func TestReturnOfAllLayoutsEndsOnlyOnceItIsWitnessed(t *testing.T) {
	f := newDefaultFixture(t)
	file, _ := f.createWrittenFile("file")
	holder := f.addHost("holder")
	holder.getWriteLayout(file, firstBlock)
	f.requireWaitForUnit(file, func() error { return f.ReturnAllLayouts(t.Context(), holder.Client, base.IOModeAny) })
}

func TestSwapsAreMeasured(t *testing.T) {
	registry := prometheus.NewRegistry()
	f := newFixture(t, testcluster.Options{}, func(config *Config) { config.Metrics = NewMetrics(registry) })
	file, _ := f.createWrittenFile("file")
	countSwaps := func() (count uint64) {
		families, err := registry.Gather()
		f.check(err)
		for _, family := range families {
			if family.GetName() == "fencefs_server_swap_duration_seconds" {
				count = family.GetMetric()[0].GetHistogram().GetSampleCount()
			}
		}
		return count
	}
	before := countSwaps()
	f.witnesses.IsDegraded.Store(true)
	f.check(f.confirmFile(file, testcluster.Timeout))
	if after := countSwaps(); after <= before {
		t.Fatalf("the swap count went from %d to %d, expected an increase", before, after)
	}
}

// The drained units may have the only marks of entries that the new leader's log lacks.
func TestNewLeaderCountsDrainedUnitsAsWitnesses(t *testing.T) {
	f := newFixture(t, testcluster.Options{UnitCount: 3}, nil)
	file, home := f.createWrittenFile("file")
	drained := slices.DeleteFunc(f.Clone().ListUnits(), func(unit metadata.Unit) bool { return unit.ID == home })
	for _, unit := range drained {
		apply(f, metadata.DrainUnit{Unit: unit.ID, Draining: true})
	}
	f.endTerm()
	f.witnesses.IsDegraded.Store(true)
	f.witnesses.EntryCount.Add(1)
	for _, unit := range drained {
		f.cluster.FindNode(unit.Name).Kill()
	}
	f.failOver()
	waiting := startAsync(func() error { return f.confirmFile(file, testcluster.Timeout) })
	time.Sleep(2 * blockedTime)
	f.requireBlocked(waiting)
	f.check(errors.Join(f.cluster.FindNode(drained[0].Name).Start(), <-waiting))
}

func TestReplyNeedsEveryServerInAClusterWithoutUnits(t *testing.T) {
	f := newDefaultFixture(t)
	apply(f, metadata.RemoveUnit{Unit: 1})
	f.witnesses.IsDegraded.Store(true)
	waiting := startAsync(func() error { return f.confirmFile(metadata.RootID, testcluster.Timeout) })
	f.requireBlocked(waiting)
	f.witnesses.IsDegraded.Store(false)
	f.check(<-waiting)
}
