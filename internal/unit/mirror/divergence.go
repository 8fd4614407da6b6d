package mirror

import (
	"errors"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
)

// A primary of release 0.3.0~pre2 or 0.3.0~pre3 loses a block's checksum with one table sector. It then
// accepts the secondary's copy unless the reply to recordFetch has one of these values, and otherwise invalidates it.
const (
	// unreplicatedCopy may have a write that the primary never received, or be on an old disk.
	unreplicatedCopy = 1
	// unflushedCopy may have a write that the primary has lost in a crash.
	unflushedCopy = 2
)

var errUnprovenInvalidation = errors.New("the primary has lost the checksum of a block that is intact here; upgrade the primary, which can then verify this copy")

// Divergence is what such a primary stored at an orderly stop.
type Divergence struct {
	// ChangedRanges, from encodeRanges, cover the changes that its peer may lack.
	ChangedRanges []byte `json:"changed_ranges"`
}

// PreviousRole is what the unit's state says about the last role in which the replica had current data.
type PreviousRole struct {
	WasSecondary bool
	Divergence   *Divergence // Optional.
}

// describeCopy returns the value of the reply to a recordFetch. Later primaries ignore it.
func (a *applier) describeCopy(block base.DeviceRange) uint64 {
	switch previous := a.role.previous; {
	case a.volume.options.Owner.IsDataOld():
		return unreplicatedCopy
	case previous.WasSecondary:
		return unflushedCopy
	case previous.Divergence == nil || slices.ContainsFunc(decodeRanges(previous.Divergence.ChangedRanges, a.volume.getBounds()), block.Overlaps):
		return unreplicatedCopy
	default:
		return 0
	}
}

// checkUnprovenInvalidation refuses to let such a primary invalidate intact data.
func (a *applier) checkUnprovenInvalidation(block base.DeviceRange) error {
	v := a.volume
	run, err := v.store.AllocationStatus(block)
	if err == nil && run.IsAllocated && !v.options.Owner.IsDataOld() && v.store.Read(make([]byte, base.BlockSize), block.Start) == nil {
		return errUnprovenInvalidation
	}
	return err
}
