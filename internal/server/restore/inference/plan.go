// Package inference restores a backup of a cluster that had no metadata archive. It infers from the units' reuse logs
// what happened to the backup's blocks afterwards. Only backups from before the archive need it.
package inference

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/restore/survey"
	"github.com/fencefs/fencefs/internal/server/reuselog"
)

// Planner plans the restore of the backup of one survey.
type Planner struct {
	*survey.Survey
	units []*surveyedUnit
}

// surveyedUnit is a unit with what its reuse log says.
type surveyedUnit struct {
	*survey.Unit
	// surveyedLog, lastChecksum and logFailure are the outcome of the latest read of the reuse log.
	surveyedLog
	lastChecksum uint32
	logFailure   error
	// hasLaterData caches planner.mayHoldLaterData, which reads gigabytes.
	hasLaterData *bool
}

// NewPlanner returns the planner for the backup that is the base of s.
func NewPlanner(s *survey.Survey) *Planner {
	p := &Planner{Survey: s}
	for _, unit := range s.Units {
		p.units = append(p.units, &surveyedUnit{Unit: unit})
	}
	return p
}

// planner makes one survey.Plan.
type planner struct {
	*Planner
	survey.Plan
	present map[base.UnitID]*surveyedUnit
	absent  map[base.UnitID]error
	// isRecorded has the number of each relocation that a readable reuse log names.
	isRecorded map[uint64]bool
}

// MakePlan reads the reuse logs, and applies them to a copy of the backup.
func (s *Planner) MakePlan(ctx context.Context) (survey.Plan, error) {
	p := planner{Planner: s, present: map[base.UnitID]*surveyedUnit{}, absent: map[base.UnitID]error{}}
	p.isRecorded = map[uint64]bool{}
	var err error
	if p.Plan, err = s.BeginPlan(); err != nil {
		return survey.Plan{}, err
	}
	for _, unit := range s.units {
		err = errors.Join(err, p.addUnit(ctx, unit))
	}
	err = cmp.Or(ctx.Err(), err)
	if err != nil {
		return survey.Plan{}, err
	}
	p.State.SetHistory(s.History)
	p.RestoreReport, err = p.State.PrepareRestore(p.buildInput(ctx))
	if err != nil {
		return survey.Plan{}, err
	}
	p.State.AgeRestoredBackups(reuselog.GetMinBackupAge)
	p.addOmittedMoves()
	p.assessRisks()
	if p.Base.GetClusterVersion() == base.ClusterVersion1 {
		err = p.assessUnrecordedMoves(ctx)
	}
	return p.Plan, err
}

// addUnit reads the reuse log of unit. One that the backup lacks is added if a file of the backup has moved to it.
func (p *planner) addUnit(ctx context.Context, unit *surveyedUnit) error {
	if unit.Failure == nil && !unit.IsLeftOut {
		unit.surveyedLog, unit.logFailure = p.readLog(ctx, unit)
		if unit.ThirdParty && unit.logFailure == nil {
			unit.lastChecksum, unit.logFailure = unit.identifyCopy(ctx, p.Base.GetHistory())
		}
	}
	id, records, failure := unit.ID, unit.records, cmp.Or(unit.Failure, unit.logFailure)
	for _, record := range records {
		for _, move := range record.Moves {
			if !move.IsForeignCommit() {
				p.isRecorded[move.Relocation.Number] = true
			}
		}
	}
	switch {
	case id != 0 && failure != nil:
		p.absent[id] = failure
	case id != 0:
		p.present[id] = unit
	case p.isLaterTarget(unit.Unit.Unit, records):
		return p.addLaterUnit(unit)
	default:
		if _, err := p.Base.LookupUnit(unit.Name); err != nil {
			p.Notes = append(p.Notes, fmt.Sprintf("Unit %s is not in the backup, and is left out unchanged: %v.", unit.Name, cmp.Or(failure, errors.New("no image has moved to it"))))
		}
	}
	return nil
}

// addLaterUnit adds a unit that the backup lacks. One of the backup that has its name was removed before.
func (p *planner) addLaterUnit(unit *surveyedUnit) error {
	if earlier, err := p.Base.LookupUnit(unit.Name); err == nil {
		delete(p.present, earlier.ID)
		p.absent[earlier.ID] = errors.New("a later unit has replaced it")
	}
	added, err := p.State.AddLaterUnit(metadata.AddUnit{UnitSpec: unit.UnitSpec, Replicas: unit.Replicas})
	p.present[added.ID] = unit
	p.Notes = append(p.Notes, fmt.Sprintf("Unit %s was added after the backup, and is kept.", unit.Name))
	return err
}

