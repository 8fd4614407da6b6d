package restore

import (
	"bytes"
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
)

// A label follows the allocatable space that its unit had when it was added. A disk that has grown
// since does not show that size, so it comes from other metadata, or else from a scan of the disk.

// labelLocator returns the blocks in which a disk can have its label. It may complete the disk's Spec.
type labelLocator func(context.Context, *survey.Disk) ([]base.DeviceRange, error)

func listLabelGroups(_ context.Context, disk *survey.Disk) ([]base.DeviceRange, error) {
	if disk.Spec.Size == 0 {
		return nil, nil
	}
	groups := archive.GetLabelGroups(disk.Spec.Size)
	return groups[:], nil
}

// readLabels continues past what is unreadable. The plan reads each unit that it keeps again, and names that.
func (r *searchResult) readLabels(ctx context.Context, access survey.Config, disks []survey.Disk, locateLabel labelLocator) error {
	labels, copies, failures := make([]archive.Label, len(disks)), make([]archiveCopy, len(disks)), make([]error, len(disks))
	var group sync.WaitGroup
	for index, disk := range disks {
		group.Go(func() {
			groups, err := locateLabel(ctx, &disk)
			volume, volumeErr := openVolume(ctx, access, disk)
			if copies[index].Disk, failures[index] = disk, cmp.Or(err, volumeErr); failures[index] != nil {
				return
			}
			for _, blocks := range groups {
				label, err := volume.ReadLabel(blocks)
				if failures[index] = errors.Join(failures[index], err); label.Sequence > labels[index].Sequence {
					labels[index] = label
				}
			}
			log := labels[index].Log
			_ = volume.FindEnd(&log) // It advances as far as it can read.
			copies[index] = archiveCopy{Disk: disk, volume: volume, log: log, lastIndex: volume.FindLastIndex(log)}
		})
	}
	group.Wait()
	for index, label := range labels {
		disk, failure := copies[index].Disk, failures[index]
		if label.Sequence > 0 || errors.Is(failure, archive.ErrUndecryptable) {
			r.labeledDisks = append(r.labeledDisks, disk)
		} else {
			r.unlabeledDisks = append(r.unlabeledDisks, disk)
		}
		if label.Sequence == 0 && failure != nil {
			r.labelFailure = errors.Join(r.labelFailure, fmt.Errorf("%s: %w", disk.Name, failure))
		}
		if label.Log.ID != 0 {
			r.copies = append(r.copies, &copies[index])
		}
	}
	slices.SortStableFunc(r.copies, func(a, b *archiveCopy) int {
		return cmp.Or(cmp.Compare(b.log.End.Position.Index, a.log.End.Position.Index), cmp.Compare(a.Name, b.Name))
	})
	return ctx.Err()
}

// findUnit returns the one of known that disk holds.
func findUnit(known []metadata.Unit, disk survey.Disk) (metadata.Unit, bool) {
	index := slices.IndexFunc(known, func(unit metadata.Unit) bool {
		return bytes.Equal(unit.Designator, disk.Spec.Designator) && unit.Incarnation == disk.Spec.Incarnation
	})
	if index < 0 {
		return metadata.Unit{}, false
	}
	return known[index], true
}

// takeGrownDisks removes from r.unlabeledDisks those whose unit in known has another size, and returns them with that size.
func (r *searchResult) takeGrownDisks(known []metadata.Unit) (grown []survey.Disk) {
	r.unlabeledDisks = slices.DeleteFunc(r.unlabeledDisks, func(disk survey.Disk) bool {
		unit, isKnown := findUnit(known, disk)
		hasGrown := isKnown && unit.Size != disk.Spec.Size
		if disk.Spec.Size = unit.Size; hasGrown {
			grown = append(grown, disk)
		}
		return hasGrown
	})
	return grown
}

// scanGrownDisks reads the disks that no metadata has named, since one may have been added later and have the newest archive.
// It is the last resort, since it may read all that a disk has grown by.
func (r *searchResult) scanGrownDisks(ctx context.Context, access survey.Config, known []metadata.Unit) error {
	disks := slices.DeleteFunc(r.unlabeledDisks, func(disk survey.Disk) bool {
		_, isKnown := findUnit(known, disk)
		return isKnown
	})
	r.unlabeledDisks = nil
	return r.readLabels(ctx, access, disks, access.ScanForLabel)
}
