package workload

import (
	"math/rand/v2"

	"github.com/fencefs/fencefs/internal/history"
)

// Generator draws the requests of one image.
type Generator struct {
	geometry    *Geometry
	random      *rand.Rand
	weightSum   float64
	previousEnd int64 // Position after the previous request.
}

// NewGenerator returns a generator that draws from random.
func (g *Geometry) NewGenerator(random *rand.Rand) Generator {
	return Generator{geometry: g, random: random, weightSum: g.workload.sumOperationWeights()}
}

// DrawRequest returns the next request.
func (g *Generator) DrawRequest() (OperationKind, history.Span) {
	operation := g.drawOperation()
	size := min(operation.SizeBytes, g.geometry.regionSize)
	var position int64
	if fraction := g.geometry.workload.SequentialFraction; fraction > 0 && g.random.Float64() < fraction {
		position = g.getSequentialPosition(size)
	} else {
		position = g.drawPosition(size)
	}
	g.previousEnd = position + size
	return operation.Kind, g.geometry.locateSpan(position, size)
}

func (g *Generator) drawOperation() *Operation {
	operations := g.geometry.workload.Operations
	remainder := g.random.Float64() * g.weightSum
	for len(operations) > 1 && remainder >= operations[0].Weight {
		remainder -= operations[0].Weight
		operations = operations[1:]
	}
	return &operations[0]
}

// getSequentialPosition continues the previous request, in the next region if size bytes do not fit.
func (g *Generator) getSequentialPosition(size int64) int64 {
	alignment, regionSize := g.geometry.workload.AlignmentBytes, g.geometry.regionSize
	position := alignDown(g.previousEnd+alignment-1, alignment)
	if remainingSize := regionSize - position%regionSize; remainingSize < size {
		position += remainingSize
	}
	return position % g.geometry.workingSetSize()
}

// drawPosition chooses among the aligned positions at which size bytes fit into a region.
func (g *Generator) drawPosition(size int64) int64 {
	w := g.geometry.workload
	countPerRegion := (g.geometry.regionSize-size)/w.AlignmentBytes + 1
	count := countPerRegion * int64(w.RegionCount)
	var index int64
	if w.BlockZipf > 0 {
		index = scatterIndex(drawZipfRank(g.random.Float64(), w.BlockZipf, count), count)
	} else {
		index = g.random.Int64N(count)
	}
	return index/countPerRegion*g.geometry.regionSize + index%countPerRegion*w.AlignmentBytes
}
