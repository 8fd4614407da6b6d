package metadata

import "github.com/fencefs/fencefs/internal/base"

// WatchFile returns a file whose Change stays the same until its data next changes.
// Write layouts conflict, because writes under them are not reported.
type WatchFile struct {
	File base.FileID
}

func (c WatchFile) apply(s *State) (File, error) {
	file, err := s.getRegularFile(c.File)
	if err != nil {
		return file, err
	}
	file.IsWatched = true
	s.files.Set(file.ID, file)
	return file, s.checkConflicts(c.File, func(Layout) (base.FileRange, base.IOMode) { return base.WholeFile(), base.IOModeReadWrite })
}
