package metadata

import (
	"errors"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
)

// A handoff continues a guest on a destination, over an interface that migrates without a flush (safety rule 8).

// CauseNoHandoff is the cause of a RefuseDestination.
const CauseNoHandoff RevocationCause = "source not ready for a handoff"

// ErrNoHandoff refuses a destination whose guest may have left writes or requests behind, or still runs elsewhere.
var ErrNoHandoff = errors.New("no handoff")

// HasHandoffFor reports whether the image is as that guest left it, with every completed write saved.
func (o *Ownership) HasHandoffFor(guestID string) bool {
	return o.HasHandoff && o.HandoffGuestID == guestID
}

func (o *Ownership) clearHandoff() { o.HasHandoff, o.HandoffGuestID = false, "" }

// recordTaker maintains OutdatedGuestID. guestID is empty for a tool, and for a guest that cannot be recognized.
func (o *Ownership) recordTaker(guestID string) {
	if !o.tracksGuests || guestID == o.LastGuestID {
		return
	}
	if o.LastGuestID != "" || guestID == o.OutdatedGuestID {
		o.OutdatedGuestID = o.LastGuestID
	}
	o.LastGuestID = guestID
}

// mayHaveSavedGuest reports whether saved memory with a view of the image may exist.
func (i *Image) mayHaveSavedGuest() bool {
	return i.HasHadGuest || i.LastGuestID != "" || i.OutdatedGuestID != ""
}

// recordRun maintains HasFormerGuest when the image gets a new holder.
func (o *Ownership) recordRun(taker Attachment) {
	isOlderGuest := func(other Attachment) bool { return other.ID < taker.ID && other.isWritingGuest() }
	if o.tracksRuns {
		o.HasFormerGuest = o.mayHaveSavedGuest() || slices.ContainsFunc(o.Attachments, isOlderGuest)
		o.HasHadGuest = o.HasFormerGuest || taker.Kind == UserGuest
	}
}

func (a Attachment) isWritingGuest() bool { return a.Kind == UserGuest && a.Role != RoleReadOnly }

// recordEndedGuest sets HasHadGuest for a guest that took its image before cluster version 4.
func (s *State) recordEndedGuest(attachment Attachment) {
	file, found := s.files.Get(attachment.File)
	if found && !file.Image.HasHadGuest && attachment.isWritingGuest() && s.GetClusterVersion() >= base.ClusterVersion4 {
		file.Image.HasHadGuest = true
		s.files.Set(file.ID, file)
	}
}

// recordFirstWrite maintains FirstWriteTime. A take alone does not count, so that a restore that has failed can be repeated.
func (s *State) recordFirstWrite(file *File, writer base.AttachmentID) {
	if image := &file.Image; image.HasFormerGuest && writer != 0 && writer != image.LastWriter {
		image.LastWriter, image.FirstWriteTime = writer, s.now
		s.files.Set(file.ID, *file)
	}
}

func (s *State) recordNaming(image *Image) {
	if !image.mayHaveSavedGuest() && s.GetClusterVersion() >= base.ClusterVersion4 {
		image.NamingTime = s.now
	}
}

// UnknownSaveTime is the Intent.SaveTime of a guest that continues from an unknown save, or by a live migration.
const UnknownSaveTime Timestamp = 1

// isKnownToBeOutdated reports whether the saved memory of intent may lack a write to the image, or has the view of another one.
func (i *Image) isKnownToBeOutdated(intent Intent) bool {
	if i.HasReportedRuns && intent.Save.FileTime != 0 {
		return !i.LastRun.Includes(intent.Save)
	}
	return intent.SaveTime > UnknownSaveTime && intent.SaveTime < max(i.FirstWriteTime, i.NamingTime)
}

// invalidateSaves treats file as a write to replaced: the target of its rename, which may be zero, or itself before a shrink.
func (s *State) invalidateSaves(file *File, replaced File) {
	if !file.IsImage {
		return
	}
	s.recordNaming(&file.Image)
	if replaced.Image.mayHaveSavedGuest() && s.GetClusterVersion() >= base.ClusterVersion4 {
		file.Image.HasHadGuest, file.Image.FirstWriteTime = true, s.now
		file.Image.RunWriter, file.Image.LastRun, file.Image.HasReportedRuns = 0, GuestRun{}, s.GetClusterVersion() >= base.ClusterVersion5
	}
}

// IsSourceRestart reports whether source has passed to a client that may confirm every
// stop, and not make up for the dirty log that QEMU has discarded at its restart.
func (s *State) IsSourceRestart(source Attachment, id base.ClientID) bool {
	client, _ := s.clients.Get(id)
	return source.Role == RoleHolder && source.Client != id && client.RetentionID == 0 && s.GetClusterVersion() >= base.ClusterVersion5
}

func (s *State) recordSourceRestart(source Attachment) {
	for _, attachment := range s.attachments.Values(source.File) {
		if attachment.Role == RoleDestination {
			attachment.HasRestartedSource = true
			s.storeAttachment(attachment)
		}
	}
}

// RecordHandoff notes that the holder has ended ready for a handoff. It does nothing for another attachment.
type RecordHandoff struct {
	File       base.FileID
	Attachment base.AttachmentID
	// Fingerprint identifies the state in which the guest has stopped, or is 0.
	Fingerprint uint64 `since:"3"`
}

func (c RecordHandoff) apply(s *State) (None, error) {
	ownership := s.GetOwnership(c.File)
	if ownership.GetRole(c.Attachment) == RoleHolder {
		ownership.HasHandoff, ownership.HandoffGuestID = true, ownership.findAttachment(c.Attachment).GuestID
		ownership.HandoffFingerprint = c.Fingerprint
		s.storeOwnership(c.File, ownership)
	}
	return None{}, nil
}

// StartDestination makes a destination the holder before it runs the guest. Every layout conflicts.
type StartDestination struct {
	File       base.FileID
	Attachment base.AttachmentID
}

// CheckStartDestination returns the *ConflictError with which command would fail, or nil.
func (s *State) CheckStartDestination(command StartDestination) error {
	ownership := s.GetOwnership(command.File)
	if ownership.GetRole(command.Attachment) == RoleDestination && ownership.CheckPin(ownership.findAttachment(command.Attachment).Host) == nil {
		return s.CheckNoLayouts(command.File)
	}
	return nil
}

func (c StartDestination) apply(s *State) (None, error) {
	ownership := s.GetOwnership(c.File)
	switch ownership.GetRole(c.Attachment) {
	case RoleHolder:
		return None{}, nil
	case RoleDestination:
	default:
		return None{}, newRevokedError(ownership.Image)
	}
	err := ownership.CheckPin(ownership.findAttachment(c.Attachment).Host)
	if err != nil {
		return None{}, err
	}
	ownership.take(ownership.findAttachment(c.Attachment), CauseMigration)
	s.storeOwnership(c.File, ownership)
	return None{}, s.checkNoLayouts(c.File, base.WholeFile())
}

// RefuseDestination revokes a destination at its own request, so its layouts need no recall. It does nothing for another attachment.
type RefuseDestination struct {
	File       base.FileID
	Attachment base.AttachmentID
}

func (c RefuseDestination) apply(s *State) (None, error) {
	ownership := s.GetOwnership(c.File)
	if ownership.GetRole(c.Attachment) == RoleDestination {
		ownership.revoke(CauseNoHandoff, false, func(attachment Attachment) bool { return attachment.ID == c.Attachment })
		s.storeOwnership(c.File, ownership)
	}
	return None{}, nil
}
