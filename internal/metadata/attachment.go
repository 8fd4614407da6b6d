package metadata

import (
	"crypto/sha256"
	"encoding/binary"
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
		if attachment, err = s.createAttachment(file, client.Host, c.Owner); err != nil {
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

// ownerDigest is all that remains of an evicted attachment. It keeps the owner barred.
type ownerDigest uint64

func newOwnerDigest(host, owner string) ownerDigest {
	sum := sha256.Sum256([]byte(host + "\x00" + owner))
	return ownerDigest(binary.BigEndian.Uint64(sum[:]))
}

// createAttachment numbers a new attachment. At the limit it evicts the oldest
// detached one other than the writer, whose unsynced writes may await a replay.
func (s *State) createAttachment(file File, host, owner string) (Attachment, error) {
	if _, isEvicted := s.evictedOwners.Get(file.ID, newOwnerDigest(host, owner)); isEvicted {
		return Attachment{}, newBarredError(file)
	}
	if existing := s.attachments.Values(file.ID); len(existing) >= MaxAttachmentsPerImage {
		index := slices.IndexFunc(existing, func(other Attachment) bool { return other.Client == 0 && other.ID != file.Image.Writer })
		if index < 0 {
			return Attachment{}, fmt.Errorf("%w: %d attachments per image", ErrLimit, MaxAttachmentsPerImage)
		}
		s.deleteAttachment(existing[index])
		s.evictedOwners.Set(file.ID, newOwnerDigest(existing[index].Host, existing[index].Owner), None{})
	}
	s.last.Attachment++
	return Attachment{ID: s.last.Attachment, File: file.ID, Host: host, Owner: owner, AttachTime: s.now}, checkOwnerLength(owner)
}

// ForgetAttachment deletes the attachment of an Owner that can never reconnect.
// It is idempotent. It fails while the Owner has the image open, so a delayed
// duplicate cannot delete a later attachment of the same Owner.
type ForgetAttachment struct {
	Client base.ClientID
	File   base.FileID
	Owner  string
}

func (c ForgetAttachment) apply(s *State) (None, error) {
	client, err := s.GetClient(c.Client)
	if err != nil {
		return None{}, err
	}
	attachment, _ := s.findOwnedAttachment(c.File, client.Host, c.Owner)
	if attachment.Client != 0 {
		return None{}, fmt.Errorf("attachment %d is %w by client %d", attachment.ID, ErrInUse, attachment.Client)
	}
	s.deleteAttachment(attachment)
	s.evictedOwners.Delete(c.File, newOwnerDigest(client.Host, c.Owner))
	return None{}, nil
}

// detach separates attachment from its client. Its owner, if it has one, can resume it.
func (s *State) detach(attachment Attachment) {
	if s.deleteAttachment(attachment); attachment.Owner != "" {
		attachment.Client = 0
		s.attachments.Set(attachment.File, attachment.ID, attachment)
	}
}

func (s *State) deleteAttachment(attachment Attachment) {
	s.attachedClients.Delete(attachment.Client, attachment.ID)
	s.attachments.Delete(attachment.File, attachment.ID)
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
