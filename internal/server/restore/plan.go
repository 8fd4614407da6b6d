package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/archive"
	"github.com/fencefs/fencefs/internal/server/restore/survey"
	"github.com/fencefs/fencefs/internal/server/reuselog"
	"github.com/fencefs/fencefs/internal/server/units"
	"github.com/fencefs/fencefs/internal/unit/control"
)

// archivePlanner plans the restore of a state whose archive is active (safety rule 16).
type archivePlanner struct {
	*survey.Survey
	access survey.Config
	found  *searchResult
	// isRewind is set if the base is a backup that the operator prefers to the later archive.
	isRewind bool
	// acceptsLoss is set if the operator has passed a flag that gives up later changes.
	acceptsLoss bool
}

// unitReading is what the copy of a unit that the restore uses has now.
type unitReading struct {
	*survey.Unit
	// stamp is the label's. lastIndex is the end of the unit's archive, or 0.
	stamp     base.ZeroingStamp
	lastIndex uint64
	// failure says why the unit cannot be used, and readFailure why stamp or lastIndex is unknown.
	failure, readFailure error
	isOld                bool
	// layerRows is the layer table, unless layerFailure says why that is unknown.
	layerRows    []base.LayerRow
	layerFailure error
}

// hasSameLayers ignores the counts of the rows, which the hosts' writes change, apart from the first page of a layer that state has only prepared.
func (r unitReading) hasSameLayers(later unitReading, state *metadata.State) bool {
	if r.layerFailure != nil || later.layerFailure != nil {
		return r.layerFailure != nil
	}
	return slices.EqualFunc(r.layerRows, later.layerRows, func(a, b base.LayerRow) bool {
		a.PageCount, a.BlockCount = b.PageCount, b.BlockCount
		return a == b
	}) && slices.Equal(state.CompareLayerTable(r.ID, r.layerRows), state.CompareLayerTable(r.ID, later.layerRows))
}

// readUnits reads the units of the base.
func (p *archivePlanner) readUnits(ctx context.Context) []unitReading {
	recorded := slices.DeleteFunc(slices.Clone(p.Units), func(unit *survey.Unit) bool { return unit.ID == 0 })
	readings := make([]unitReading, len(recorded))
	var group sync.WaitGroup
	for index, unit := range recorded {
		if readings[index] = (unitReading{Unit: unit, failure: unit.Failure}); unit.Failure == nil && !unit.IsLeftOut {
			group.Go(func() { p.readUnit(ctx, &readings[index]) })
		}
	}
	group.Wait()
	return readings
}

func (p *archivePlanner) readUnit(ctx context.Context, r *unitReading) {
	unit := r.Unit.Unit
	r.isOld = r.Found.IsOld
	if unit.ThirdParty && unit.ZeroingCount > 0 {
		checkLog := func(unit metadata.Unit) error {
			err := reuselog.CheckLog(unit, p.Base.GetHistory().ID, unit.ZeroingCount, func(blocks base.DeviceRange) ([]byte, error) { return r.ReadBlocks(ctx, blocks) })
			if errors.Is(err, reuselog.ErrUnprovenDisk) {
				return nil
			}
			return err
		}
		unstamped := unit
		unstamped.Stamp = metadata.UnitStamp{}
		if r.failure = checkLog(unstamped); r.failure != nil {
			return
		}
		p.acceptOldDisk(r, checkLog(unit))
	}
	r.layerRows, r.layerFailure = r.ReadLayers(ctx)
	var label archive.Label
	volume, err := openVolume(ctx, p.access, survey.Disk{Spec: unit.UnitSpec, ReadBlocks: r.ReadBlocks})
	if err == nil {
		label, err = units.ReadUnitLabel(volume, unit, p.Base.GetArchive())
	}
	if label.Log.ID != 0 && label.Zeroing.StartedIndex == 0 && unit.Archive.Zeroing.CompletedIndex > 0 {
		err = errors.New("its label has an archive, but no zeroing stamp")
	}
	switch r.readFailure = err; {
	case err == nil:
		r.readFailure = volume.FindEnd(&label.Log)
	case !errors.Is(err, archive.ErrUndecryptable) || label.Zeroing.StartedIndex == 0: // Nothing dates the disk.
		r.stamp = unit.Archive.Zeroing
		return
	}
	r.stamp, r.lastIndex = label.Zeroing, label.Log.End.Position.Index
	p.acceptOldDisk(r, units.CheckZeroingStamp(r.stamp, unit, p.Base.GetArchive()))
}

