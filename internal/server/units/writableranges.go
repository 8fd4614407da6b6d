package units

import (
	"context"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/unit/control"
)

// maxRangesPerRequest keeps a request well below control.MaxMessageSize.
const maxRangesPerRequest = 1 << 19

// sendReconciliation sends request, and the writable ranges beyond the first maxCount in
// further messages. Until those arrive, the unit refuses only the writes that need them.
func sendReconciliation(ctx context.Context, client control.Client, request control.ReconcileRequest, maxCount int) (control.Status, error) {
	batches := splitWritableRanges(request.Admissions.WritableRanges, maxCount)
	request.Admissions.WritableRanges = batches[0]
	status, err := client.Reconcile(ctx, request)
	for _, batch := range batches[1:] {
		if err == nil {
			err = client.Admit(ctx, control.Admissions{WritableRanges: batch})
		}
	}
	return status, err
}

// splitWritableRanges divides all into batches of at most maxCount ranges. It returns at least one batch.
func splitWritableRanges(all []control.KeyRanges, maxCount int) [][]control.KeyRanges {
	batches, batchCount := make([][]control.KeyRanges, 1), 0
	for _, owned := range all {
		for ranges := range slices.Chunk(owned.Ranges, maxCount) {
			if batchCount+len(ranges) > maxCount {
				batches, batchCount = append(batches, nil), 0
			}
			last := len(batches) - 1
			batches[last], batchCount = append(batches[last], control.KeyRanges{Key: owned.Key, Ranges: ranges}), batchCount+len(ranges)
		}
	}
	return batches
}

// groupByUnit returns the storage of extents. It joins a range to the preceding one on its unit if they touch.
func groupByUnit(extents []base.Extent) map[base.UnitID][]base.DeviceRange {
	rangesByUnit := map[base.UnitID][]base.DeviceRange{}
	for _, extent := range extents {
		ranges, storage := rangesByUnit[extent.Unit], extent.StorageRange()
		if last := len(ranges) - 1; last >= 0 && ranges[last].End == storage.Start {
			ranges[last].End = storage.End
		} else {
			rangesByUnit[extent.Unit] = append(ranges, storage)
		}
	}
	return rangesByUnit
}
