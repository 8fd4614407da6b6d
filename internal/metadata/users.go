package metadata

import (
	"fmt"
	"slices"
	"strings"

	"github.com/fencefs/fencefs/internal/base"
)

// A guest outlives its host's NFS client, which expires in an outage and is replaced at a restart of the agent.
// From cluster version 8 the opens of a native client therefore outlive it too: as Attachment.IsOpenLost, or as
// a LostOpen if they have no attachment. Only evidence ends such a record: its owner opens the file again, its
// instance answers that the user has ended, or the operator forces a change or removes the host.

// maxLostOpensPerHost is twice an agent's limit of attachments. Beyond it the oldest are forgotten.
const maxLostOpensPerHost = 1 << 14

// LostOpen is an open without an attachment, whose client was deleted before it closed the file.
type LostOpen struct {
	Number   StateNumber
	Instance ownerID
	Owner    string
}

// User is a process that has a file open, or has had it open and is not known to have ended.
type User struct {
	Host, Owner string
	// Instance is the owner of the user's clients, if it is detached.
	Instance string
	// Client answers for the user. It is zero while the user's instance has no client.
	Client Client
	// Attachment is zero for a read-only export, and for an open of an ordinary file.
	Attachment Attachment
	// LostOpen is the number of the user's LostOpen, or 0.
	LostOpen StateNumber
}

// IsDetached reports whether no client has the file open for u.
func (u User) IsDetached() bool {
	return u.LostOpen != 0 || u.Attachment.ID != 0 && u.Attachment.Client == 0
}

// MayBeGuest reports whether the records of a detached user allow that it is a guest with a writable disk.
func (u User) MayBeGuest() bool {
	if u.Attachment.ID != 0 {
		return u.Attachment.Kind == UserGuest
	}
	return !strings.HasPrefix(u.Owner, base.AnonymousOwnerPrefix) && !strings.HasPrefix(u.Owner, base.ReaderOwnerPrefix)
}

func (id ownerID) getClientOwner() string {
	_, owner, _ := strings.Cut(string(id), "\x00")
	return owner
}

// isReader reports whether u continues to read an image after a write by another user.
func (u User) isReader() bool {
	return !u.Client.Stock && (u.Attachment.ID == 0 || u.Attachment.Role == RoleReadOnly && !u.Attachment.IsRevokedByWrite)
}

// needsName is false for an open that continues after an unlink, as in POSIX, and that no later process resumes.
func (u User) needsName(file File) bool {
	return u.Attachment.ID != 0 || !u.Client.Stock && (file.IsImage || !strings.HasPrefix(u.Owner, base.AnonymousOwnerPrefix))
}

// hasUser reports whether a is a member, or has a process that has not lost the image.
func (a Attachment) hasUser() bool {
	mayRead := !a.Role.isBarred() || a.isOutdatedByWrite()
	return a.Role.IsMember() || mayRead && (a.Client != 0 || a.IsOpenLost)
}

func (s *State) recordsLostOpens() bool { return s.GetClusterVersion() >= base.ClusterVersion8 }

// outlivesClient is false for the commands of the administrator, which detect a change of their image.
func (s *State) outlivesClient(client Client) bool {
	return s.recordsLostOpens() && !client.Stock && client.Host != base.AdminHost
}

// ListUsers returns the users of a file. It alone decides whether the file is in use.
func (s *State) ListUsers(id base.FileID) (users []User) {
	file, _ := s.files.Get(id)
	for _, attachment := range s.ListAttachments(id) {
		if client, _ := s.FindAttachmentClient(attachment); attachment.hasUser() {
			users = append(users, User{Host: attachment.Host, Owner: attachment.Owner, Instance: attachment.Instance.getClientOwner(), Client: client, Attachment: attachment})
		}
	}
	for _, open := range s.opens.Scan(id) {
		if client, _ := s.clients.Get(open.Client); open.isUnattachedUser(file) {
			users = append(users, User{Host: client.Host, Owner: open.Owner, Client: client})
		}
	}
	for _, lost := range s.lostOpens.Scan(id) {
		client, _ := s.findOwnerClient(lost.Instance)
		users = append(users, User{Host: lost.Instance.getHost(), Owner: lost.Owner, Instance: lost.Instance.getClientOwner(), Client: client, LostOpen: lost.Number})
	}
	return users
}

// isUnattachedUser is false for an open of an image for writing, which permits nothing without an attachment.
func (o Open) isUnattachedUser(file File) bool {
	return o.Attachment == 0 && !o.IsRevoked && (!file.IsImage || o.Access == ShareRead)
}

// CheckNotInUse fails with ErrInUse, naming the host, if a file has a user.
func (s *State) CheckNotInUse(file File) error {
	return s.checkNoUser(file, func(User) bool { return true })
}

func (s *State) checkNoUser(file File, isSelected func(User) bool) error {
	users := s.ListUsers(file.ID)
	index := slices.IndexFunc(users, isSelected)
	switch {
	case index < 0:
		return nil
	case !file.IsImage:
		return fmt.Errorf("file is %w: open on host %q", ErrInUse, users[index].Host)
	case users[index].Attachment.ID == 0:
		return fmt.Errorf("image %q is %w: open for reading on host %q", file.Image.Name, ErrInUse, users[index].Host)
	default:
		return fmt.Errorf("image %q is %w: attached on host %q", file.Image.Name, ErrInUse, users[index].Host)
	}
}

