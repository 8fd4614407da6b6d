package metadata

import (
	"cmp"
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/base"
)

// Saved memory is current only if it was saved after the image's last write (safety rule 8). The log tells exactly which
// attachment has made that write. Its host tells when, on the clock that also dates its saves, so no two clocks are compared.

const (
	// fileTimeResolution is the longest tick of the kernel's coarse clock, which stamps files.
	fileTimeResolution = Timestamp(10 * time.Millisecond)
	oneSecond          = Timestamp(time.Second)
)

// GuestRun is the use of an image by a guest's process, on its host's clock. The zero value includes no save.
type GuestRun struct {
	StartTime, LastWriteTime, EndTime Timestamp
}

// NewGuestRun takes nanoseconds since 1970.
func NewGuestRun(startTime, lastWriteTime, endTime int64) GuestRun {
	return GuestRun{Timestamp(startTime), Timestamp(lastWriteTime), Timestamp(endTime)}
}

// GuestSave dates saved memory, on the clock of the host that has saved it.
type GuestSave struct {
	// FileTime is the modification time of its file, which a copy may have increased, or truncated to seconds.
	FileTime Timestamp
	// ClockTime, unless it is 0, is part of its content, and follows the guest's stop by at most a second.
	ClockTime Timestamp
}

// Includes reports whether save was made between the last write of r and its end.
func (r GuestRun) Includes(save GuestSave) bool {
	earliest, latest := save.FileTime, save.FileTime+fileTimeResolution
	if save.FileTime%oneSecond == 0 {
		latest = save.FileTime + oneSecond
	}
	if save.ClockTime != 0 {
		earliest = save.ClockTime - oneSecond
		if save.FileTime > r.EndTime || latest < earliest || save.ClockTime < r.StartTime { // A copy, or another machine's clock.
			latest = save.ClockTime
		}
	}
	return r.StartTime != 0 && earliest <= r.EndTime && latest >= max(r.StartTime, r.LastWriteTime)
}

// mayHaveUnreportedSave reports whether a can be a guest whose run the servers never learn.
func (a Attachment) mayHaveUnreportedSave() bool {
	return a.Role.IsWritable() && a.Kind != UserTool && !a.ReportsRun
}

// beginRun outdates every save at the first write of writer.
func (s *State) beginRun(file *File, writer base.AttachmentID) {
	image := &file.Image
	if !image.HasHadGuest || writer == 0 || writer == image.RunWriter || s.GetClusterVersion() < base.ClusterVersion5 {
		return
	}
	image.RunWriter, image.LastRun = writer, GuestRun{}
	image.HasReportedRuns = !slices.ContainsFunc(s.attachments.Values(file.ID), Attachment.mayHaveUnreportedSave)
	s.files.Set(file.ID, *file)
}

// MergeRun adds the run of an attachment to LastRun, unless another has written the image since it was opened.
func (o *Ownership) MergeRun(id base.AttachmentID, run GuestRun) {
	last, role := &o.LastRun, o.GetRole(id)
	// A holder without a write has taken the image at its open, after which no older attachment can write.
	isSuccessor := (role == RoleHolder || role == RoleYielded) && id > o.RunWriter && run.LastWriteTime == run.StartTime
	switch {
	case id == o.RunWriter:
		last.StartTime, last.LastWriteTime = run.StartTime, run.LastWriteTime
	case isSuccessor:
		last.StartTime = cmp.Or(last.StartTime, run.StartTime)
	case !role.IsWritable():
		return
	case role != RoleDestination && o.findAttachment(o.RunWriter) == nil: // Otherwise the last write may follow the start of this run.
		last.StartTime = cmp.Or(last.StartTime, run.StartTime)
	}
	last.EndTime = max(last.EndTime, run.EndTime)
}

// RecordRun notes the run of Owner on the client's host, which has ended. It does nothing for an unknown Owner.
type RecordRun struct {
	Client base.ClientID
	File   base.FileID
	Owner  string
	Run    GuestRun
}

func (c RecordRun) apply(s *State) (None, error) {
	client, err := s.GetClient(c.Client)
	if err != nil {
		return None{}, err
	}
	if attachment, found := s.findOwnedAttachment(c.File, client.Host, c.Owner); found {
		ownership := s.GetOwnership(c.File)
		ownership.MergeRun(attachment.ID, c.Run)
		s.storeOwnership(c.File, ownership)
	}
	return None{}, nil
}
