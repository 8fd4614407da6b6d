package metadata

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
)

// A layout is the lease on what a client knows about its attachments: that they are
// not revoked, and that the holder is not write-through. So a command that changes
// either conflicts with that layout, and the client asks again once it has lost it.

// OpenAttachment resumes the attachment of Owner on the client's host, or admits a new one.
// It fails with ErrMembersUnknown until Answers cover the image's members.
type OpenAttachment struct {
	Client base.ClientID
	File   base.FileID
	Owner  string
	// Open is the open stateid that ResolveStateID then maps to the attachment.
	Open StateID
	// MustResume fails with ErrOwnershipLost unless the attachment exists.
	MustResume bool
	Intent     Intent
	Answers    Answers
	// IsRebind means that the client continues with what it knows of the attachment, so no other process may have opened it since.
	IsRebind bool `since:"3"`
}

func (c OpenAttachment) apply(s *State) (Attachment, error) {
	ownership, opener, err := s.planOpen(c)
	if err != nil {
		return Attachment{}, err
	}
	if opener.ID > s.last.Attachment {
		file, _ := s.files.Get(c.File)
		_, err = s.createAttachment(file, opener.Host, c.Owner)
		if err != nil {
			return Attachment{}, err
		}
	}
	s.storeOwnership(c.File, ownership)
	return s.bindAttachment(opener, c.Client, c.Open)
}

// CheckOpenAttachment returns the error that command would fail with, so that a query or a recall needs no log entry.
func (s *State) CheckOpenAttachment(command OpenAttachment) error {
	_, _, err := s.planOpen(command)
	return err
}

func (s *State) planOpen(c OpenAttachment) (ownership Ownership, _ Attachment, err error) {
	client, err := s.GetClient(c.Client)
	if err != nil {
		return ownership, Attachment{}, err
	}
	if _, err := s.getImage(c.File); err != nil {
		return ownership, Attachment{}, err
	}
	ownership = s.GetOwnership(c.File)
	existing, found := s.findOwnedAttachment(c.File, client.Host, c.Owner)
	if !found && !c.MustResume && !s.isEvicted(c.File, client.Host, c.Owner) {
		existing = Attachment{ID: s.last.Attachment + 1, File: c.File, Host: client.Host, Owner: c.Owner, AttachTime: s.now, Role: RoleCandidate}
		existing.IsUnwritten = ownership.tracksWrites
		ownership.Attachments = append(ownership.Attachments, existing)
	}
	if ownership.GetRole(existing.ID) == RoleRevoked {
		return ownership, Attachment{}, newRevokedError(ownership.Image)
	}
	if err := existing.CheckRetentionID(client); err != nil && c.IsRebind {
		return ownership, Attachment{}, err
	}
	if err := s.checkNotBoundElsewhere(existing, c.Client); err != nil {
		return ownership, Attachment{}, err
	}
	opener := ownership.findAttachment(existing.ID)
	opener.Instance = client.getOwnerID()
	if opener.Role != RoleCandidate || c.MustResume {
		return ownership, *opener, nil
	}

	opener.Kind, opener.GuestID, opener.ReportsRun = UserTool, c.Intent.GuestID, c.Intent.ReportsRun
	if c.Intent.IsGuest {
		opener.Kind = UserGuest
	}
	err = ownership.admit(opener, c.Intent, s.dropUnfenced(c.File, c.Answers))
	ownership.HasReportedRuns = ownership.HasReportedRuns && !opener.mayHaveUnreportedSave()
	if err == nil && (opener.Role == RoleReadOnly || c.Intent.RequireConsistentReads) {
		err = s.checkNotImported(c.File, ErrLiveMember)
	}
	switch {
	case err != nil:
	case opener.Role == RoleHolder:
		err = s.checkNoLayouts(c.File, base.WholeFile())
	case opener.Role == RoleDestination:
		err = s.checkNoWriteLayouts(c.File, func(Layout) bool { return true })
	case opener.Role == RoleCandidate, opener.IsRevokedByWrite: // Until its fence is confirmed, a former writer can still save writes.
		err = s.checkSettled(c.File, base.WholeFile())
	}
	return ownership, *opener, err
}

// checkNotBoundElsewhere returns a *ConflictError for the layouts with which another process could
// still use attachment. Once it has returned them, its writes are saved, and its next request fails.
func (s *State) checkNotBoundElsewhere(attachment Attachment, opener base.ClientID) error {
	if attachment.Client == opener || s.GetClusterVersion() < base.ClusterVersion8 {
		return nil
	}
	return s.checkConflicts(attachment.File, func(layout Layout) (base.FileRange, base.IOMode) {
		if layout.Client != attachment.Client {
			return base.FileRange{}, base.IOModeAny
		}
		return base.WholeFile(), base.IOModeAny
	})
}

