package balance

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
)

const gibibyte = 1 << 30

// newUnit takes sizes in GiB.
func newUnit(id base.UnitID, capacity float64, usages ...Usage) Unit {
	unit := Unit{ID: id, Capacity: capacity * gibibyte}
	for index, usage := range usages {
		unit.Images = append(unit.Images, Image{ID: base.FileID(id)<<16 + base.FileID(index), Usage: Usage{usage.Bytes * gibibyte, usage.Load}})
	}
	return unit
}

// applyMoves requires that each image moves once, from where it is, and that no order of the moves overfills a unit. A unit's ID is its index.
func applyMoves(t *testing.T, units []Unit, moves []Move) (movedBytes float64) {
	t.Helper()
	for _, unit := range units {
		var receivedBytes float64
		for _, move := range moves {
			if move.Destination == unit.ID {
				receivedBytes += move.Bytes
			}
		}
		if peakBytes := unit.GetUsage().Bytes + receivedBytes; receivedBytes > 0 && peakBytes > maxDestinationFill*unit.Capacity+1 {
			t.Fatalf("unit %d may be filled to %.2f", unit.ID, peakBytes/unit.Capacity)
		}
	}
	for _, move := range moves {
		images := units[move.Source].Images
		if units[move.Source].Images = slices.DeleteFunc(slices.Clone(images), func(image Image) bool { return image == move.Image }); len(units[move.Source].Images) != len(images)-1 {
			t.Fatalf("the source of %+v lacks its image", move)
		}
	}
	for _, move := range moves {
		units[move.Destination].Images, movedBytes = append(units[move.Destination].Images, move.Image), movedBytes+move.Bytes
	}
	return movedBytes
}

// measureUnits returns the highest load and the largest deviation of a fill, relative to their means, and the bytes that must arrive or leave for fills within 5%.
func measureUnits(units []Unit) (maxLoad, maxFillDeviation, requiredBytes float64) {
	var total Usage
	var capacity, excessBytes, missingBytes float64
	for _, unit := range units {
		total, capacity = total.Add(unit.GetUsage()), capacity+unit.Capacity
	}
	for _, unit := range units {
		usage, share := unit.GetUsage(), total.Bytes*unit.Capacity/capacity
		maxLoad, maxFillDeviation = max(maxLoad, usage.Load/total.Load*float64(len(units))), max(maxFillDeviation, math.Abs(usage.Bytes/share-1))
		excessBytes, missingBytes = excessBytes+max(usage.Bytes-1.05*share, 0), missingBytes+max(0.95*share-usage.Bytes, 0)
	}
	return maxLoad, maxFillDeviation, max(excessBytes, missingBytes)
}

// drawCurlew returns 16 units with the 4,000 images and the skew of the workload curlew-peak, and emptyCount new units.
func drawCurlew(random *rand.Rand, emptyCount int) (units []Unit) {
	usages := make([]Usage, 4000)
	for rank, index := range random.Perm(len(usages)) {
		usages[index] = Usage{10 + 60*random.Float64(), min(150_000*math.Pow(float64(rank+1), -0.9), 20_000)}
	}
	for part := range slices.Chunk(usages, len(usages)/16) {
		units = append(units, newUnit(base.UnitID(len(units)), 15_000, part...))
	}
	for range emptyCount {
		units = append(units, newUnit(base.UnitID(len(units)), 15_000))
	}
	return units
}

func TestCurlewReachesItsTargetsWithFewBytes(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		units := drawCurlew(random, int(seed%4))
		initialLoad, _, requiredBytes := measureUnits(units)
		moves := PlanMoves(units)
		movedBytes := applyMoves(t, units, moves)
		load, fillDeviation, _ := measureUnits(units)
		t.Logf("seed %d: load %.2f to %.2f, fill within %.3f, %d moves, %.0f GiB of at least %.0f", seed, initialLoad, load, fillDeviation, len(moves), movedBytes/gibibyte, requiredBytes/gibibyte)
		if load > 1.15 || fillDeviation > 0.05 || movedBytes > 1.05*requiredBytes+500*gibibyte {
			t.Errorf("seed %d misses a target", seed)
		}
	}
}

