package metadata

import (
	"fmt"

	"github.com/fencefs/fencefs/internal/base"
)

// GetLimits returns the limits that agents enforce on f.
func (f File) GetLimits() base.Limits {
	if f.Limits == nil {
		return base.Limits{}
	}
	return *f.Limits
}

// LimitImage changes some limits of an image or ordinary file, and keeps the others.
type LimitImage struct {
	File     base.FileID
	Settings []base.LimitSetting
}

func (c LimitImage) apply(s *State) (None, error) {
	file, err := s.getRegularFile(c.File)
	if err != nil {
		return None{}, err
	}
	limits, err := file.GetLimits().ApplySettings(c.Settings)
	if err != nil {
		return None{}, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	if file.Limits = nil; limits != (base.Limits{}) {
		file.Limits = &limits
	}
	s.files.Set(file.ID, file)
	return None{}, nil
}
