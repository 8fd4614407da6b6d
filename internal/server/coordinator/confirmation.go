package coordinator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/metastore"
	"github.com/fencefs/fencefs/internal/server/units"
)

// ConfirmFiles precedes a reply that describes the extents or the holder of files, as View has
// shown them since start. Without files it is ConfirmRead. See units.Manager.ConfirmUnits and units.ArchiveRequest.
func (c *Coordinator) ConfirmFiles(ctx context.Context, start metastore.ReadMark, files ...base.FileID) error {
	request, err := c.confirmFileUnits(ctx, start, files)
	if err != nil {
		return err
	}
	return request.Wait(ctx)
}

// ConfirmUnlessRejected is ConfirmFiles that fails with units.ErrArchiveRejects if the archive has rejected a write after rejectionTime.
// All else is confirmed then, so a reply may still show data, but none may let its client take a change for saved.
func (c *Coordinator) ConfirmUnlessRejected(ctx context.Context, start metastore.ReadMark, rejectionTime time.Time, files ...base.FileID) error {
	request, err := c.confirmFileUnits(ctx, start, files)
	if err != nil {
		return err
	}
	return request.WaitUnlessRejected(ctx, rejectionTime)
}

func (c *Coordinator) confirmFileUnits(ctx context.Context, start metastore.ReadMark, files []base.FileID) (units.ArchiveRequest, error) {
	if len(files) == 0 {
		return units.ArchiveRequest{}, c.ConfirmRead(start)
	}
	request := c.Units.RequestFileArchive(files)
	return request, c.Units.ConfirmUnits(ctx, start, c.listUnitsOfFiles(files...))
}

// ConfirmWithinMaxWait is ConfirmFiles that fails with ErrDelay after Config.MaxWait, for a reply that has no extents.
// Unless it concerns names, it needs no archive that rejects writes, since a restore revokes every holder.
func (c *Coordinator) ConfirmWithinMaxWait(start metastore.ReadMark, files ...base.FileID) error {
	ctx, cancel := context.WithTimeoutCause(c.Context(), c.config.MaxWait, ErrDelay)
	defer cancel()
	if slices.Contains(files, metadata.RootID) {
		return c.ConfirmFiles(ctx, start, files...)
	}
	if err := c.ConfirmUnlessRejected(ctx, start, time.Time{}, files...); !errors.Is(err, units.ErrArchiveRejects) {
		return err
	}
	return nil
}

// ErrUnconfirmed means that a change has taken effect, but that a failure could still undo it.
var ErrUnconfirmed = errors.New("the change is logged")

var errNoWitness = fmt.Errorf("%w but not confirmed, because a server and the units are down; "+
	"start one of them, or run `fencefs server remove` for a lost server", ErrUnconfirmed)

// ConfirmChange precedes the reply to an operator's change that needs no unit except units, which are available.
func (c *Coordinator) ConfirmChange(ctx context.Context, start metastore.ReadMark, units []base.UnitID) error {
	ctx, cancel := context.WithTimeoutCause(ctx, c.config.MaxWait, errNoWitness)
	defer cancel()
	return c.Units.ConfirmUnits(ctx, start, units)
}

var errNoArchive = fmt.Errorf("%w, but no unit has archived it, so a restore would undo it; "+
	"it is archived once a unit is in service", ErrUnconfirmed)

// ArchiveChange follows ConfirmChange. A change that can be the remedy for the lack of an archive does not depend on one.
func (c *Coordinator) ArchiveChange(ctx context.Context, isRemedy bool) error {
	request := c.Units.RequestWholeArchive()
	if isRemedy {
		request.WaitBriefly(ctx)
		return nil
	}
	return c.waitForArchive(ctx, request)
}

// ArchiveNames precedes a reply that shows the absence of a name to an operator's change.
func (c *Coordinator) ArchiveNames(ctx context.Context) error {
	return c.waitForArchive(ctx, c.Units.RequestFileArchive([]base.FileID{metadata.RootID}))
}

// waitForArchive outlasts the recovery of a pair whose secondary stops answering, which takes just over Config.MaxWait.
func (c *Coordinator) waitForArchive(ctx context.Context, request units.ArchiveRequest) error {
	ctx, cancel := context.WithTimeoutCause(ctx, 2*c.config.MaxWait, errNoArchive)
	defer cancel()
	return request.Wait(ctx)
}

// listUnitsOfFiles returns the home and extent units of those files that exist.
func (c *Coordinator) listUnitsOfFiles(files ...base.FileID) []base.UnitID {
	return c.listUnitsWith((*metadata.State).ListFileUnits, files)
}

func (c *Coordinator) listUnitsWith(listUnits func(*metadata.State, metadata.File) []base.UnitID, files []base.FileID) (ids []base.UnitID) {
	c.View(func(state *metadata.State) {
		for _, id := range files {
			if file, err := state.GetFile(id); err == nil {
				ids = append(ids, listUnits(state, file)...)
			}
		}
	})
	slices.Sort(ids)
	return slices.Compact(ids)
}

// confirmSources follows a relocation. Later replies no longer concern a unit that the file has left, which a reverted
// server would still grant. If that unit is silent, only the destinations' marks expose such a server.
func (c *Coordinator) confirmSources(start metastore.ReadMark, units []base.UnitID) {
	ctx, cancel := context.WithTimeoutCause(c.Context(), copyTimeout, errCopyTimeout)
	defer cancel()
	c.logFailure("cannot confirm a relocation", c.Units.ConfirmUnits(ctx, start, units))
}
