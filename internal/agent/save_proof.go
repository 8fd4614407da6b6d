package agent

import (
	"bytes"
	"io"
	"io/fs"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// A save is current only if it has ended after the image's last write. Its modification time proves that only
// if the save itself has set it, because a copy sets a later one. The clock in the save tells the two apart.

const (
	// saveClockResolution is the most by which SaveTimes.SaveClockTime follows the device state of a save.
	saveClockResolution = time.Second
	// fileTimeResolution is the longest tick of the kernel's coarse clock. The servers add it to a modification time.
	fileTimeResolution = 10 * time.Millisecond
	// maxSaveCompletionDelay bounds the time from the device state to the end of the file, in which QEMU inactivates its disks.
	maxSaveCompletionDelay = 10 * time.Second
	// minSaveSize excludes the keys and scripts that the command of a live migration may name.
	minSaveSize = 16 << 10
	// minLogSpaceCount is the number of spaces in the first minSaveSize bytes of a text from which it counts as a log.
	minLogSpaceCount = minSaveSize / 64
)

// unprovenSaveTime precedes every run. Unlike unknownSaveTime, it does not let a QEMU join a silent member.
var unprovenSaveTime = time.Date(1971, time.January, 1, 0, 0, 0, 0, time.UTC)

// isRestampedCopy reports whether the file at path was created after the save in it, and lacks the save's modification time.
func (s SaveTimes) isRestampedCopy(path string) bool {
	var status unix.Statx_t
	if s.SaveClockTime.IsZero() || unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &status) != nil || status.Mask&unix.STATX_BTIME == 0 {
		return false
	}
	birthTime := time.Unix(status.Btime.Sec, int64(status.Btime.Nsec))
	return birthTime.After(s.SaveClockTime) && !birthTime.After(s.SaveTime)
}

// DiscardCopyTime dates libvirt's save at path by its clock alone if the file is a copy with a new modification time.
// libvirt ends a guest with its save and rewrites the header later, so the other rules of readProvenSaveTimes would refuse current saves.
func (s SaveTimes) DiscardCopyTime(path string) SaveTimes {
	if s.isRestampedCopy(path) {
		s.SaveTime = s.SaveClockTime.Add(-fileTimeResolution)
	}
	return s
}

// mayBeSave is false for a small file, and for a log. A save is binary, or in an encoding with few spaces, such as base64.
func mayBeSave(path string, info fs.FileInfo) bool {
	if info.Size() < minSaveSize {
		return false
	}
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_NONBLOCK, 0)
	if err != nil {
		return true
	}
	defer func() { _ = file.Close() }()
	prefix := make([]byte, minSaveSize)
	_, err = io.ReadFull(file, prefix)
	return err != nil || bytes.IndexByte(prefix, 0) >= 0 || bytes.Count(prefix, []byte(" ")) < minLogSpaceCount
}

// readProvenSaveTimes is ReadSaveTimes with a SaveTime that does not follow the end of the save.
func readProvenSaveTimes(path string, info fs.FileInfo) SaveTimes {
	if !mayBeSave(path, info) {
		return SaveTimes{SaveTime: unprovenSaveTime} // Without a SaveClockTime, the QEMU can join a live member.
	}
	times := ReadSaveTimes(path, info)
	if times.SaveClockTime.IsZero() {
		return SaveTimes{unprovenSaveTime, unprovenSaveTime}
	}
	earliestTime := times.SaveClockTime.Add(-saveClockResolution - fileTimeResolution)
	if times.SaveTime.Before(earliestTime) || times.SaveTime.After(times.SaveClockTime.Add(maxSaveCompletionDelay)) || times.isRestampedCopy(path) {
		times.SaveTime = earliestTime
	}
	if times.SaveTime.Nanosecond() == 0 {
		times.SaveTime = times.SaveTime.Add(time.Nanosecond) // The servers would extend a truncated time by a second.
	}
	return times
}
