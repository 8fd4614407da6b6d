package balance

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fencefs/fencefs/internal/base"
)

func newUnit(id base.UnitID, capacity float64, usages ...Usage) Unit {
	unit := Unit{ID: id, Capacity: capacity}
	for index, usage := range usages {
		unit.Usage, unit.Files = unit.add(usage, 1), append(unit.Files, File{base.FileID(id)*1000 + base.FileID(index), usage})
	}
	return unit
}

func TestNewUnitGetsItsShareOfFillAndLoad(t *testing.T) {
	const unitCount, fileCount = 16, 250
	random, units, total := rand.New(rand.NewPCG(1, 2)), []Unit{newUnit(unitCount+1, 20000)}, Usage{}
	for id := range base.UnitID(unitCount) {
		usages := make([]Usage, fileCount)
		for index := range usages {
			usages[index] = Usage{10 + 60*random.Float64(), 20 / (random.Float64() + 0.002)}
			total = total.add(usages[index], 1)
		}
		units = append(units, newUnit(id+1, 20000, usages...))
	}
	moves := PlanMoves(units)
	if len(moves) > 2*fileCount {
		t.Errorf("%d moves, expected at most %d", len(moves), 2*fileCount)
	}
	for _, unit := range units {
		if fill, load := unit.Bytes/total.Bytes*(unitCount+1), unit.Load/total.Load*(unitCount+1); min(fill, load) < 0.85 || max(fill, load) > 1.1 {
			t.Errorf("unit %d has %.2f of the mean fill and %.2f of the mean load", unit.ID, fill, load)
		}
	}
}

func TestMoveCount(t *testing.T) {
	idle, busy := Usage{Bytes: 10}, Usage{Bytes: 1, Load: 50000}
	for name, test := range map[string]struct {
		units    []Unit
		expected int
	}{
		"no units":         {nil, 0},
		"empty files":      {[]Unit{newUnit(1, 100, Usage{}, Usage{}), newUnit(2, 100)}, 0},
		"odd count":        {[]Unit{newUnit(1, 100, idle, idle), newUnit(2, 100, idle)}, 0},
		"one busy file":    {[]Unit{newUnit(1, 100, busy), newUnit(2, 100)}, 0},
		"two busy files":   {[]Unit{newUnit(1, 100, idle, busy, busy), newUnit(2, 100, Usage{Bytes: 12})}, 1},
		"full destination": {[]Unit{newUnit(1, 100, Usage{Bytes: 88}, busy, busy), newUnit(2, 100, Usage{Bytes: 90})}, 0},
		"larger unit":      {[]Unit{newUnit(1, 100, slices.Repeat([]Usage{idle}, 8)...), newUnit(2, 300)}, 6},
	} {
		if moves := PlanMoves(test.units); len(moves) != test.expected {
			t.Errorf("%s: moves are %v, expected %d", name, moves, test.expected)
		}
	}
}

func TestBatchSizeFollowsTheStall(t *testing.T) {
	for stall, expected := range map[time.Duration]uint64{0: 20 << 20, targetStall: 16 << 20, 2 * targetStall: 8 << 20, time.Minute: 4 << 20} {
		if size := GetNextBatchSize(16<<20, stall); size != expected {
			t.Errorf("size after a stall of %v is %d, expected %d", stall, size, expected)
		}
	}
}

func TestReportsExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var loads Loads
		loads.Record(1, "host0", 100)
		for _, expected := range []base.Load{130, 30} {
			time.Sleep(reportLifetime - time.Second)
			loads.Record(1, "host1", 30)
			if load := loads.SumByFile()[1]; load != expected {
				t.Errorf("load is %d, expected %d", load, expected)
			}
		}
	})
}
