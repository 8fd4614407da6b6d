package workload

import "github.com/fencefs/fencefs/internal/base"

// ComputeLiveBytes returns the data of all images at the end of the warm-up, if each has written its whole working set.
func (w *Workload) ComputeLiveBytes() (liveBytes int64) {
	for index := range w.ImageCount {
		g := w.NewGeometry(index)
		liveBytes += g.workingSetSize() + g.getColdSize() + int64(min(len(g.allocationOffsets), g.CountAllocationsBefore(0)))*base.BlockSize
	}
	return liveBytes
}
