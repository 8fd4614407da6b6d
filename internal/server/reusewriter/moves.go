package reusewriter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/reuselog"
	"github.com/fencefs/fencefs/internal/unit/control"
	"github.com/fencefs/fencefs/internal/wait"
)

// lastRelocationNumber numbers the relocations at cluster version 1. It is shared by all terms,
// because a term belongs to one process.
var lastRelocationNumber atomic.Uint64

// IdentifyRelocation returns the id for the records of a relocation that has just begun.
func (c *Cluster) IdentifyRelocation(relocation metadata.Relocation) metadata.RelocationID {
	return metadata.RelocationID{Term: c.leader.Term(), Number: cmp.Or(relocation.Number, lastRelocationNumber.Add(1))}
}

// RecordMoves adds the moves of a relocation, whose copies are durable and have the
// given checksums, to the reuse logs of their units. It precedes the commit.
func (c *Cluster) RecordMoves(ctx context.Context, id metadata.RelocationID, relocation metadata.Relocation, checksums []uint32) error {
	locate := func(extent base.Extent) reuselog.Location {
		unit, _, _ := c.getUnit(extent.Unit)
		return reuselog.Location{Tag: reuselog.GetUnitTag(unit), Storage: extent.Storage}
	}
	byTarget, bySource := map[base.UnitID][]reuselog.Move{}, map[base.UnitID][]reuselog.Move{}
	for index, move := range relocation.Moves {
		stored := reuselog.Move{
			File: relocation.File, Relocation: id, Checksum: checksums[index],
			Start: move.Source.Range.Start, Length: move.Source.Range.Length(), Source: locate(move.Source), Target: locate(move.Target),
		}
		byTarget[move.Target.Unit] = append(byTarget[move.Target.Unit], stored)
		bySource[move.Source.Unit] = append(bySource[move.Source.Unit], stored)
	}
	// A move that only its source has recorded would tell a restore that the target has lost data.
	err := c.appendToUnits(ctx, byTarget)
	if err != nil {
		return err
	}
	for source, moves := range bySource {
		err = c.appendToUnits(ctx, map[base.UnitID][]reuselog.Move{source: moves})
		// A full disk must not prevent the move that relieves it.
		if errors.Is(err, metadata.ErrNoSpace) {
			err = c.recordOmissions(ctx, source, relocation.Number, moves)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// recordOmissions stores the targets of moves outside the reuse log of source. A restore that lacks one then knows that it does.
func (c *Cluster) recordOmissions(ctx context.Context, source base.UnitID, relocationNumber uint64, moves []reuselog.Move) error {
	if relocationNumber == 0 { // At cluster version 1, a unit may not know the call.
		return nil
	}
	unit, _, _ := c.getUnit(source)
	if unit.ThirdParty {
		return fmt.Errorf("%w: the target of unit %q has no space for the record of a relocation; give it more", metadata.ErrNoSpace, unit.Name)
	}
	w, found := c.units.FindWriter(source)
	if !found {
		return fmt.Errorf("%w: %s", metadata.ErrUnitUnavailable, unit.Name)
	}
	omissions := map[control.Omission]bool{}
	for _, move := range moves {
		omissions[control.Omission{TargetTag: uint64(move.Target.Tag), RelocationNumber: relocationNumber}] = true
	}
	for omission := range omissions {
		err := w.link.RecordOmission(ctx, unit, omission)
		if err != nil {
			return fmt.Errorf("%w: %s: %w", metadata.ErrUnitUnavailable, unit.Name, err)
		}
	}
	return nil
}

// RecordCommit tells the targets of a relocation that it is committed. A restore then needs nothing from its sources.
func (c *Cluster) RecordCommit(ctx context.Context, id metadata.RelocationID, relocation metadata.Relocation) error {
	commits := map[base.UnitID][]reuselog.Move{}
	for _, move := range relocation.Moves {
		commits[move.Target.Unit] = []reuselog.Move{{Relocation: id}}
	}
	return c.appendToUnits(ctx, commits)
}

// recordLateCommits records the commits for which RecordCommit has failed, or an earlier leader has not called it.
func (w *Writer) recordLateCommits(ctx context.Context) {
	var previous []metadata.RelocationID
	for wait.Sleep(ctx, pollInterval) {
		unit, _, _ := w.getUnit(w.id)
		isNew := func(id metadata.RelocationID) bool { return !slices.Contains(previous, id) } // It is left to RecordCommit.
		w.recordCommits(ctx, slices.DeleteFunc(slices.Clone(unit.UnrecordedCommits), isNew))
		previous = unit.UnrecordedCommits
	}
}

func (w *Writer) recordCommits(ctx context.Context, ids []metadata.RelocationID) {
	var commits []reuselog.Move
	for _, id := range ids {
		commits = append(commits, reuselog.Move{Relocation: id})
	}
	if len(commits) > 0 && w.link.HasDataSession() {
		w.link.LogFailure(ctx, "cannot record the commit of a relocation", w.appendToUnits(ctx, map[base.UnitID][]reuselog.Move{w.id: commits}))
	}
}

// copyUnrecordedCommits precedes a zeroing batch, which may name the source of a relocation. It records on this unit the commits
// that their targets have not recorded within pollInterval. After a failure, a restore reports their outcome as unknown.
func (w *Writer) copyUnrecordedCommits(ctx context.Context) {
	earlier := w.listForeignCommits()
	maps.DeleteFunc(w.isCommitCopied, func(commit reuselog.Move, _ bool) bool { return !slices.Contains(earlier, commit) })
	listMissing := func() []reuselog.Move {
		return slices.DeleteFunc(w.listForeignCommits(), func(commit reuselog.Move) bool { return w.isCommitCopied[commit] || !slices.Contains(earlier, commit) })
	}
	waitContext, cancel := context.WithTimeout(ctx, pollInterval)
	defer cancel()
	_ = w.leader.WaitUntil(waitContext, pollInterval, func() bool { // It waits once for each commit.
		return !slices.ContainsFunc(listMissing(), func(commit reuselog.Move) bool { _, wasAwaited := w.isCommitCopied[commit]; return !wasAwaited })
	})
	commits := listMissing()
	err := w.appendToUnits(ctx, map[base.UnitID][]reuselog.Move{w.id: commits})
	for _, commit := range commits {
		w.isCommitCopied[commit] = err == nil
	}
	w.link.LogFailure(ctx, "cannot record the commit of a relocation to another unit", err)
}

// listForeignCommits returns the unrecorded commits of the other units.
func (w *Writer) listForeignCommits() (commits []reuselog.Move) {
	for _, unit := range w.listUnits() {
		for _, id := range unit.UnrecordedCommits {
			if unit.ID != w.id {
				commits = append(commits, reuselog.Move{Relocation: id, Target: reuselog.Location{Tag: reuselog.GetUnitTag(unit)}})
			}
		}
	}
	return commits
}

func (c *Cluster) appendToUnits(ctx context.Context, movesByUnit map[base.UnitID][]reuselog.Move) error {
	for _, id := range slices.Sorted(maps.Keys(movesByUnit)) {
		w, found := c.units.FindWriter(id)
		if !found {
			return fmt.Errorf("%w: unit %d", metadata.ErrUnitUnavailable, id)
		}
		for moves := range slices.Chunk(movesByUnit[id], reuselog.MaxMovesPerRecord) {
			err := w.appendRecord(ctx, reuselog.Record{Moves: moves})
			if err != nil {
				return err
			}
		}
	}
	return nil
}
