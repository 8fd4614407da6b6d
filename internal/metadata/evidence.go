package metadata

import (
	"fmt"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
)

// The servers record the facts from which an agent decides whether saved memory is current (safety rule 8).
// Package internal/agent/guest has the rule.

// maxRecordedGuestCount bounds the table of the guests' disks. A guest without a row only needs AllowRestore.
const maxRecordedGuestCount = 1 << 17

// Content describes the last change of a file's data.
type Content struct {
	// Generation rises at the first write of each attachment, and with ResetCount.
	Generation base.Generation
	// ResetCount counts the rollbacks, shrinks and restores.
	ResetCount uint64
	// Origin names who has started Generation, at StartTime. EndTime is the end of that attachment, or 0. They are only for messages.
	Origin             string
	StartTime, EndTime Timestamp
	// IsRestoreAllowed lasts until an owner uses it, which is then RestoreOwner, or until the next write to an image.
	IsRestoreAllowed bool
	RestoreOwner     ownerDigest
}

// recordsContent reports whether File.Content replaces the times of runs, saves and names.
func (s *State) recordsContent() bool { return s.GetClusterVersion() >= base.ClusterVersion7 }

func (s *State) raiseGeneration(file *File, writer base.AttachmentID, origin string) {
	generation := base.Generation{Number: file.Content.Generation.Number + 1, Writer: writer}
	file.Content = Content{Generation: generation, ResetCount: file.Content.ResetCount, Origin: origin, StartTime: s.now}
}

// resetContent outdates all saved memory that has a view of a file, even as a shared or read-only disk.
func (s *State) resetContent(id base.FileID, cause RevocationCause) {
	if file, _ := s.files.Get(id); s.recordsContent() && file.Type == TypeRegular {
		s.raiseGeneration(&file, 0, fmt.Sprintf("the operator (%s)", cause))
		file.Content.ResetCount, file.Content.EndTime = file.Content.ResetCount+1, s.now
		s.files.Set(id, file)
	}
}

// changesContent reports whether recordImageWrite would change what GetEvidence returns. Such a write needs a log entry.
func (s *State) changesContent(file File, writer base.AttachmentID) bool {
	if !s.recordsContent() {
		return writer != 0 && file.Image.HasHadGuest && file.Image.RunWriter != writer
	}
	return writer != 0 && file.IsImage && (file.Content.Generation.Writer != writer || file.Content.IsRestoreAllowed)
}

// recordImageWrite precedes each grant and mediated write of writer.
func (s *State) recordImageWrite(file *File, writer base.AttachmentID) {
	if !s.recordsContent() {
		s.recordFirstWrite(file, writer)
		s.beginRun(file, writer)
	} else if s.changesContent(*file, writer) {
		if attachment, _ := s.attachments.Get(file.ID, writer); file.Content.Generation.Writer != writer {
			s.raiseGeneration(file, writer, attachment.describeUser())
		}
		file.Content.IsRestoreAllowed = false
		s.files.Set(file.ID, *file)
	}
}

func (a Attachment) describeUser() string {
	user := "a tool"
	if a.Kind == UserGuest && a.GuestID != "" {
		user = fmt.Sprintf("guest %q", a.GuestID)
	} else if a.Kind == UserGuest {
		user = "a guest"
	}
	return fmt.Sprintf("%s on host %q", user, a.Host)
}

// recordWriterEnd follows the deletion of attachment.
func (s *State) recordWriterEnd(attachment Attachment) {
	if file, found := s.files.Get(attachment.File); found && attachment.ID != 0 && file.Content.Generation.Writer == attachment.ID {
		file.Content.EndTime = s.now
		s.files.Set(file.ID, file)
	}
}