// dropUnfenced removes from answers the silent members whose host has a live key again.
func (s *State) dropUnfenced(file base.FileID, answers Answers) Answers {
	answers.Silent = slices.DeleteFunc(slices.Clone(answers.Silent), func(id base.AttachmentID) bool {
		member, _ := s.attachments.Get(file, id)
		client, _ := s.FindAttachmentClient(member)
		return client.Key != 0
	})
	return answers
}

// checkNoWriteLayouts returns a *ConflictError for the selected write layouts of a file.
func (s *State) checkNoWriteLayouts(file base.FileID, isSelected func(Layout) bool) error {
	return s.checkConflicts(file, func(layout Layout) (base.FileRange, base.IOMode) {
		if !isSelected(layout) {
			return base.FileRange{}, base.IOModeAny
		}
		return base.WholeFile(), base.IOModeReadWrite
	})
}

// TakeImage takes an image for a candidate whose write has failed with ErrMembersUnknown.
type TakeImage struct {
	Requester
	File    base.FileID
	Answers Answers
}

func (c TakeImage) apply(s *State) (None, error) {
	client, err := s.GetClient(c.Client)
	if err != nil {
		return None{}, err
	}
	ownership := s.GetOwnership(c.File)
	if err := cmp.Or(ownership.checkWrite(c.Requester, s.dropUnfenced(c.File, c.Answers)), s.checkImportHasNoReader(c.File, c.Requester)); err != nil {
		return None{}, err
	}
	ownership.takeForWrite(c.Attachment)
	s.storeOwnership(c.File, ownership)
	file, _ := s.files.Get(c.File)
	take := access{Requester: c.Requester, client: client, file: file, kind: accessWriteLayout, isTake: true, isLayoutExclusive: true}
	return None{}, s.checkConflicts(c.File, take.getConflictScope)
}

// ReleaseAttachment ends the membership of an attachment whose user has ended. Its write layout conflicts.
type ReleaseAttachment struct {
	File       base.FileID
	Attachment base.AttachmentID
	// Force releases it although a client has it open. Otherwise that fails with
	// ErrInUse, because its Owner has opened it again since the client answered.
	Force bool
}

func (c ReleaseAttachment) apply(s *State) (None, error) {
	ownership := s.GetOwnership(c.File)
	member := ownership.findAttachment(c.Attachment)
	if member == nil {
		return None{}, nil
	}
	if member.Client != 0 && !c.Force {
		return None{}, ownership.newInUseError(*member)
	}
	ownership.release(c.Attachment)
	if member.Client == 0 && s.GetClusterVersion() >= base.ClusterVersion4 {
		member.Instance, member.IsOpenLost = "", false // Its user is known to have ended, until it opens the image again.
	}
	s.storeOwnership(c.File, ownership)
	return None{}, s.checkNoWriteLayouts(c.File, func(layout Layout) bool { return layout.Attachment == c.Attachment })
}

// RevokeExpiredDestinations revokes the destinations whose client has expired. Only
// a write of Holder may cause it: that shows that the guest does not run on them.
type RevokeExpiredDestinations struct {
	File   base.FileID
	Holder base.AttachmentID
}

func (c RevokeExpiredDestinations) apply(s *State) (None, error) {
	ownership := s.GetOwnership(c.File)
	if ownership.GetRole(c.Holder) == RoleHolder {
		ownership.revoke(CauseSilentDestination, false, s.IsExpiredDestination)
		s.storeOwnership(c.File, ownership)
	}
	return None{}, nil
}

// IsExpiredDestination reports whether attachment is a destination that no client can answer for.
func (s *State) IsExpiredDestination(attachment Attachment) bool {
	_, hasClient := s.FindAttachmentClient(attachment)
	return attachment.Role == RoleDestination && !hasClient
}

// RevokeAttachments revokes every attachment of an image, or the write access to a shared one, for the operator.
// Every layout conflicts until its fence has begun. That fence still blocks the storage,
// but a lost unit confirms it only once its images are deleted.
type RevokeAttachments struct {
	File base.FileID
}

func (c RevokeAttachments) apply(s *State) (None, error) {
	if file, _ := s.files.Get(c.File); s.hasGenerations(file) {
		s.startGeneration(file)
	} else if file.Type == TypeRegular && !file.IsImage && s.GetClusterVersion() >= base.ClusterVersion3 {
		for _, open := range s.opens.Values(c.File) {
			s.makeOpenReadOnly(open)
		}
	} else if _, err := s.getImage(c.File); err != nil {
		return None{}, err
	}
	s.revokeAllAttachments(c.File, CauseForce)
	return None{}, s.checkNoLiveLayouts(c.File)
}

