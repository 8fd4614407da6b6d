package metadata

import "github.com/fencefs/fencefs/internal/base"

// LimitImage changes the limits of an image or ordinary file. A nil field is left unchanged.
type LimitImage struct {
	File                 base.FileID
	IOPS, BytesPerSecond *uint64
}

func (c LimitImage) apply(s *State) (File, error) {
	file, err := s.getRegularFile(c.File)
	if err != nil {
		return file, err
	}
	assignIfSet(&file.Limits.IOPS, c.IOPS)
	assignIfSet(&file.Limits.BytesPerSecond, c.BytesPerSecond)
	s.files.Set(file.ID, file)
	return file, nil
}