// isLaterTarget excludes a unit that was removed before the backup, whose records are older than that.
func (p *planner) isLaterTarget(unit metadata.Unit, records []reuselog.Record) bool {
	const candidateID = 1
	ids := map[reuselog.UnitTag]base.UnitID{reuselog.GetUnitTag(unit): candidateID}
	return slices.ContainsFunc(records, func(record reuselog.Record) bool {
		return slices.ContainsFunc(record.ResolveUnits(ids).Moves, func(move metadata.RecordedMove) bool {
			_, err := p.Base.GetFile(move.File)
			return err == nil && move.Target.Unit == candidateID && p.Base.PrecedesEndOf(move)
		})
	})
}

func (p *planner) mapUnitTags() map[reuselog.UnitTag]base.UnitID {
	ids := map[reuselog.UnitTag]base.UnitID{}
	for _, unit := range slices.Concat(p.Base.ListUnits(), p.State.ListUnits()) {
		ids[reuselog.GetUnitTag(unit)] = unit.ID
	}
	return ids
}

func (u *surveyedUnit) isRemoved() bool {
	return len(u.records) > 0 && u.records[len(u.records)-1].Extension.IsUnitRemoval
}

func (p *planner) buildInput(ctx context.Context) metadata.RestoreInput {
	ids := p.mapUnitTags()
	input := metadata.RestoreInput{Term: p.Term, HighestKey: p.HighestKey, Units: map[base.UnitID]metadata.RestoredUnit{}}
	for id, unit := range p.present {
		restored := metadata.RestoredUnit{Replicas: unit.Replicas, Mirror: unit.Mirror, IsRemoved: unit.isRemoved(), IsOld: unit.Found.IsOld, LastChecksum: unit.lastChecksum}
		restored.LogEnd, restored.Witnesses = unit.end, p.FindWitnesses(unit.Unit, restored.IsOld)
		for _, record := range unit.records {
			resolved := record.ResolveUnits(ids)
			resolved.IsUndated = record.Sequence < unit.countedEnd && !record.IsOpen()
			restored.Records = append(restored.Records, resolved)
		}
		input.Units[id] = restored
	}
	for _, unit := range p.units {
		for _, record := range unit.records {
			if name := string(record.RemovedHostName); name != "" {
				input.HostRemovals = append(input.HostRemovals, metadata.HostRemoval{Name: name, SecretGeneration: record.Extension.SecretGeneration})
			}
		}
	}
	input.ComputeChecksum = func(extent base.Extent) (checksum uint32, err error) {
		err = p.scanExtent(ctx, extent, func(data []byte) { checksum = reuselog.UpdateCopyChecksum(checksum, data) })
		return checksum, err
	}
	input.ComputeDigest = func(extent base.Extent) ([sha256.Size]byte, error) {
		hash := sha256.New()
		err := p.scanExtent(ctx, extent, func(data []byte) { hash.Write(data) })
		return [sha256.Size]byte(hash.Sum(nil)), err
	}
	return input
}

func (p *planner) scanExtent(ctx context.Context, extent base.Extent, visit func(data []byte)) error {
	unit := p.present[extent.Unit]
	for remaining := extent.StorageRange(); !remaining.IsEmpty(); remaining.Start += reuselog.MaxReadSize {
		data, err := unit.ReadBlocks(ctx, remaining.Intersect(base.NewRange(remaining.Start, reuselog.MaxReadSize)))
		if err != nil {
			return fmt.Errorf("compare the copies of a relocation on unit %s: %w", unit.Name, err)
		}
		visit(data)
	}
	return nil
}

// addOmittedMoves reports the files that may have left a full unit for one that cannot be read.
// Only that target recorded which files they are, so these are all that may have been on the source.
func (p *planner) addOmittedMoves() {
	ids := p.mapUnitTags()
	for source, unit := range p.present {
		for _, omission := range unit.Found.Omissions {
			move := metadata.RecordedMove{RelocationID: metadata.RelocationID{Number: omission.RelocationNumber}}
			if p.isRecorded[move.Number] || !p.Base.PrecedesEndOf(move) {
				continue
			}
			target := ids[reuselog.UnitTag(omission.TargetTag)]
			paths := slices.Concat(p.MissingPaths[target], p.Base.ListUnitPaths(source), p.FollowedPaths, p.ClearedPaths)
			slices.Sort(paths)
			p.MissingPaths[target] = slices.Compact(paths)
		}
	}
}