// GetEvidence returns the facts about a file for an owner on the host of client, and for a guest. It leaves HasLiveMember unset.
func (s *State) GetEvidence(id base.FileID, client Client, owner, guestID string) (base.ImageEvidence, error) {
	file, err := s.getRegularFile(id)
	// Naming and RunWriter stand in for Content until cluster version 7, and then stay as they are. Naming.Time is only compared for equality.
	evidence := base.ImageEvidence{
		Identity:   base.DiskIdentity{File: id, ResetStamp: uint64(file.Naming.Time) + file.Content.ResetCount},
		Generation: file.Content.Generation, IsShared: !file.IsImage, HasHadGuest: file.Image.mayHaveSavedGuest(), IsRestoreAllowed: file.Content.IsRestoreAllowed,
	}
	if evidence.Generation.Number == 0 {
		evidence.Generation.Writer = file.Image.RunWriter
	}
	evidence.GuestDisks, _ = s.guestDisks.Get(guestID)
	for _, open := range s.opens.Scan(id) {
		if evidence.IsOpen = open.Client != client.ID || open.Owner != owner; evidence.IsOpen {
			break
		}
	}
	ownership := s.GetOwnership(id)
	for _, attachment := range ownership.ListAttachments(Role.IsWritable) {
		if attachment.Host == client.Host && attachment.Owner == owner {
			evidence.Attachment = attachment.ID
		} else if attachment.Role.MayRunGuest() {
			evidence.Source = attachment.ID
		}
	}
	if ownership.HasHandoffFor(guestID) {
		evidence.Fingerprint = ownership.HandoffFingerprint
	}
	return evidence, err
}

// RecordGuestDisks adds Disks, all that one process of a guest has opened, to that guest's row. If a name
// denotes another file than before, they replace the row, so that no earlier memory passes with the other disks.
type RecordGuestDisks struct {
	GuestID string
	Disks   []base.GuestDisk
}

// HasGuestDisks reports whether command would change nothing.
func (s *State) HasGuestDisks(command RecordGuestDisks) bool {
	recorded, _ := s.guestDisks.Get(command.GuestID)
	return !slices.ContainsFunc(command.Disks, func(disk base.GuestDisk) bool { return !slices.Contains(recorded, disk) })
}

func (c RecordGuestDisks) apply(s *State) (None, error) {
	if c.GuestID == "" || len(c.Disks) > base.MaxGuestDiskCount {
		return None{}, fmt.Errorf("%w: guest %q has %d disks, expected an ID and at most %d", ErrInvalid, c.GuestID, len(c.Disks), base.MaxGuestDiskCount)
	}
	recorded, found := s.guestDisks.Get(c.GuestID)
	others := slices.DeleteFunc(slices.Clone(recorded), func(disk base.GuestDisk) bool { return slices.Contains(c.Disks, disk) })
	isReplaced := func(disk base.GuestDisk) bool { return slices.ContainsFunc(c.Disks, disk.IsReplacedBy) }
	if slices.ContainsFunc(others, isReplaced) || len(others)+len(c.Disks) > base.MaxGuestDiskCount {
		others = nil
	}
	if !found && s.guestDisks.Len() >= maxRecordedGuestCount {
		s.guestDisks.Delete(s.findNextGuest(c.GuestID))
	}
	s.guestDisks.Set(c.GuestID, slices.Concat(c.Disks, others))
	return None{}, nil
}

// findNextGuest returns the recorded guest that follows guestID cyclically, which for UUIDs is a random one.
func (s *State) findNextGuest(guestID string) string {
	for _, first := range []string{guestID, ""} {
		for next := range s.guestDisks.ScanFrom(first) {
			return next
		}
	}
	return ""
}

// AllowRestore admits the next restore of saved memory on a file. The write layouts of an image conflict, so that its next write ends that.
type AllowRestore struct {
	File base.FileID
}

func (c AllowRestore) apply(s *State) (File, error) {
	file, err := s.getRegularFile(c.File)
	if err != nil {
		return file, err
	}
	file.Content.IsRestoreAllowed, file.Content.RestoreOwner = true, 0
	s.files.Set(file.ID, file)
	return file, s.checkNoWriteLayouts(c.File, func(Layout) bool { return file.IsImage })
}

// UseRestorePermission ends an AllowRestore. It fails with ErrNoHandoff unless that is in force, or Owner on Host has used it.
type UseRestorePermission struct {
	File        base.FileID
	Host, Owner string
}

func (c UseRestorePermission) apply(s *State) (None, error) {
	file, err := s.getRegularFile(c.File)
	if err != nil {
		return None{}, err
	}
	owner := newOwnerDigest(c.Host, c.Owner)
	if !file.Content.IsRestoreAllowed && file.Content.RestoreOwner != owner {
		return None{}, fmt.Errorf("%w: no restore is allowed on file %d", ErrNoHandoff, c.File)
	}
	file.Content.IsRestoreAllowed, file.Content.RestoreOwner = false, owner
	s.files.Set(file.ID, file)
	return None{}, nil
}
