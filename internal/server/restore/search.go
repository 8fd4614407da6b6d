package restore

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/archive"
	"github.com/fencefs/fencefs/internal/server/restore/survey"
)

// archiveCopy is the archive on one disk.
type archiveCopy struct {
	survey.Disk
	volume archive.Volume
	log    archive.Log
	// lastIndex is the highest that the log is known to have had.
	lastIndex uint64
	// isTried is set once it has been replayed. failure then says why it is damaged, and isForeign that it is another cluster's.
	isTried, isForeign bool
	failure            error
}

// searchResult is what the archives of all disks that answer have.
type searchResult struct {
	// state is the newest that an intact archive has, or nil. source is that archive.
	state  *metadata.State
	source *archiveCopy
	copies []*archiveCopy
	// labeledDisks have a label, so their reuse logs are closed. unlabeledDisks have none at the offsets that were read.
	labeledDisks, unlabeledDisks []survey.Disk
	// labelFailure says why some labels could not be read.
	labelFailure error
}

// findNewestArchive reads the archive of every disk that the backup, the configuration, a URL or another archive names.
// Each has only confirmed commands, so it is a prefix of the lost log whatever its disk's age (safety rule 16). backup may be nil.
func findNewestArchive(ctx context.Context, search *survey.DiskSearch, backup *metadata.State) (*searchResult, error) {
	defer search.Close(ctx)
	result := &searchResult{}
	for named := backup; ; named = result.state {
		var known []metadata.Unit
		if named != nil {
			known = named.ListUnits()
		}
		known = append(known, metadata.Unit{Replicas: search.ListSlots(named)})
		disks, err := search.OpenDisks(ctx, known)
		if err == nil {
			err = result.readLabels(ctx, search.Config, disks, listLabelGroups)
		}
		if err == nil {
			err = result.readLabels(ctx, search.Config, result.takeGrownDisks(known), listLabelGroups)
		}
		if err != nil {
			return nil, err
		}
		previous := result.state
		err = result.replayNewest(backup)
		if err == nil && result.state == previous && (previous != nil || backup == nil || backup.IsArchiveActive()) {
			if err = result.scanGrownDisks(ctx, search.Config, known); err == nil {
				err = result.replayNewest(backup)
			}
		}
		if err = cmp.Or(err, ctx.Err()); err != nil || result.state == previous {
			return result, cmp.Or(err, result.checkHistories(backup))
		}
	}
}

func openVolume(ctx context.Context, access survey.Config, disk survey.Disk) (archive.Volume, error) {
	return access.OpenVolume(disk.Spec, archive.Device{ReadBlocks: func(blocks base.DeviceRange) ([]byte, error) { return disk.ReadBlocks(ctx, blocks) }})
}

var errForked = errors.New("the archives differ")

// replayNewest replaces r.state by that of a longer archive that is intact, if there is one.
func (r *searchResult) replayNewest(backup *metadata.State) error {
	for _, candidate := range r.copies {
		if r.source != nil && candidate.log.End.Position.Index <= r.source.log.End.Position.Index {
			return nil
		}
		if candidate.isTried {
			continue
		}
		state, err := r.replayCopy(candidate)
		if errors.Is(err, errForked) || errors.Is(err, metadata.ErrUnknownFormat) {
			return err
		}
		candidate.isTried, candidate.failure = true, err
		candidate.isForeign = err == nil && backup != nil && !survey.AreRelated(state.GetHistory(), backup.GetHistory())
		if err == nil && !candidate.isForeign {
			r.state, r.source = state, candidate
		}
	}
	return nil
}

// replayCopy also compares the ends of the shorter archives with the positions that it passes.
func (r *searchResult) replayCopy(source *archiveCopy) (*metadata.State, error) {
	state, err := metadata.ReadSnapshot(bufio.NewReader(source.volume.OpenSnapshot(source.log)))
	if err != nil {
		return nil, err
	}
	compareEnds := func() error {
		for _, other := range r.copies {
			if end, position := other.log.End.Position, state.GetArchive().Position; other.log.History == source.log.History && end.Index == position.Index && end != position {
				return fmt.Errorf("%w: %s has %v, and %s has %v; stop the one to give up", errForked, source.Name, position, other.Name, end)
			}
		}
		return nil
	}
	if err = compareEnds(); err != nil {
		return nil, err
	}
	err = source.volume.ReplayCommands(source.log, func(command []byte) error {
		if _, err := state.Apply(command); err != nil {
			return fmt.Errorf("replay the command after %v: %w", state.GetArchive().Position, err)
		}
		return compareEnds()
	})
	return state, err
}

// checkHistories refuses to choose between the archives of two clusters, unless a backup names one.
func (r *searchResult) checkHistories(backup *metadata.State) error {
	if backup != nil || r.state == nil {
		return nil
	}
	for _, other := range r.copies {
		if history := r.state.GetHistory(); !history.Includes(other.log.History) && !history.Succeeds(other.log.History) && other.failure == nil {
			return fmt.Errorf("%w: %s has history %v, and %s has %v; stop the one that is not this cluster's, or give a backup", errForked, r.source.Name, history.ID, other.Name, other.log.History)
		}
	}
	return nil
}

// findLongestCopy returns the archive that is known to have had the most commands, intact or not, or nil.
func (r *searchResult) findLongestCopy() (longest *archiveCopy) {
	for _, candidate := range r.copies {
		if !candidate.isForeign && (longest == nil || candidate.lastIndex > longest.lastIndex) {
			longest = candidate
		}
	}
	return longest
}