// acceptOldDisk follows a check of the disk's age, which has ended with err.
func (p *archivePlanner) acceptOldDisk(r *unitReading, err error) {
	name := r.GetPrimary().Name
	if r.ThirdParty {
		name = r.Name
	}
	// A copy on which another history has reused blocks is not merely old.
	isOld := errors.Is(err, reuselog.ErrWrongDisk) && r.stamp.CompletedIndex <= r.Archive.Zeroing.CompletedIndex
	switch {
	case isOld && slices.Contains(p.access.OldReplicas, name):
		r.isOld = true
	case isOld:
		r.failure = fmt.Errorf("%w (if no disk is newer, --old-replica %s uses this one)", err, name)
	case err != nil:
		r.failure = err
	}
}

// hasAdvanced reports whether a leader has appended to an archive since the search.
func (p *archivePlanner) hasAdvanced(readings []unitReading) bool {
	longest := p.found.findLongestCopy()
	return slices.ContainsFunc(readings, func(r unitReading) bool {
		return r.lastIndex > 0 && (longest == nil || r.lastIndex > longest.lastIndex)
	})
}

// makePlan prepares a copy of the base for the units as readings describes them.
func (p *archivePlanner) makePlan(readings []unitReading) (survey.Plan, error) {
	plan, err := p.BeginPlan()
	if err != nil {
		return plan, err
	}
	p.describeSource(&plan)
	input := metadata.ArchiveRestoreInput{History: p.History, Term: p.Term, HighestKey: p.HighestKey, Units: map[base.UnitID]metadata.ArchivedUnit{}, ReleasesAreas: p.isRewind}
	input.MayLackUnits = p.acceptsLoss || slices.ContainsFunc(p.Units, p.isLeftOut)
	hasAdvanced := p.hasAdvanced(readings)
	for _, r := range readings {
		if r.failure != nil {
			cause := fmt.Sprintf("unit %s cannot be used: %v; it may also have the newest archive, with other images' last changes", r.Name, r.failure)
			plan.Risks = append(plan.Risks, survey.Risk{Kind: survey.RiskLostUnit, Name: r.Name, Cause: cause, Paths: p.Base.ListUnitPaths(r.ID)})
			plan.Notes = append(plan.Notes, fmt.Sprintf("Unit %s is removed, and its data is left unchanged: %v.", r.Name, r.failure))
			continue
		}
		foreignRanges, uncertainty := p.findForeignRanges(r)
		if uncertainty != "" && !hasAdvanced { // Otherwise the plan is made again.
			p.addRisk(&plan, r, survey.Risk{Kind: survey.RiskOther, Cause: fmt.Sprintf("blocks of unit %s may hold another image's data: %s", r.Name, uncertainty)})
		}
		later, _ := p.findLaterUnit(r)
		plan.KeptUnits[r.Unit] = control.RestorePoint{}
		input.Units[r.ID] = metadata.ArchivedUnit{
			Replicas: r.Replicas, Mirror: r.Mirror, Zeroing: r.stamp, IsOld: r.isOld, ForeignRanges: foreignRanges,
			LayerRows: r.layerRows, AreLayersUnknown: r.layerFailure != nil, Witnesses: p.findWitnesses(r), LaterArchive: later.Archive,
		}
		p.assessUnit(&plan, r)
	}
	p.assessUnknownUnits(&plan)
	plan.RestoreReport, err = plan.State.PrepareArchiveRestore(input)
	if !hasAdvanced {
		p.assessLayers(&plan)
	}
	return plan, err
}

// isLeftOut reports whether the configuration or a URL names a unit that the base lacks. One that has the name of a unit of the base must answer as another.
func (p *archivePlanner) isLeftOut(unit *survey.Unit) bool {
	_, err := p.Base.LookupUnit(unit.Name)
	return unit.ID == 0 && (err != nil || unit.Failure == nil)
}

func (p *archivePlanner) findWitnesses(r unitReading) metadata.RestoredWitnesses {
	witnesses := p.FindWitnesses(r.Unit, r.isOld)
	if r.readFailure == nil {
		witnesses.UnreadIndex = max(r.lastIndex, p.Base.GetArchive().Position.Index) + 1
	}
	return witnesses
}