func (s *State) checkNoLiveLayouts(id base.FileID) error {
	return s.checkConflicts(id, func(layout Layout) (base.FileRange, base.IOMode) {
		if layout.Revoked {
			return base.FileRange{}, base.IOModeAny
		}
		return base.WholeFile(), base.IOModeAny
	})
}

func (s *State) revokeAllAttachments(file base.FileID, cause RevocationCause) {
	if cause != CauseForce { // Every other cause changes the data.
		s.resetContent(file, cause)
		s.revokeReaders(file)
	}
	s.deleteLostOpens(file)
	if ownership := s.GetOwnership(file); len(ownership.Attachments) > 0 || ownership.HasHandoff || s.hasStockRecovery() && s.claims.HasGroup(file) {
		ownership.revokeAll(cause)
		s.storeOwnership(file, ownership)
	}
}

// attachStockClient returns the attachment that all of a stock client's opens for writing share.
func (s *State) attachStockClient(client Client, file base.FileID, answers Answers) (base.AttachmentID, error) {
	ownership := s.GetOwnership(file)
	if id := s.findClientAttachment(client.ID, file); id != 0 {
		if s.hasRoles() && !ownership.GetRole(id).IsWritable() {
			return 0, newRevokedError(ownership.Image)
		}
		return id, nil
	}
	if !s.hasRoles() {
		attachment, err := AttachImage{Client: client.ID, File: file}.apply(s)
		return attachment.ID, err
	}
	attachment, err := OpenAttachment{Client: client.ID, File: file, Intent: Intent{RequireWritable: true}, Answers: answers}.apply(s)
	if layout, _ := s.FindLayout(client.ID, file); err == nil && len(layout.Write) > 0 {
		// The layout has outlived an earlier open, and writes under it are not reported.
		_, err = TakeImage{Requester: Requester{Client: client.ID, Attachment: attachment.ID}, File: file, Answers: answers}.apply(s)
	}
	return attachment.ID, err
}

// GetOwnership returns a copy of the ownership of an image.
func (s *State) GetOwnership(id base.FileID) Ownership {
	file, _ := s.files.Get(id)
	ownership := Ownership{Image: file.Image, Attachments: s.attachments.Values(id), tracksGuests: s.GetClusterVersion() >= base.ClusterVersion3}
	ownership.tracksRuns = s.GetClusterVersion() >= base.ClusterVersion4
	ownership.tracksWrites = s.GetClusterVersion() >= base.ClusterVersion7
	for index := range ownership.Attachments {
		ownership.Attachments[index].deriveRole(file.Image)
	}
	return ownership
}

// hasRoles reports whether attachments may have roles that version 1 cannot store.
func (s *State) hasRoles() bool { return s.GetClusterVersion() >= base.ClusterVersion2 }

// storeOwnership stores the changes of one transition, and logs its revocations.
func (s *State) storeOwnership(id base.FileID, ownership Ownership) {
	file, _ := s.files.Get(id)
	for _, attachment := range ownership.Attachments {
		stored, found := s.attachments.Get(id, attachment.ID)
		stored.deriveRole(file.Image)
		if !found || stored == attachment {
			continue
		}
		s.storeAttachment(attachment)
		if s.hasRoles() && stored.Role != attachment.Role && attachment.Role.isBarred() {
			s.logEvent(Event{
				Kind: EventRevocation, Subject: ownership.Name, Cause: string(ownership.cause),
				Detail: fmt.Sprintf("attachment %d on %s, from %s to %s", attachment.ID, attachment.Host, stored.Role, attachment.Role),
			})
		}
	}
	if !s.hasRoles() {
		ownership.Source, ownership.Successor = 0, 0
	} else if ownership.GetRole(ownership.Writer) != RoleHolder {
		ownership.Writer = 0
	}
	if writer, _ := s.attachments.Get(id, ownership.Writer); ownership.Writer != 0 && ownership.Writer != file.Image.Writer {
		ownership.HasPartialImport = s.recordsLostOpens() && writer.IsImport() && file.IsLayered()
	}
	s.breakDisplacedClaims(id, ownership)
	if ownership.Writer != file.Image.Writer || ownership.Host != file.Image.Host {
		s.transferImage(&file, ownership.Writer, ownership.Host, string(ownership.cause))
	}
	file.Image = ownership.Image
	s.files.Set(id, file)
}