func (p *planner) assessRisks() {
	for _, id := range slices.Sorted(maps.Keys(p.absent)) {
		unit, _ := p.Base.GetUnit(id)
		if paths := p.MissingPaths[id]; len(paths) > 0 || len(p.present) == 0 {
			p.Risks = append(p.Risks, survey.Risk{Kind: survey.RiskLostUnit, Name: unit.Name, Cause: fmt.Sprintf("unit %s cannot be used: %v", unit.Name, p.absent[id]), Paths: paths})
		}
		p.Notes = append(p.Notes, fmt.Sprintf("Unit %s is removed, and its data is left unchanged: %v.", unit.Name, p.absent[id]))
	}
	for _, id := range slices.Sorted(maps.Keys(p.present)) {
		unit := p.present[id]
		if unit.isRemoved() {
			p.Notes = append(p.Notes, fmt.Sprintf("Unit %s was removed after the backup, and is left out unchanged.", unit.Name))
		} else {
			p.KeptUnits[unit.Unit] = p.newRestorePoint(unit)
			p.Risks = append(p.Risks, p.ListReassignmentRisks(unit.Unit, p.State.ListUnitPaths(id))...)
		}
		if paths := p.MissingPaths[id]; len(paths) > 0 {
			p.Risks = append(p.Risks, survey.Risk{Kind: survey.RiskOther, Cause: fmt.Sprintf("replica %s lacks data that was moved to it", unit.GetPrimary().Name), Paths: paths})
		}
		if p.mayHaveReplacedTail(unit) {
			cause := fmt.Sprintf("the cluster has continued after a backup without a leader, and may have given the last blocks that the backup allocates on unit %s to another image", unit.Name)
			p.Risks = append(p.Risks, survey.Risk{Kind: survey.RiskOther, Cause: cause, Paths: p.State.ListUnitPaths(id)})
		}
		risks := unit.ListRisks()
		if cause := unit.explainLogGap(); cause != "" {
			risks = append(risks, survey.Risk{Kind: survey.RiskOther, Cause: fmt.Sprintf("blocks of unit %s may hold another image's data: %s", unit.Name, cause)})
		}
		for _, risk := range risks {
			risk.Paths = p.State.ListUnitPaths(id)
			if len(risk.Paths) > 0 {
				p.Risks = append(p.Risks, risk)
			}
		}
		if unit.Found.IsOld || unit.Found.MayBeOld {
			const format = "Unit %s continues from an old disk. Images %q may lack writes, and their newer extents may hold another image's data."
			p.Notes = append(p.Notes, fmt.Sprintf(format, unit.Name, p.State.ListUnitPaths(id)))
		}
		p.Notes = append(p.Notes, unit.DescribeReplicaChoice()...)
	}
	if paths := p.MissingPaths[0]; len(paths) > 0 {
		const cause = "data was moved to a unit that is not in the backup; start that unit, and restore with a server configuration that lists it, or with its --unit-url"
		p.Risks = append(p.Risks, survey.Risk{Kind: survey.RiskOther, Cause: cause, Paths: paths})
	}
	if len(p.UncertainPaths) > 0 {
		p.Risks = append(p.Risks, survey.Risk{Kind: survey.RiskOther, Cause: "no record says which of the two copies of an interrupted relocation is the newer", Paths: p.UncertainPaths})
	}
	if len(p.UndatedPaths) > 0 {
		const cause = "a cluster of version 2 did not record whether blocks were freed before this state or after it, so they would read as zeros"
		p.Risks = append(p.Risks, survey.Risk{Kind: survey.RiskOther, Cause: cause, Paths: p.UndatedPaths})
	}
}

// mayHaveReplacedTail reports whether the backup allocates on unit in entries that a later leader may have replaced.
// A restore adds RestoreTermGap to the highest term, so the remainder still shows a leader before it.
func (p *planner) mayHaveReplacedTail(unit *surveyedUnit) bool {
	return unit.HasUnconfirmedAllocations && unit.Found.Term > p.Base.Term() && (unit.Found.Term-p.Base.Term())%metadata.RestoreTermGap != 0
}
