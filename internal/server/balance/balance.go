// Package balance decides which image to move off an overloaded unit. It has no
// I/O and no clock. See journal/load-balancing.md for the measurements.
//
// The leader does not know a unit's capacity, and the bottleneck is often a slow unit
// with an average load. So latency selects the source. Throughput bounds the
// destination: it gets no load that it has failed to carry, and little more than a
// unit with low latency carries now. Under a constant load the moves therefore end,
// until a limit expires.
package balance

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/base"
)

const (
	// minOverloadTime is how long a unit is slow before it counts as overloaded.
	minOverloadTime = 3 * time.Second
	// minLatencyRatio is the ratio to the median latency above which a unit can be slow.
	// It keeps a common cause, such as a congested network, from moving anything.
	minLatencyRatio = 2
	// minLoadRatio is the ratio to the mean load below which a slow unit keeps its images.
	minLoadRatio = 0.5
	// minLoadShare is the smallest fraction of the source's load that justifies a move.
	minLoadShare = 0.01
	// loadMargin is the relative distance that a destination keeps from a load limit.
	loadMargin = 0.1
	// smoothingTime is the time constant of the averages.
	smoothingTime = 3 * time.Second
	// limitLifetime is how long the load at which a unit was overloaded limits it.
	limitLifetime = time.Hour
	// maxMoveCount bounds the concurrent moves.
	maxMoveCount = 4
)

// Sample describes a unit during one interval.
type Sample struct {
	BytesPerSecond float64 // Read and written.
	Latency        time.Duration
}

// Image is a movable image with I/O on the source unit.
type Image struct {
	ID             base.FileID
	LoadShare      float64 // Its fraction of the source's load.
	AllocatedBytes uint64
}

// Move asks for the relocation of an image.
type Move struct {
	Image               Image
	Source, Destination base.UnitID
}

type unitHistory struct {
	id      base.UnitID
	average Sample
	// hasSample and isSlow describe the latest interval.
	hasSample, isSlow bool
	// overloadTime grows while the unit is slow, and shrinks as fast while it is not.
	overloadTime time.Duration
	// retryTime is the overloadTime at which to list the unit's images again, which is costly.
	retryTime time.Duration
	// loadLimit is the load at the latest overload, or a higher one that was carried since. It applies for limitTime.
	loadLimit float64
	limitTime time.Duration
}

// Planner holds the recent history of the units. It lasts for one term.
type Planner struct {
	// MaxLatency is the latency up to which a unit is never slow.
	MaxLatency time.Duration
	units      map[base.UnitID]*unitHistory
	moves      []Move // Unfinished.
}

// AddSamples records one interval. A unit without a sample keeps its history, and takes part in no new move.
func (p *Planner) AddSamples(samples map[base.UnitID]Sample, interval time.Duration) {
	slowLatency := max(p.MaxLatency, minLatencyRatio*getMedianLatency(slices.Collect(maps.Values(samples))))
	weight := min(1, interval.Seconds()/smoothingTime.Seconds())
	if p.units == nil {
		p.units = map[base.UnitID]*unitHistory{}
	}
	for _, unit := range p.units {
		unit.hasSample = false
	}
	for id, sample := range samples {
		unit := cmp.Or(p.units[id], &unitHistory{id: id, average: sample})
		p.units[id], unit.hasSample = unit, true
		unit.average.BytesPerSecond += weight * (sample.BytesPerSecond - unit.average.BytesPerSecond)
		unit.average.Latency += time.Duration(weight * float64(sample.Latency-unit.average.Latency))
		unit.isSlow, unit.limitTime = sample.Latency > slowLatency, max(0, unit.limitTime-interval)
		switch {
		case p.isInMove(id): // The copy itself may slow the unit.
			unit.overloadTime = 0
		case unit.isSlow:
			unit.overloadTime += interval
		default:
			unit.overloadTime = max(0, unit.overloadTime-interval)
		}
		if unit.overloadTime == 0 {
			unit.retryTime, unit.loadLimit = 0, max(unit.loadLimit, unit.average.BytesPerSecond)
		}
		if unit.isOverloaded() {
			unit.loadLimit, unit.limitTime = unit.average.BytesPerSecond, limitLifetime
		}
	}
}

func (u *unitHistory) isOverloaded() bool { return u.isSlow && u.overloadTime >= minOverloadTime }

