package metadata

import (
	"fmt"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/mutation"
)

// Attachment is one user of an image, such as a QEMU process. The record
// outlives its client, so that a user who reconnects resumes its own number,
// and stays barred if it was barred (safety rule 8).
type Attachment struct {
	ID   base.AttachmentID
	File base.FileID
	Host string
	// Owner identifies the user on Host. An attachment without one cannot be resumed.
	Owner      string
	Client     base.ClientID // 0 while detached.
	Barred     bool          // It can never write again.
	AttachTime Timestamp
}

// FindAttachment returns one attachment of an image.
func (s *State) FindAttachment(file base.FileID, id base.AttachmentID) (Attachment, bool) {
	return s.attachments.Get(file, id)
}

// ListAttachments returns the attachments of an image, oldest first.
func (s *State) ListAttachments(file base.FileID) []Attachment { return s.attachments.Values(file) }

// AttachImage resumes the attachment of Owner on the client's host, or creates
// the newest attachment. It takes nothing from the writer. Resuming a barred
// attachment fails with ErrOwnershipLost.
type AttachImage struct {
	Client base.ClientID
	File   base.FileID
	Owner  string
	// Open, if not zero, is an open stateid that ResolveStateID then maps to the attachment.
	Open StateID
}

func (c AttachImage) apply(s *State) (Attachment, error) {
	client, err := s.GetClient(c.Client)
	if err != nil {
		return Attachment{}, err
	}
	file, err := s.getImage(c.File)
	if err != nil {
		return Attachment{}, err
	}
	attachment, found := s.findOwnedAttachment(c.File, client.Host, c.Owner)
	if attachment.Barred {
		return Attachment{}, newBarredError(file)
	}
	if !found {
		if attachment, err = s.createAttachment(c.File, client.Host, c.Owner); err != nil {
			return Attachment{}, err
		}
	}
	s.attachedClients.Delete(attachment.Client, attachment.ID)
	attachment.Client = c.Client
	s.attachments.Set(c.File, attachment.ID, attachment)
	s.attachedClients.Set(c.Client, attachment.ID, c.File)
	if c.Open.Number != 0 {
		open, err := s.getOpen(c.Client, c.File, StateID{Number: c.Open.Number})
		if err != nil {
			return Attachment{}, err
		}
		open.Attachment = attachment.ID
		s.opens.Set(c.File, open.StateID.Number, open)
	}
	return attachment, nil
}

func (s *State) findOwnedAttachment(file base.FileID, host, owner string) (Attachment, bool) {
	for _, attachment := range s.attachments.Scan(file) {
		if owner != "" && attachment.Owner == owner && attachment.Host == host {
			return attachment, true
		}
	}
	return Attachment{}, false
}

// createAttachment numbers a new attachment. At the limit it evicts the oldest detached one.
func (s *State) createAttachment(file base.FileID, host, owner string) (Attachment, error) {
	if existing := s.attachments.Values(file); len(existing) >= MaxAttachmentsPerImage {
		index := slices.IndexFunc(existing, func(attachment Attachment) bool { return attachment.Client == 0 })
		if index < 0 {
			return Attachment{}, fmt.Errorf("%w: %d attachments per image", ErrLimit, MaxAttachmentsPerImage)
		}
		s.detach(existing[index], true)
	}
	s.last.Attachment++
	return Attachment{ID: s.last.Attachment, File: file, Host: host, Owner: owner, AttachTime: s.now}, checkOwnerLength(owner)
}

// DetachImage ends a client's use of an attachment. It is idempotent.
type DetachImage struct {
	Client     base.ClientID
	File       base.FileID
	Attachment base.AttachmentID
	Owner      string // Selects the attachment if Attachment is 0.
	// Forget deletes the record, because its owner can never reconnect.
	Forget bool
}

func (c DetachImage) apply(s *State) (None, error) {
	client, err := s.GetClient(c.Client)
	attachment, found := s.attachments.Get(c.File, c.Attachment)
	if c.Attachment == 0 {
		attachment, found = s.findOwnedAttachment(c.File, client.Host, c.Owner)
	}
	if found && attachment.Host == client.Host && (attachment.Client == c.Client || attachment.Client == 0) {
		s.detach(attachment, c.Forget)
	}
	return None{}, err
}

func (s *State) detach(attachment Attachment, forget bool) {
	s.attachedClients.Delete(attachment.Client, attachment.ID)
	if forget || attachment.Owner == "" {
		s.attachments.Delete(attachment.File, attachment.ID)
		return
	}
	attachment.Client = 0
	s.attachments.Set(attachment.File, attachment.ID, attachment)
}

// checkAttachment decides whether the requester's attachment may write the image.
func (s *State) checkAttachment(a access) error {
	attachment, found := s.attachments.Get(a.file.ID, a.Attachment)
	switch image := a.file.Image; {
	case attachment.Barred:
		return newBarredError(a.file)
	case !found || attachment.Client != a.Client:
		return fmt.Errorf("%w %q", ErrNotAttached, image.Name)
	case image.Pinned && image.Host != "" && image.Host != attachment.Host:
		return fmt.Errorf("%w: %q belongs to host %q", ErrPinned, image.Name, image.Host)
	default:
		return nil
	}
}

func newBarredError(file File) error {
	return fmt.Errorf("%w: image %q belongs to a newer attachment on host %q", ErrOwnershipLost, file.Image.Name, file.Image.Host)
}

func (s *State) barAttachments(file base.FileID, isSelected func(Attachment) bool) {
	if mutation.IsDisabled(mutation.BarOlderAttachments) {
		return
	}
	for _, attachment := range s.attachments.Values(file) {
		if !attachment.Barred && isSelected(attachment) {
			attachment.Barred = true
			s.attachments.Set(file, attachment.ID, attachment)
		}
	}
}

// checkDetached fails if file is an image that an attached client can still write.
func (s *State) checkDetached(file File) error {
	for _, attachment := range s.attachments.Scan(file.ID) {
		if attachment.Client != 0 && !attachment.Barred {
			return fmt.Errorf("image %q is %w: attached on host %q", file.Image.Name, ErrInUse, attachment.Host)
		}
	}
	return nil
}

// findClientAttachment returns the newest attachment of client on an image, or
// 0. A stock client has at most one, which all its opens for writing share.
func (s *State) findClientAttachment(client base.ClientID, file base.FileID) (newest base.AttachmentID) {
	for id, attachment := range s.attachments.Scan(file) {
		if attachment.Client == client {
			newest = id
		}
	}
	return newest
}
