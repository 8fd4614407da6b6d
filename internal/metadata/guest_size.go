package metadata

import "github.com/fencefs/fencefs/internal/base"

// RecordGuestSize sets Image.GuestSize. It does nothing unless Attachment is the holder.
type RecordGuestSize struct {
	File       base.FileID
	Attachment base.AttachmentID
	Size       uint64
}

func (c RecordGuestSize) apply(s *State) (None, error) {
	ownership := s.GetOwnership(c.File)
	if ownership.GetRole(c.Attachment) == RoleHolder {
		ownership.GuestSize = c.Size
		s.storeOwnership(c.File, ownership)
	}
	return None{}, nil
}

// GetInheritedGuestSize returns the GuestSize of the holder whose guest attachment id continues. A restore has taken the image at its open.
func (o *Ownership) GetInheritedGuestSize(id base.AttachmentID) uint64 {
	if o.GetRole(id) == RoleHolder {
		return o.PreviousGuestSize
	}
	return o.GuestSize
}
