package metadata

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/fencefs/fencefs/internal/base"
)

// Attachment is one user of an image, such as a QEMU process. The record
// outlives its client, so that a user who reconnects resumes its own number,
// and keeps its role (safety rule 8).
type Attachment struct {
	ID   base.AttachmentID
	File base.FileID
	Host string
	// Owner identifies the user on Host. An attachment without one cannot be resumed.
	Owner  string
	Client base.ClientID // 0 while detached.
	// Barred is all that cluster version 1 stores of Role: that it is yielded or revoked.
	Barred     bool
	AttachTime Timestamp

	Role    Role     `since:"2"`
	Kind    UserKind `since:"2"`
	GuestID string   `since:"2"`
	// Instance, if set, is the client owner that answers for the attachment while it is detached.
	Instance ownerID `since:"2"`
	// WasFenced means that a fence ended the holder's last write layout, so it may have writes to replay.
	WasFenced bool `since:"2"`
	// RetentionID is that of the client that has opened it last.
	RetentionID base.RetentionID `since:"3"`
	// ReportsRun means that a RecordRun follows the end of its user.
	ReportsRun bool `since:"5"`
	// HasRestartedSource means that a holder's client from before cluster version 3 has restarted since this destination joined.
	HasRestartedSource bool `since:"5"`
	// IsUnwritten means that it has never been allowed to write. It is false for an attachment of an earlier version.
	IsUnwritten bool `since:"7"`
	// IsRevokedByWrite means that it may read only until the image's next write.
	IsRevokedByWrite bool `since:"7"`
	// Tables is the state of the image format's tables that its user has loaded last.
	Tables TableState `since:"7"`
	// IsOpenLost means that its client was deleted with the image open, and its user is not known to have ended.
	IsOpenLost bool `since:"8"`
	// FenceCount rises whenever WasFenced is set.
	FenceCount uint32 `since:"8"`
}

// IsInUse reports whether a is a member, silent or not, or is open for writing.
func (a Attachment) IsInUse() bool { return a.Role.IsMember() || a.Role.IsWritable() && a.Client != 0 }

// HasInstancePrefix reports whether a.Instance is a client of host whose owner begins with prefix.
func (a Attachment) HasInstancePrefix(host, prefix string) bool {
	return strings.HasPrefix(string(a.Instance), string(ClientIdentity{Host: host, Owner: prefix}.getOwnerID()))
}

// deriveRole completes an attachment that was stored without a role.
func (a *Attachment) deriveRole(image Image) {
	switch {
	case a.Role != RoleLegacy:
	case a.Barred:
		a.Role = RoleYielded
	case a.ID != 0 && a.ID == image.Writer:
		a.Role = RoleHolder
	}
}

func (s *State) storeAttachment(attachment Attachment) {
	attachment.Barred = attachment.Role.isBarred() || attachment.Barred && attachment.Role == RoleLegacy
	if !s.hasRoles() {
		attachment.Role = RoleLegacy
	}
	s.attachments.Set(attachment.File, attachment.ID, attachment)
}

// FindAttachment returns one attachment of an image.
func (s *State) FindAttachment(file base.FileID, id base.AttachmentID) (Attachment, bool) {
	attachment, found := s.attachments.Get(file, id)
	stored, _ := s.files.Get(file)
	attachment.deriveRole(stored.Image)
	return attachment, found
}

// ListAttachments returns the attachments of an image, oldest first.
func (s *State) ListAttachments(file base.FileID) []Attachment {
	return s.GetOwnership(file).Attachments
}

// FindAttachmentClient returns the client that can tell whether the user of attachment is live.
func (s *State) FindAttachmentClient(attachment Attachment) (Client, bool) {
	if attachment.Client != 0 {
		return s.clients.Get(attachment.Client)
	}
	return s.findOwnerClient(attachment.Instance)
}

// CheckNotRevoked fails with ErrOwnershipLost for an open or lock stateid of a revoked
// attachment or reader, and of an attachment that another process has resumed.
func (s *State) CheckNotRevoked(client Client, info StateInfo) error {
	if info.Kind == KindLayout { // All of a client's opens share it.
		return nil
	}
	attachment, _ := s.attachments.Get(info.File, info.Attachment)
	open, _ := s.opens.Get(info.File, info.Current.Number)
	if open.IsRevoked {
		return fmt.Errorf("%w: the operator has rolled back or shrunk file %d", ErrOwnershipLost, info.File)
	}
	if err := attachment.CheckRetentionID(client); err != nil {
		return err
	}
	if info.Attachment == 0 && !client.Stock && info.Access&ShareWrite != 0 {
		// Release 0.2.0 continues to read through an open whose AttachImage has failed.
		attachment, _ = s.findOwnedAttachment(info.File, client.Host, open.Owner)
	}
	if attachment.Role != RoleRevoked {
		return nil
	}
	file, _ := s.files.Get(info.File)
	return newRevokedError(file.Image)
}

// AttachImage is OpenAttachment for release 0.2.0 and cluster version 1. A new
// attachment has RoleLegacy. Resuming a barred one fails with ErrOwnershipLost.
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
		return Attachment{}, newRevokedError(file.Image)
	}
	if !found {
		if attachment, err = s.createAttachment(file, client.Host, c.Owner); err != nil {
			return Attachment{}, err
		}
	}
	attachment.Instance = ""
	return s.bindAttachment(attachment, c.Client, c.Open)
}