// drawUnits returns a few units that differ in everything, with images that may be as large or as busy as a unit.
func drawUnits(random *rand.Rand) (units []Unit) {
	for id := range base.UnitID(1 + random.IntN(8)) {
		usages := make([]Usage, random.IntN(30))
		for index := range usages {
			usages[index] = Usage{math.Floor(math.Exp(5 * random.Float64())), math.Floor(math.Exp(14*random.Float64() - 4))}
		}
		unit := newUnit(id, 0, usages...)
		if random.IntN(3) == 0 {
			unit.Fixed = Usage{float64(random.IntN(300)) * gibibyte, float64(random.IntN(20_000))}
		}
		unit.Capacity = unit.GetUsage().Bytes + float64(1+random.IntN(2000))*gibibyte
		units = append(units, unit)
	}
	return units
}

func TestRepeatedPlansEndAndNeverOverloadAUnit(t *testing.T) {
	for seed := range uint64(3000) {
		units := drawUnits(rand.New(rand.NewPCG(seed, 1)))
		initialLoad, _, _ := measureUnits(units)
		moves := PlanMoves(units)
		if !slices.Equal(moves, PlanMoves(units)) {
			t.Fatalf("seed %d: two plans differ", seed)
		}
		// A later plan may use the space that the earlier one has freed.
		for planCount := 1; len(moves) > 0; planCount, moves = planCount+1, PlanMoves(units) {
			applyMoves(t, units, moves)
			if load, _, _ := measureUnits(units); load > (1+loadTrigger)*initialLoad || planCount > 3 {
				t.Fatalf("seed %d: plan %d takes the highest load from %.2f to %.2f", seed, planCount, initialLoad, load)
			}
		}
	}
}

func TestFluctuationsMoveNothingAfterARebalance(t *testing.T) {
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 2))
		units := drawCurlew(random, int(seed%2))
		applyMoves(t, units, PlanMoves(units))
		moveCount := 0
		for range 20 {
			varied := slices.Clone(units)
			for unitIndex, unit := range varied {
				varied[unitIndex].Images = slices.Clone(unit.Images)
				for index := range unit.Images {
					varied[unitIndex].Images[index].Load *= 0.9 + 0.2*random.Float64()
				}
			}
			moves := PlanMoves(varied)
			for index, move := range moves { // The next fluctuation begins with the true loads.
				moves[index].Image = units[move.Source].Images[slices.IndexFunc(units[move.Source].Images, func(image Image) bool { return image.ID == move.ID })]
			}
			applyMoves(t, units, moves)
			moveCount += len(moves)
		}
		// A unit that was just below its trigger is corrected once.
		if moveCount > 4 {
			t.Errorf("seed %d: 20 plans under fluctuations have moved %d images", seed, moveCount)
		}
	}
}

func TestMovedBytes(t *testing.T) {
	idle, busy := Usage{Bytes: 10}, Usage{Bytes: 1, Load: 50000}
	split := newUnit(0, 100, idle)
	split.Images[0].IsSplit = true
	for name, test := range map[string]struct {
		units    []Unit
		expected float64
	}{
		"no units":            {nil, 0},
		"empty images":        {[]Unit{newUnit(0, 100, Usage{}, Usage{}), newUnit(1, 100)}, 0},
		"odd count":           {[]Unit{newUnit(0, 100, idle, idle), newUnit(1, 100, idle)}, 0},
		"one busy image":      {[]Unit{newUnit(0, 100, busy, Usage{1, 500}), newUnit(1, 100, Usage{Bytes: 2})}, 0},
		"two busy images":     {[]Unit{newUnit(0, 100, Usage{30, 50000}, busy), newUnit(1, 100, Usage{Bytes: 29})}, 1},
		"negligible load":     {[]Unit{newUnit(0, 100, Usage{1, 50}, Usage{1, 50}), newUnit(1, 100, Usage{Bytes: 2})}, 0},
		"full destination":    {[]Unit{newUnit(0, 100, Usage{Bytes: 88}, busy, busy), newUnit(1, 100, Usage{Bytes: 90})}, 0},
		"larger unit":         {[]Unit{newUnit(0, 100, slices.Repeat([]Usage{idle}, 8)...), newUnit(1, 300)}, 60},
		"interrupted earlier": {[]Unit{split, newUnit(1, 100, idle)}, 10},
	} {
		if moves := PlanMoves(test.units); applyMoves(t, test.units, moves) != test.expected*gibibyte {
			t.Errorf("%s: moves are %v, expected %v GiB", name, moves, test.expected)
		}
	}
}
