package metadata

import "github.com/fencefs/fencefs/internal/base"

// RecordGuestSize sets Image.GuestSize. It does nothing unless Attachment is the holder. Only logs of release 0.3.0 have it.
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
