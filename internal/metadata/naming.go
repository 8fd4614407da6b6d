package metadata

import (
	"fmt"
	"hash/fnv"

	"github.com/fencefs/fencefs/internal/base"
)

// Naming dates the last rename of a file, or its last shrink by the operator, until cluster version 7.
// The agents of release 0.3.0 compare it with the time of a save.
type Naming struct {
	Time Timestamp
	// A rename back to the entry with FormerEntryHash restores FormerTime. The hash covers
	// the directory's Change, because another file may otherwise have had the name meanwhile.
	FormerEntryHash uint64
	FormerTime      Timestamp
}

func (s *State) hashEntry(directory base.FileID, name string) uint64 {
	hash := fnv.New64a()
	hash.Write(fmt.Appendf(nil, "%d/%d/%s", directory, s.getChange(directory), name))
	return hash.Sum64()
}

func (s *State) setNaming(file *File, naming Naming) {
	if s.GetClusterVersion() >= base.ClusterVersion5 && !s.recordsContent() {
		file.Naming = naming
	}
}

// recordRename follows c. targetHash is that of its target entry before it.
func (s *State) recordRename(id base.FileID, c Rename, targetHash uint64) {
	file, _ := s.files.Get(id)
	naming := Naming{s.now, s.hashEntry(c.SourceDirectory, c.SourceName), file.Naming.Time}
	if file.Naming.FormerEntryHash == targetHash {
		naming.Time = file.Naming.FormerTime
	}
	s.setNaming(&file, naming)
	s.files.Set(file.ID, file)
}

// CheckNaming fails with ErrNoHandoff if a file was created after saveTime, or has a later Naming.
func (s *State) CheckNaming(id base.FileID, saveTime Timestamp) error {
	file, err := s.getRegularFile(id)
	if err == nil && saveTime > UnknownSaveTime && saveTime < max(file.CreateTime, file.Naming.Time) {
		return fmt.Errorf("%w: file %d has been replaced or shrunk since the guest's memory was saved", ErrNoHandoff, id)
	}
	return err
}