// describeSource says where the base comes from, and why it may not be the last state of the lost servers.
func (p *archivePlanner) describeSource(plan *survey.Plan) {
	index, cause := p.Base.GetArchive().Position.Index, ""
	switch longest := p.found.findLongestCopy(); {
	case p.isRewind:
		plan.Notes = append(plan.Notes, "The backup is restored without the later changes that the archive has.")
		return
	case longest != nil && longest.lastIndex > index:
		cause = fmt.Sprintf("the archive on %s had %d more commands, but is damaged: %v", longest.Name, longest.lastIndex-index, cmp.Or(longest.failure, archive.ErrDamaged))
	case p.found.state == nil:
		cause = "no archive can be read, so the changes after the backup are lost"
	}
	if p.Base == p.found.state {
		plan.Notes = append(plan.Notes, fmt.Sprintf("The metadata is replayed from the archive on %s.", p.found.source.Name))
	} else if p.found.state != nil {
		plan.Notes = append(plan.Notes, "The backup is newer than every archive that can be read, and is used.")
	}
	if cause != "" {
		plan.Risks = append(plan.Risks, survey.Risk{Kind: survey.RiskOther, Cause: cause, Paths: p.Base.ListPaths()})
	}
}

// assessLayers names what the differences between the base and the units' layer tables have cost.
func (p *archivePlanner) assessLayers(plan *survey.Plan) {
	layers := plan.Layers
	if len(layers.NewerPaths) > 0 {
		plan.Notes = append(plan.Notes, fmt.Sprintf("Images %q keep their newest writes.", layers.NewerPaths))
	}
	if layers.HasNewerLayers && p.isRewind {
		plan.Notes = append(plan.Notes, "Snapshots and clones from after the backup are deleted.")
	}
	if len(layers.RecoveredPaths) > 0 {
		plan.Notes = append(plan.Notes, fmt.Sprintf("Later snapshots and clones are recovered as %q, without the extents that were first written after the backup.", layers.RecoveredPaths))
	}
	for _, path := range layers.IncompletePaths {
		plan.Notes = append(plan.Notes, fmt.Sprintf("Later snapshots of %q are lost, because a unit with its extents lacks their layers.", path))
	}
	if layers.UnmappedImageCount > 0 {
		plan.Notes = append(plan.Notes, fmt.Sprintf("%d later images are lost with their snapshots, because the metadata has none of their extents.", layers.UnmappedImageCount))
	}
	for _, path := range layers.DeletedSnapshotPaths {
		plan.Notes = append(plan.Notes, fmt.Sprintf("Snapshot %q is deleted, because a unit lacks its layer.", path))
	}
	for _, path := range layers.DetachedPaths {
		plan.Notes = append(plan.Notes, fmt.Sprintf("%q reads zeros where it inherited from a snapshot that the units no longer have.", path))
	}
	for _, path := range layers.RevertedPaths {
		plan.Notes = append(plan.Notes, fmt.Sprintf("%q may lack its overwrites of the blocks of a snapshot, because it was relocated, flattened or deleted later.", path))
	}
	paths := slices.Concat(layers.NewerPaths, layers.RevertedPaths, layers.DeletedSnapshotPaths, layers.DetachedPaths)
	switch {
	case layers.HasNewerLayers && !p.isRewind:
		plan.Risks = append(plan.Risks, survey.Risk{Kind: survey.RiskOther, Cause: "the units have later changes of snapshots or clones than the metadata", Paths: paths})
	case len(paths) > 0 && !p.isRewind:
		plan.Risks = append(plan.Risks, survey.Risk{Kind: survey.RiskOther, Cause: "an old disk precedes some snapshots, which are deleted on every unit", Paths: paths})
	}
}

