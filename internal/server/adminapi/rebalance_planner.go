package adminapi

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/balance"
	"github.com/fencefs/fencefs/internal/server/coordinator"
)

// rebalancePlanner turns the cluster into the input of package balance, and collects what that leaves out.
type rebalancePlanner struct {
	leader
	now        metadata.Timestamp
	imageNames map[base.FileID]string
	poolBytes  map[metadata.LayerID]uint64
	// exclusions has, for each unit, "" or the condition that excludes it.
	exclusions map[base.UnitID]string

	units   []admin.RebalanceUnit
	skipped []admin.RebalanceSkip
}

func (l leader) newRebalancePlanner() (p *rebalancePlanner, err error) {
	p = &rebalancePlanner{leader: l, now: metadata.NewTimestamp(time.Now()), imageNames: map[base.FileID]string{}, exclusions: map[base.UnitID]string{}}
	for name, file := range l.scanImages {
		p.imageNames[file.ID] = name
	}
	var layeredUnits []base.UnitID
	for _, unit := range l.state.ListUnits() {
		exclusion := cmp.Or(coordinator.ExplainExclusion(unit), l.Units.ExplainImpairment(l.state, unit))
		if p.exclusions[unit.ID] = exclusion; exclusion != "" {
			p.skipItem("unit", unit.Name, exclusion)
		} else if l.state.HasLayers(unit.ID) {
			layeredUnits = append(layeredUnits, unit.ID)
		}
	}
	if p.poolBytes, err = l.MeasureLayers(layeredUnits); err != nil {
		return nil, fmt.Errorf("measure the snapshots: %w", err)
	}
	return p, nil
}

func (p *rebalancePlanner) skipItem(kind, name, reason string) {
	p.skipped = append(p.skipped, admin.RebalanceSkip{Kind: kind, Name: name, Reason: reason})
}

func (p *rebalancePlanner) planSwitchovers() (steps []metadata.RebalanceStep) {
	var pairs []balance.Pair
	secondaryNames := map[base.UnitID]string{}
	for _, unit := range p.state.ListUnits() {
		secondary, isPair := unit.FindPeer(unit.GetPrimary())
		primaryMachine, isPrimaryKnown := p.state.FindReplicaMachine(unit.GetPrimary().Name)
		secondaryMachine, isSecondaryKnown := p.state.FindReplicaMachine(secondary.Name)
		if !isPair {
			continue
		} else if !isPrimaryKnown || !isSecondaryKnown {
			p.skipItem("primary", unit.Name, "on an unknown machine; see 'fencefs machine add'")
			continue
		}
		refusal := cmp.Or(p.exclusions[unit.ID], p.Units.ExplainSwitchoverRefusal(p.state, unit))
		if refusal != p.exclusions[unit.ID] {
			p.skipItem("primary", unit.Name, refusal)
		}
		pairs = append(pairs, balance.Pair{ID: unit.ID, Primary: primaryMachine.Name, Secondary: secondaryMachine.Name, IsFixed: refusal != ""})
		secondaryNames[unit.ID] = secondary.Name
	}
	for _, id := range balance.PlanSwitchovers(pairs) {
		steps = append(steps, metadata.RebalanceStep{Unit: id, Primary: secondaryNames[id]})
	}
	return steps
}

// getUnitClass is equal for units between which an image can move without losing a copy or a feature.
func getUnitClass(unit metadata.Unit) string {
	return fmt.Sprint(len(unit.Replicas), unit.ThirdParty, unit.SupportsLayers())
}

func (p *rebalancePlanner) planMoves() (steps []metadata.RebalanceStep) {
	units, classes := p.collectUnits(), map[string][]balance.Unit{}
	for _, unit := range p.state.ListUnits() {
		if p.exclusions[unit.ID] == "" {
			classes[getUnitClass(unit)] = append(classes[getUnitClass(unit)], *units[unit.ID])
		}
	}
	for _, class := range slices.Sorted(maps.Keys(classes)) {
		changes := map[base.UnitID]balance.Usage{}
		for _, move := range balance.PlanMoves(classes[class]) {
			steps = append(steps, metadata.RebalanceStep{Unit: move.Destination, File: move.ID})
			changes[move.Source] = changes[move.Source].Subtract(move.Usage)
			changes[move.Destination] = changes[move.Destination].Add(move.Usage)
		}
		for _, unit := range classes[class] {
			before := unit.GetUsage()
			after := before.Add(changes[unit.ID])
			p.units = append(p.units, admin.RebalanceUnit{
				Name: p.getUnitName(unit.ID), CapacityBytes: uint64(unit.Capacity),
				Bytes: uint64(before.Bytes), PlannedBytes: uint64(max(after.Bytes, 0)), Load: before.Load, PlannedLoad: max(after.Load, 0),
			})
		}
	}
	slices.SortFunc(p.units, func(a, b admin.RebalanceUnit) int { return cmp.Compare(a.Name, b.Name) })
	return steps
}

// collectUnits returns every unit with its images.
func (p *rebalancePlanner) collectUnits() map[base.UnitID]*balance.Unit {
	units, liveBytes := map[base.UnitID]*balance.Unit{}, p.state.SumLiveBytes(p.poolBytes)
	for id := range p.exclusions {
		units[id] = &balance.Unit{ID: id, Capacity: float64(p.state.GetUnitSpace(id).Total), Fixed: balance.Usage{Bytes: float64(liveBytes[id])}}
	}
	for _, id := range slices.Sorted(maps.Keys(p.imageNames)) {
		file, _ := p.state.GetFile(id)
		fileUnits, load := p.state.ListFileUnits(file), p.state.GetFileLoad(id, p.now)
		if file.HomeUnit == 0 || file.IsSnapshot() {
			continue
		}
		if reason := p.explainFixedImage(file); reason != "" {
			if p.exclusions[file.HomeUnit] == "" {
				p.skipItem("image", p.imageNames[id], reason)
			}
			for _, unit := range fileUnits {
				units[unit].Fixed.Load += load / float64(len(fileUnits))
			}
			continue
		}
		allocatedBytes, poolBytes := p.state.GetAllocatedBytes(id), p.state.SumPoolBytes(id, p.poolBytes)
		for _, unit := range fileUnits {
			ownBytes := allocatedBytes - p.state.GetBytesOutsideUnit(id, unit) + poolBytes/uint64(len(fileUnits))
			units[unit].Fixed.Bytes = max(units[unit].Fixed.Bytes-float64(ownBytes), 0)
		}
		image := balance.Image{ID: id, Usage: balance.Usage{Bytes: float64(allocatedBytes + poolBytes), Load: load}, IsSplit: len(fileUnits) > 1}
		units[file.HomeUnit].Images = append(units[file.HomeUnit].Images, image)
	}
	return units
}

// explainFixedImage returns "" if file may move.
func (p *rebalancePlanner) explainFixedImage(file metadata.File) string {
	home, _ := p.state.GetUnit(file.HomeUnit)
	isUnlikeHome := func(id base.UnitID) bool {
		unit, _ := p.state.GetUnit(id)
		return p.exclusions[id] != "" || getUnitClass(unit) != getUnitClass(home)
	}
	switch _, hasClones := p.state.FindLeafClone(file.ID); {
	case file.Placement.Striped:
		return "striped"
	case hasClones:
		return "has clones"
	case file.IsClone():
		return "a clone; see 'fencefs image flatten'"
	case slices.ContainsFunc(p.state.ListFileUnits(file), isUnlikeHome):
		return "partly on a skipped unit, or on another kind of unit"
	default:
		return ""
	}
}
