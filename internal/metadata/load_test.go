package metadata

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/base"
)

// loadFixture applies commands with a clock.
type loadFixture struct {
	*fixture
	now      Timestamp
	sequence uint64
}

func newLoadFixture(t *testing.T, unitCount int) *loadFixture {
	return &loadFixture{fixture: newFixture(t, unitCount), now: NewTimestamp(time.Date(2027, 1, 1, 7, 0, 0, 0, time.UTC))}
}

// reportRates advances the clock by duration, with a report of each file's writes per second every 10 minutes.
func (f *loadFixture) reportRates(duration time.Duration, rates map[base.FileID]uint64) {
	const interval = 10 * time.Minute
	for range duration / interval {
		f.now, f.sequence = f.now+Timestamp(interval), f.sequence+1
		report := base.IOReport{Sequence: f.sequence}
		for id, rate := range rates {
			report.Files = append(report.Files, base.FileIO{File: id, Counters: base.IOCounters{WriteCount: rate * uint64(interval/time.Second)}})
		}
		if _, err := Execute(f.State, Header{Time: f.now}, RecordIO{"host", report}); err != nil {
			f.t.Fatalf("record I/O: %v", err)
		}
	}
}

func TestLoadIsTheLongTermRate(t *testing.T) {
	f := newLoadFixture(t, 1)
	steady, stopped := f.createImage("steady"), f.createImage("stopped")
	for _, phase := range []struct {
		duration              time.Duration
		stoppedRate, expected uint64
	}{{6 * time.Hour, 1000, 1000}, {203 * time.Hour, 1000, 1000}, {24 * time.Hour, 0, 500}, {24 * time.Hour, 0, 250}} {
		f.reportRates(phase.duration, map[base.FileID]uint64{steady: 1000, stopped: phase.stoppedRate})
		for id, expected := range map[base.FileID]uint64{steady: 1000, stopped: phase.expected} {
			if load := f.GetFileLoad(id, f.now); math.Abs(load/float64(expected)-1) > 0.05 {
				t.Errorf("load of file %d after %+v is %.0f, expected %d", id, phase, load, expected)
			}
		}
	}
	requireEqual(f.fixture, "the load after days without a report", f.GetFileLoad(steady, f.now+Timestamp(loadPeriodCount*loadHalfLife)), 0)
}

func TestLoadFollowsItsImage(t *testing.T) {
	f := newLoadFixture(t, 2)
	image := f.createImage("image")
	f.reportRates(time.Hour, map[base.FileID]uint64{image: 1000})
	requireLoadedUnits := func(expected ...bool) {
		t.Helper()
		f.State.now = f.now
		requireEqual(f.fixture, "the units with a load", []bool{f.getUnitLoad(1) > 0, f.getUnitLoad(2) > 0}, expected)
		f.requireConsistent()
	}
	requireLoadedUnits(true, false)
	mustApply(f.fixture, BeginRelocation{File: image, Destination: 2})
	requireLoadedUnits(false, true)
	mustApply(f.fixture, Remove{Directory: RootID, Name: "image"})
	requireLoadedUnits(false, false)
}

func TestBusyUnitGetsFewerNewImages(t *testing.T) {
	for rate, expected := range map[uint64]int{NegligibleLoad: 15, 100_000: 10, math.MaxInt64: 10} {
		f := newLoadFixture(t, 2)
		createImage := func(index int) File {
			file, err := Execute(f.State, Header{Time: f.now}, CreateImage{Directory: RootID, Name: fmt.Sprint("image", index), Size: mebibyte})
			if err != nil {
				t.Fatal(err)
			}
			return file
		}
		busy, busyCount := createImage(0), 0
		f.reportRates(time.Hour, map[base.FileID]uint64{busy.ID: rate})
		for index := range 31 {
			if createImage(index+1).HomeUnit == busy.HomeUnit {
				busyCount++
			}
		}
		requireEqual(f.fixture, fmt.Sprint("new images on the unit with rate ", rate), busyCount, expected)
	}
}

func TestRebalanceKeepsItsStepsUntilTheyEnd(t *testing.T) {
	f := newFixture(t, 2)
	steps := []RebalanceStep{{Unit: 1, Primary: "b"}, {Unit: 1, File: 7}, {Unit: 2, File: 8}}
	mustApply(f, StartRebalance{steps})
	earlier := f.Clone()
	requireEqual(f, "the result of a second start", mustApply(f, StartRebalance{steps[:1]}).Steps, steps)
	mustApply(f, EndRebalanceStep{Step: RebalanceStep{Unit: 2, File: 7}, AbandonmentCause: "of an earlier plan"})
	mustApply(f, EndRebalanceStep{Step: steps[0]})
	requireEqual(f, "the rebalance", f.GetRebalance(), Rebalance{Steps: steps[1:]})
	mustApply(f, EndRebalanceStep{AbandonmentCause: "cancelled"})
	requireEqual(f, "the rebalance", f.GetRebalance(), Rebalance{AbandonedCount: 2, AbandonmentCause: "cancelled"})
	requireEqual(f, "the steps of a clone", earlier.GetRebalance().Steps, steps)
}