// findForeignRanges returns the blocks that only one of the base and the disk has zeroed, and so may have
// given to another file. uncertainty says why there may be more, or is "".
func (p *archivePlanner) findForeignRanges(r unitReading) (ranges []base.DeviceRange, uncertainty string) {
	if r.stamp.CompletedIndex < r.Archive.Zeroing.CompletedIndex {
		ranges, isComplete := p.Base.ListZeroedSince(r.ID, r.stamp.CompletedIndex)
		if !isComplete {
			uncertainty = "its disk is older than the zeroings that the metadata lists"
		}
		return ranges, uncertainty
	}
	index := p.Base.GetArchive().Position.Index
	if r.stamp.StartedIndex <= index {
		return nil, ""
	}
	uncertainty = "it has reused blocks after the newest metadata that can be read"
	if !p.isRewind || r.stamp.StartedIndex > p.found.state.GetArchive().Position.Index {
		return nil, uncertainty
	}
	later, isFound := p.findLaterUnit(r)
	if !isFound {
		return nil, uncertainty
	}
	ranges, isComplete := p.found.state.ListZeroedSince(later.ID, index)
	if r.stamp.StartedIndex > later.Archive.Zeroing.CompletedIndex { // A batch was running.
		ranges = append(ranges, p.found.state.ListDirtyRanges(later.ID, -1, later.Size)...)
	}
	if isComplete && r.stamp.CompletedIndex >= later.Archive.Zeroing.CompletedIndex {
		return ranges, ""
	}
	return ranges, "the archive no longer lists all its zeroings since the backup"
}

// findLaterUnit returns the record of r in the archive that a rewind discards.
func (p *archivePlanner) findLaterUnit(r unitReading) (metadata.Unit, bool) {
	if !p.isRewind {
		return metadata.Unit{}, false
	}
	return findUnit(p.found.state.ListUnits(), survey.Disk{Spec: r.UnitSpec})
}

// addRisk adds risk, unless the unit has neither data nor an archive.
func (p *archivePlanner) addRisk(plan *survey.Plan, r unitReading, risk survey.Risk) {
	if risk.Paths = p.Base.ListUnitPaths(r.ID); len(risk.Paths) > 0 || r.Archive.HasAreas() || r.stamp.StartedIndex > p.Base.GetArchive().Position.Index {
		plan.Risks = append(plan.Risks, risk)
	}
}

func (p *archivePlanner) assessUnit(plan *survey.Plan, r unitReading) {
	for _, risk := range r.ListRisks() {
		p.addRisk(plan, r, risk)
	}
	if r.readFailure != nil {
		p.addRisk(plan, r, survey.Risk{Kind: survey.RiskOther, Cause: fmt.Sprintf("unit %s may have a newer archive or have reused blocks: %v", r.Name, r.readFailure)})
	}
	if r.Witnesses.IsUnread(r.lastIndex, p.Base.GetArchive()) {
		cause := fmt.Sprintf("unit %s has archived commands that an earlier restore did not read, and the cluster has continued without them", r.Name)
		plan.Risks = append(plan.Risks, survey.Risk{Kind: survey.RiskOther, Cause: cause, Paths: p.Base.ListPaths()})
	}
	if r.layerFailure != nil {
		p.addRisk(plan, r, survey.Risk{Kind: survey.RiskOther, Cause: fmt.Sprintf("unit %s may have writes in layers that the metadata lacks: %v", r.Name, r.layerFailure)})
	}
	plan.Risks = append(plan.Risks, p.ListReassignmentRisks(r.Unit, p.Base.ListUnitPaths(r.ID))...)
	if r.isOld || r.Found.MayBeOld { // The archive can lack the last flush counters, and no host is asked about this disk.
		plan.Notes = append(plan.Notes, fmt.Sprintf("Unit %s continues from an old disk. Images %q may lack writes.", r.Name, p.Base.ListUnitPaths(r.ID)))
	}
	plan.Notes = append(plan.Notes, r.DescribeReplicaChoice()...)
}

// assessUnknownUnits covers the units that only the configuration or a URL names. One that was added
// while every member was silent has the only current archive, so it must be readable.
func (p *archivePlanner) assessUnknownUnits(plan *survey.Plan) {
	for _, unit := range p.Units {
		_, err := p.Base.LookupUnit(unit.Name)
		switch {
		case unit.ID != 0 || err == nil:
		case unit.Failure == nil || p.isRewind || slices.Contains(p.Base.GetArchive().RemovedUnitNames, unit.Name):
			plan.Notes = append(plan.Notes, fmt.Sprintf("Unit %s is not in the cluster, and is left out unchanged.", unit.Name))
		default:
			cause := fmt.Sprintf("unit %s may have been added later, and have the newest archive, but cannot be used: %v", unit.Name, unit.Failure)
			plan.Risks = append(plan.Risks, survey.Risk{Kind: survey.RiskLostUnit, Name: unit.Name, Cause: cause})
		}
	}
}
