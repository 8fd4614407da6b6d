package balance

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/base"
)

const (
	idleLatency = time.Millisecond
	daySeconds  = 24 * 3600
)

type modelImage struct {
	unit base.UnitID
	load float64
	size uint64
}

// model is a cluster whose units are slow above their capacities. An image's ID is its index, and a unit's is its index plus 1.
type model struct {
	Planner
	capacities     []float64
	images         []modelImage
	fullUnit       base.UnitID
	silentUnit     base.UnitID
	areMovesPaused bool // Otherwise a move takes no time.
}

func newModel(capacities []float64, images ...modelImage) *model {
	return &model{Planner: Planner{MaxLatency: 5 * idleLatency}, capacities: capacities, images: images}
}

func (m *model) getLoads() []float64 {
	loads := make([]float64, len(m.capacities))
	for _, image := range m.images {
		loads[image.unit-1] += image.load
	}
	return loads
}

func (m *model) listImages(unit base.UnitID) (images []Image) {
	unitLoad := m.getLoads()[unit-1]
	for index, image := range m.images {
		if image.unit == unit {
			images = append(images, Image{base.FileID(index), image.load / unitLoad, image.size})
		}
	}
	return images
}

func (m *model) runSeconds(count int) (moves []Move) {
	for range count {
		samples := map[base.UnitID]Sample{}
		for index, load := range m.getLoads() {
			sample := Sample{load, idleLatency}
			if load > m.capacities[index] {
				sample.Latency *= 20
			}
			samples[base.UnitID(index+1)] = sample
		}
		delete(samples, m.silentUnit)
		m.AddSamples(samples, time.Second)
		if move, found := m.BeginMove(m.listImages, func(unit base.UnitID, _ Image) bool { return unit != m.fullUnit }); found {
			if moves = append(moves, move); !m.areMovesPaused {
				m.images[move.Image.ID].unit = move.Destination
				m.EndMove(move)
			}
		}
	}
	return moves
}

func requireMoveCount(t *testing.T, moves []Move, expected int) {
	t.Helper()
	if len(moves) != expected {
		t.Fatalf("the moves are %+v, expected %d", moves, expected)
	}
}

func newImages(unit base.UnitID, count int, load float64) []modelImage {
	return slices.Repeat([]modelImage{{unit: unit, load: load}}, count)
}

func TestNothingMovesWithoutGain(t *testing.T) {
	equal := []float64{100, 100}
	for name, m := range map[string]*model{
		"NoUnit":           newModel(nil),
		"OneUnit":          newModel(equal[:1], newImages(1, 2, 80)...),
		"Idle":             newModel(equal),
		"Headroom":         newModel(equal, newImages(1, 2, 45)...),
		"AllOverloaded":    newModel(equal, slices.Concat(newImages(1, 5, 50), newImages(2, 11, 10))...),
		"OneDominantImage": newModel(equal, modelImage{1, 150, 0}, modelImage{1, 1, 0}),
		"OnlyTinyImages":   newModel(equal, newImages(1, 150, 1)...),
		"SlowButNearlyIdle": newModel([]float64{1, 100},
			slices.Concat(newImages(1, 5, 2), newImages(2, 1, 50))...),
	} {
		t.Run(name, func(t *testing.T) { requireMoveCount(t, m.runSeconds(daySeconds/10), 0) })
	}
}

func TestBusiestImageThatFitsMovesToIdlestUnitWithRoom(t *testing.T) {
	m := newModel(slices.Repeat([]float64{100}, 6), modelImage{1, 130, 0}, modelImage{1, 20, 0}, modelImage{1, 10, 0}, modelImage{2, 60, 0}, modelImage{3, 30, 0})
	m.fullUnit = 4
	requireMoveCount(t, m.runSeconds(2), 0)
	moves := m.runSeconds(1)
	if requireMoveCount(t, moves, 1); moves[0].Image.ID != 1 || moves[0].Destination != 3 {
		t.Fatalf("the move is %+v, expected image 1 to unit 3", moves[0])
	}
}

func TestSlowUnitWithAverageLoadGivesUpOnlyItsExcess(t *testing.T) {
	m := newModel([]float64{80, 200}, slices.Concat(newImages(1, 20, 5), newImages(2, 20, 5))...)
	requireMoveCount(t, m.runSeconds(daySeconds), 4)
}

func TestLargeImageMovesOnlyAfterItTransferredItsSizeDuringOverload(t *testing.T) {
	const load, transferSeconds = 80, 1000
	image := modelImage{1, load, load * transferSeconds}
	m := newModel([]float64{100, 100}, image, image)
	for range 10 { // Bursts do not add up.
		requireMoveCount(t, m.runSeconds(transferSeconds-1), 0)
		m.images[1].load = 0
		requireMoveCount(t, m.runSeconds(transferSeconds), 0)
		m.images[1].load = load
	}
	requireMoveCount(t, m.runSeconds(2*transferSeconds), 1)
}

func TestImageDoesNotReturnToUnitThatItOverloaded(t *testing.T) {
	m := newModel([]float64{100, 100}, slices.Concat(newImages(1, 21, 5), newImages(2, 20, 5))...)
	requireMoveCount(t, m.runSeconds(int(limitLifetime.Seconds())), 1)
}

func TestSilentUnitKeepsItsHistoryAndTakesPartInNoMove(t *testing.T) {
	m := newModel([]float64{100, 100}, newImages(1, 2, 80)...)
	requireMoveCount(t, m.runSeconds(2), 0)
	m.silentUnit = 1
	requireMoveCount(t, m.runSeconds(60), 0)
	m.silentUnit = 0
	requireMoveCount(t, m.runSeconds(1), 1)
}

func TestUnfinishedMovesAreBoundedAndShareNoUnit(t *testing.T) {
	m := newModel(slices.Repeat([]float64{100}, 16))
	for unit := range base.UnitID(maxMoveCount + 2) {
		m.images = append(m.images, newImages(unit+1, 4, 40)...)
	}
	m.areMovesPaused = true
	moves, isInMove := m.runSeconds(60), map[base.UnitID]bool{}
	requireMoveCount(t, moves, maxMoveCount)
	for _, move := range moves {
		isInMove[move.Source], isInMove[move.Destination] = true, true
	}
	if len(isInMove) != 2*maxMoveCount {
		t.Fatalf("the moves %+v share a unit", moves)
	}
	m.EndMove(moves[0])
	requireMoveCount(t, m.runSeconds(60), 1)
}

func TestSkewedClusterOfUnequalUnitsConverges(t *testing.T) {
	const unitCount = 64
	for seed := range uint64(10) {
		random, m := rand.New(rand.NewPCG(seed, 1)), newModel(nil)
		for range unitCount {
			m.capacities = append(m.capacities, 100+100*random.Float64())
		}
		for rank := range 4000 {
			m.images = append(m.images, modelImage{base.UnitID(1 + random.IntN(unitCount)), min(40, 900/float64(rank+1)), 0})
		}
		if moves := m.runSeconds(120); len(moves) == 0 {
			t.Fatalf("seed %d: no image moved", seed)
		}
		for index, load := range m.getLoads() {
			if load > m.capacities[index] {
				t.Errorf("seed %d: unit %d has load %.0f, expected at most %.0f", seed, index+1, load, m.capacities[index])
			}
		}
		requireMoveCount(t, m.runSeconds(2*int(limitLifetime.Seconds())), 0)
	}
}
