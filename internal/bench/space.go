package bench

import (
	"context"
	"io/fs"
	"path/filepath"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/fencefs/fencefs/internal/bench/wait"
	"github.com/fencefs/fencefs/internal/bench/workload"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/pki"
)

const (
	spaceSampleInterval = 250 * time.Millisecond
	// statBlockSize is the unit of syscall.Stat_t.Blocks.
	statBlockSize = 512
)

// computeLiveBytes returns the data that a run writes to imageCount images.
func computeLiveBytes(w *workload.Workload, imageCount int) float64 {
	return float64(imageCount) * float64(w.NewGeometry(0).GetWritableSize())
}

// computeSpaceLimit returns the size of the file system that each store sees, or 0 for the real one. The servers spread equal images evenly.
func computeSpaceLimit(w *workload.Workload) config.Size {
	return config.Size(w.UnitSpaceRatio * computeLiveBytes(w, (w.ImageCount+w.UnitCount-1)/w.UnitCount))
}

// measureDiskSpace sets r.diskSpaceRatio to the highest ratio of any replica in the measured period.
func (r *runner) measureDiskSpace(ctx context.Context) error {
	if r.cluster == nil {
		return nil
	}
	r.diskSpaceRatio = 0
	imageBytes := computeLiveBytes(r.Workload, 1)
	for sampleTime := r.period.Start; sampleTime <= r.period.End; sampleTime += spaceSampleInterval {
		if err := wait.UntilTime(ctx, r.origin.Add(sampleTime)); err != nil {
			return err
		}
		for _, replica := range r.cluster.Units {
			if imageCount := len(r.imagesByUnit[replica.Unit]); imageCount > 0 {
				ratio := float64(measureDirectory(replica.DataDirectory)) / (imageBytes * float64(imageCount))
				r.diskSpaceRatio = max(r.diskSpaceRatio, ratio)
			}
		}
	}
	return nil
}

// measureDirectory returns the bytes that directory occupies. It skips files that vanish meanwhile, as they do in a wipe.
func measureDirectory(directory string) (byteCount int64) {
	_ = filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			byteCount += info.Sys().(*syscall.Stat_t).Blocks * statBlockSize
		}
		return nil
	})
	return byteCount
}

// readWrittenBytes returns what the kernel has counted as written to block devices by the process with pid.
func readWrittenBytes(pid int) (uint64, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0, err
	}
	counters, err := process.IO()
	return counters.WriteBytes, err
}

// computeWriteAmplification returns the bytes that the mean replica wrote per saved byte. The kernel counts none on tmpfs.
func (r *runner) computeWriteAmplification(filesystemType string, savedBytes uint64) float64 {
	if r.cluster == nil || savedBytes == 0 {
		return 0
	}
	metric := kernelWrittenBytesMetric
	if filesystemType == "tmpfs" {
		metric = storeWrittenBytesMetric
	}
	return r.meter.getIncrease(pki.RoleUnit, metric) / float64(max(1, r.UnitReplicaCount)) / float64(savedBytes)
}
