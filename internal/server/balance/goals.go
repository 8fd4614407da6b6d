package balance

import "github.com/fencefs/fencefs/internal/metadata"

// goal is a quantity that should be equal on all units.
type goal interface {
	getLevel(*plannedUnit) float64
	// getViolation returns how far a unit is above (positive) or below (negative) the range of its trigger, or else of its target.
	getViolation(unit *plannedUnit, usesTrigger bool) float64
	// getGain is positive if image may move.
	getGain(source, destination *plannedUnit, image Usage) float64
}

// getLoadLimit returns the load that exceeds the unit's floor by the fraction excess, and by an amount that is not negligible.
func (u *plannedUnit) getLoadLimit(excess float64) float64 {
	return u.loadFloor + excess*max(u.loadFloor, metadata.NegligibleLoad/loadTrigger)
}

// loadGoal lowers the loads of the busiest units.
type loadGoal struct{ mean float64 }

func (loadGoal) getLevel(unit *plannedUnit) float64 { return unit.usage.Load }

func (loadGoal) getViolation(unit *plannedUnit, usesTrigger bool) float64 {
	if usesTrigger {
		return max(unit.usage.Load-unit.getLoadLimit(loadTrigger), 0)
	}
	return max(unit.usage.Load-unit.getLoadLimit(loadTarget), 0)
}

// getGain returns how far the higher of the two loads falls towards the source's target.
func (g loadGoal) getGain(source, destination *plannedUnit, image Usage) float64 {
	target, receivedLoad := source.getLoadLimit(loadTarget), destination.usage.Load+image.Load
	if image.Load < minLoadGain*g.mean || receivedLoad > max(target, source.usage.Load-loadTarget*g.mean) {
		return 0
	}
	return source.usage.Load - max(target, source.usage.Load-image.Load, receivedLoad)
}

// fillGoal gives each unit the same share of its capacity.
type fillGoal struct{ mean float64 }

func (fillGoal) getLevel(unit *plannedUnit) float64 { return unit.usage.Bytes / unit.Capacity }

// getExcessBytes returns how far byteCount is outside tolerance of the unit's share.
func (g fillGoal) getExcessBytes(unit *plannedUnit, byteCount, tolerance float64) float64 {
	share := g.mean * unit.Capacity
	return byteCount - min(max(byteCount, share*(1-tolerance)), share*(1+tolerance))
}

func (g fillGoal) getViolation(unit *plannedUnit, usesTrigger bool) float64 {
	if usesTrigger {
		return g.getExcessBytes(unit, unit.usage.Bytes, fillTrigger) / unit.Capacity
	}
	return g.getExcessBytes(unit, unit.usage.Bytes, fillTarget) / unit.Capacity
}

// getGain returns the decrease of the bytes by which the two units miss their targets.
func (g fillGoal) getGain(source, destination *plannedUnit, image Usage) float64 {
	getDecrease := func(unit *plannedUnit, addedBytes float64) float64 {
		before, after := g.getExcessBytes(unit, unit.usage.Bytes, fillTarget), g.getExcessBytes(unit, unit.usage.Bytes+addedBytes, fillTarget)
		return max(before, -before) - max(after, -after)
	}
	gain := getDecrease(source, -image.Bytes) + getDecrease(destination, image.Bytes)
	spareLoad := destination.getLoadLimit(maxReceivedLoad) - destination.usage.Load
	if idleLoad := maxIdleLoad * destination.loadFloor; spareLoad < idleLoad {
		spareLoad = min(max(destination.getLoadLimit(loadTrigger)-destination.usage.Load, 0), idleLoad)
	}
	if gain <= minFillGain*image.Bytes || image.Load > spareLoad {
		return 0
	}
	// An image counts less if it takes a larger part of the destination's spare load than of its missing bytes.
	missingBytes := max(g.mean*destination.Capacity-destination.usage.Bytes, image.Bytes)
	if maxLoad := spareLoad * image.Bytes / missingBytes; image.Load > maxLoad {
		return gain * maxLoad / image.Load
	}
	return gain
}