// getMedianLatency returns the lower median, so that one of two units can be slow.
func getMedianLatency(samples []Sample) time.Duration {
	if len(samples) == 0 {
		return 0
	}
	slices.SortFunc(samples, func(a, b Sample) int { return cmp.Compare(a.Latency, b.Latency) })
	return samples[(len(samples)-1)/2].Latency
}

func (p *Planner) isInMove(id base.UnitID) bool {
	return slices.ContainsFunc(p.moves, func(move Move) bool { return move.Source == id || move.Destination == id })
}

// BeginMove returns a move off the slowest overloaded unit that has one. The caller makes it, and then calls EndMove.
// listImages is called only for overloaded units. canStore reports whether a unit may receive an image.
func (p *Planner) BeginMove(listImages func(base.UnitID) []Image, canStore func(base.UnitID, Image) bool) (Move, bool) {
	units := slices.SortedFunc(maps.Values(p.units), func(a, b *unitHistory) int {
		return cmp.Or(cmp.Compare(a.average.Latency, b.average.Latency), cmp.Compare(a.id, b.id))
	})
	units = slices.DeleteFunc(units, func(unit *unitHistory) bool { return !unit.hasSample })
	var meanLoad, provenLoad float64
	var destinations []*unitHistory
	for index, unit := range units {
		meanLoad += unit.average.BytesPerSecond / float64(len(units))
		if index < (len(units)+1)/2 && unit.overloadTime == 0 && !p.isInMove(unit.id) {
			destinations, provenLoad = append(destinations, unit), max(provenLoad, unit.average.BytesPerSecond)
		}
	}
	if len(destinations) == 0 || len(p.moves) >= maxMoveCount {
		return Move{}, false
	}
	slices.SortStableFunc(destinations, func(a, b *unitHistory) int { return cmp.Compare(a.average.BytesPerSecond, b.average.BytesPerSecond) })
	for _, source := range slices.Backward(units) {
		sourceLoad := source.average.BytesPerSecond
		if !source.isOverloaded() || source.overloadTime < source.retryTime || sourceLoad <= minLoadRatio*meanLoad {
			continue
		}
		source.retryTime = source.overloadTime * 5 / 4
		maxLoad := max((1-loadMargin)*sourceLoad, (1+loadMargin)*provenLoad)
		for _, image := range source.selectImages(listImages(source.id)) {
			if slices.ContainsFunc(p.moves, func(move Move) bool { return move.Image.ID == image.ID }) {
				continue // It has extents on two overloaded units.
			}
			load := image.LoadShare * sourceLoad
			for _, destination := range destinations {
				if destination.canCarry(load, maxLoad) && canStore(destination.id, image) {
					// The averages would lag behind the move.
					source.average.BytesPerSecond, source.overloadTime = sourceLoad-load, 0
					destination.average.BytesPerSecond += load
					p.moves = append(p.moves, Move{image, source.id, destination.id})
					return p.moves[len(p.moves)-1], true
				}
			}
		}
	}
	return Move{}, false
}

// selectImages returns the images that justify a copy, the busiest first. An image does once it has transferred
// its own size during the overload, so a copy never costs more than the traffic that caused it.
func (u *unitHistory) selectImages(images []Image) []Image {
	images = slices.DeleteFunc(images, func(image Image) bool {
		return image.LoadShare < minLoadShare || float64(image.AllocatedBytes) > image.LoadShare*u.average.BytesPerSecond*u.overloadTime.Seconds()
	})
	slices.SortFunc(images, func(a, b Image) int { return cmp.Or(cmp.Compare(b.LoadShare, a.LoadShare), cmp.Compare(a.ID, b.ID)) })
	return images
}

// canCarry reports whether addedLoad keeps the unit within maxLoad and its own limit.
func (u *unitHistory) canCarry(addedLoad, maxLoad float64) bool {
	if u.limitTime > 0 {
		maxLoad = min(maxLoad, (1-loadMargin)*u.loadLimit)
	}
	return u.average.BytesPerSecond+addedLoad <= maxLoad
}

// EndMove records that a move has finished or failed.
func (p *Planner) EndMove(move Move) {
	p.moves = slices.DeleteFunc(p.moves, func(other Move) bool { return other == move })
}