// bindAttachment stores attachment as attached to client and, unless it is zero, to openID.
func (s *State) bindAttachment(attachment Attachment, client base.ClientID, openID StateID) (Attachment, error) {
	s.attachedClients.Delete(attachment.Client, attachment.ID)
	opener, _ := s.clients.Get(client)
	if s.IsSourceRestart(attachment, client) {
		s.recordSourceRestart(attachment)
	}
	attachment.Client, attachment.RetentionID, attachment.IsOpenLost = client, opener.RetentionID, false
	s.storeAttachment(attachment)
	s.attachedClients.Set(client, attachment.ID, attachment.File)
	if openID.Number != 0 {
		open, err := s.getOpen(client, attachment.File, StateID{Number: openID.Number})
		if err != nil {
			return Attachment{}, err
		}
		open.Attachment = attachment.ID
		s.opens.Set(attachment.File, open.StateID.Number, open)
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

// ownerDigest is all that remains of an evicted attachment. It keeps the owner revoked.
type ownerDigest uint64

// maxEvictedOwnersPerImage bounds the digests. An owner that has none is still refused by OpenAttachment.MustResume.
const maxEvictedOwnersPerImage = 4 * MaxAttachmentsPerImage

func newOwnerDigest(host, owner string) ownerDigest {
	sum := sha256.Sum256([]byte(host + "\x00" + owner))
	return ownerDigest(binary.BigEndian.Uint64(sum[:]))
}

func (s *State) isEvicted(file base.FileID, host, owner string) bool {
	_, found := s.evictedOwners.Get(file, newOwnerDigest(host, owner))
	return found
}

// createAttachment numbers a new attachment. At the limit it evicts the oldest
// detached one other than a member, whose user may be waiting to reconnect.
func (s *State) createAttachment(file File, host, owner string) (Attachment, error) {
	if s.isEvicted(file.ID, host, owner) {
		return Attachment{}, newRevokedError(file.Image)
	}
	if existing := s.attachments.Values(file.ID); len(existing) >= MaxAttachmentsPerImage {
		index := slices.IndexFunc(existing, func(other Attachment) bool {
			return other.Client == 0 && other.ID != file.Image.Writer && other.Role != RoleDestination
		})
		if index < 0 {
			return Attachment{}, fmt.Errorf("%w: %d attachments per image", ErrLimit, MaxAttachmentsPerImage)
		}
		s.deleteAttachment(existing[index])
		if digests := s.evictedOwners.Keys(file.ID); len(digests) >= maxEvictedOwnersPerImage && s.hasRoles() {
			s.evictedOwners.Delete(file.ID, digests[0])
		}
		s.evictedOwners.Set(file.ID, newOwnerDigest(existing[index].Host, existing[index].Owner), None{})
	}
	if err := s.checkHostLimit(host, ResourceAttachments, 1); err != nil {
		return Attachment{}, err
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
	s.endAttachment(attachment)
	s.evictedOwners.Delete(c.File, newOwnerDigest(client.Host, c.Owner))
	return None{}, nil
}

// detach separates attachment from its client. Its owner, if it has one, can resume it.
func (s *State) detach(attachment Attachment) {
	if attachment.Owner == "" {
		s.endAttachment(attachment)
		return
	}
	s.attachedClients.Delete(attachment.Client, attachment.ID)
	attachment.Client = 0
	s.storeAttachment(attachment)
}

// detachFromLostClient is detach for a client that is deleted with the image open. Its next incarnation answers for the attachment.
func (s *State) detachFromLostClient(attachment Attachment, client Client) {
	if s.hasRoles() {
		attachment.Instance = client.getOwnerID()
	}
	attachment.IsOpenLost = s.outlivesClient(client)
	s.claimLostAttachment(attachment, client)
	s.detach(attachment)
}

// endAttachment deletes an attachment whose user cannot return.
func (s *State) endAttachment(attachment Attachment) {
	s.deleteAttachment(attachment)
	s.recordEndedGuest(attachment)
	if file, found := s.files.Get(attachment.File); found && s.hasRoles() && file.Image.Writer == attachment.ID {
		s.transferImage(&file, 0, file.Image.Host, "")
	}
}

// markAttachmentFenced records that layout has been revoked.
func (s *State) markAttachmentFenced(layout Layout) {
	if attachment, found := s.attachments.Get(layout.File, layout.Attachment); found && s.hasRoles() && len(layout.Write) > 0 {
		attachment.WasFenced = true
		if s.GetClusterVersion() >= base.ClusterVersion8 {
			attachment.FenceCount++
		}
		s.storeAttachment(attachment)
	}
}

// ConfirmReplay clears WasFenced after a sync of the attachment's user, unless another fence has followed the start of that sync.
type ConfirmReplay struct {
	File       base.FileID
	Attachment base.AttachmentID
	// FenceCount is the attachment's from before the sync.
	FenceCount uint32
}

func (c ConfirmReplay) apply(s *State) (None, error) {
	if attachment, found := s.attachments.Get(c.File, c.Attachment); found && attachment.FenceCount == c.FenceCount {
		attachment.WasFenced = false
		s.storeAttachment(attachment)
	}
	return None{}, nil
}

func (s *State) deleteAttachment(attachment Attachment) {
	s.attachedClients.Delete(attachment.Client, attachment.ID)
	s.attachments.Delete(attachment.File, attachment.ID)
	s.recordWriterEnd(attachment)
}

func newRevokedError(image Image) error {
	return fmt.Errorf("%w: image %q belongs to a newer attachment on host %q", ErrOwnershipLost, image.Name, image.Host)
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