// checkDataUnused precedes a command of the operator that discards data of file.
func (s *State) checkDataUnused(file File) error {
	if !s.recordsLostOpens() {
		return s.checkNotOpen(file)
	}
	return s.CheckNotInUse(file)
}

// checkNameUnused precedes the removal of an entry of file in directory. Guests find their images in the root directory.
func (s *State) checkNameUnused(directory base.FileID, file File) error {
	switch {
	case !s.recordsLostOpens():
		return s.checkNoGuest(file)
	case directory != RootID && !file.IsImage:
		return nil
	default:
		return s.checkNoUser(file, func(user User) bool { return user.needsName(file) })
	}
}

// checkNoOtherGuest precedes the truncation of an image by the attachment writer. A write may take the image from a silent guest, but keeps its other data.
func (s *State) checkNoOtherGuest(file File, writer base.AttachmentID) error {
	if !s.recordsLostOpens() {
		return nil
	}
	return s.checkNoUser(file, func(user User) bool {
		return user.Attachment.Kind == UserGuest && user.Attachment.Role.MayRunGuest() && user.Attachment.ID != writer
	})
}

// checkNoOtherReader precedes the truncation of an image by client, whose write revokes every other user.
func (s *State) checkNoOtherReader(file File, client base.ClientID) error {
	if !s.recordsLostOpens() || !file.IsImage {
		return nil
	}
	return s.checkNoUser(file, func(user User) bool { return user.isReader() && user.Client.ID != client })
}

// checkNoOtherNamedUser precedes the truncation of an ordinary file by client. In the root directory that may be a shared image.
func (s *State) checkNoOtherNamedUser(file File, client base.ClientID) error {
	if !s.recordsLostOpens() || file.IsImage {
		return nil
	}
	err := s.checkNoUser(file, func(user User) bool { return user.needsName(file) && user.Client.ID != client })
	if err != nil { // Only then is the directory searched.
		for _, entry := range s.entriesByName.Scan(RootID) {
			if entry.File == file.ID {
				return err
			}
		}
	}
	return nil
}

// recordLostOpens precedes the deletion of the opens of client.
func (s *State) recordLostOpens(client Client) {
	if !s.outlivesClient(client) {
		return
	}
	for _, open := range s.ListClientOpens(client.ID) {
		if file, _ := s.files.Get(open.File); open.isUnattachedUser(file) {
			s.lostOpens.Set(open.File, open.StateID.Number, LostOpen{open.StateID.Number, client.getOwnerID(), open.Owner})
			s.lostOpensByHost.Set(client.Host, open.StateID.Number, open.File)
		}
	}
	s.limitLostOpens(client.Host, maxLostOpensPerHost)
}

func (s *State) limitLostOpens(host string, maxCount int) {
	numbers := s.lostOpensByHost.Keys(host)
	for _, number := range numbers[:max(len(numbers)-maxCount, 0)] {
		file, _ := s.lostOpensByHost.Get(host, number)
		s.deleteLostOpen(file, number)
	}
}

func (s *State) deleteLostOpen(file base.FileID, number StateNumber) {
	if lost, found := s.lostOpens.Get(file, number); found {
		s.lostOpens.Delete(file, number)
		s.lostOpensByHost.Delete(lost.Instance.getHost(), number)
	}
}

func (s *State) deleteLostOpens(file base.FileID) {
	for _, number := range s.lostOpens.Keys(file) {
		s.deleteLostOpen(file, number)
	}
}

// replaceLostOpen follows an OPEN. A named owner may have moved to another instance on its host.
func (s *State) replaceLostOpen(open Open) {
	host := s.getClientHost(open.Client)
	for _, lost := range s.lostOpens.Values(open.File) {
		if lost.Owner == open.Owner && lost.Instance.getHost() == host {
			s.deleteLostOpen(open.File, lost.Number)
		}
	}
}

// ForgetLostOpen deletes a LostOpen whose instance has answered that its user has ended. It is idempotent.
type ForgetLostOpen struct {
	File   base.FileID
	Number StateNumber
}

func (c ForgetLostOpen) apply(s *State) (None, error) {
	s.deleteLostOpen(c.File, c.Number)
	return None{}, nil
}

// revokeReaders ends the read-only exports of a file whose data the operator discards. The caller ensures that it has no
// layout. A reader that has no open compares File.ReaderGeneration after its next OPEN.
func (s *State) revokeReaders(id base.FileID) {
	file, _ := s.files.Get(id)
	if !s.recordsLostOpens() || file.Type != TypeRegular {
		return
	}
	file.ReaderGeneration++
	s.files.Set(id, file)
	for _, open := range s.opens.Values(id) {
		if client, _ := s.clients.Get(open.Client); !client.Stock && open.Access == ShareRead {
			open.IsRevoked = true
			s.opens.Set(id, open.StateID.Number, open)
		}
	}
}
