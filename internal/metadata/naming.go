package metadata

import (
	"fmt"
	"hash/fnv"

	"github.com/fencefs/fencefs/internal/base"
)

// Naming dates the last rename of a file, or its last shrink by the operator. Memory that was saved
// earlier has no view of it. That is all that can be checked for a shared or read-only disk, which others may write.
type Naming struct {
	Time Timestamp
	// A rename back to the entry with FormerEntryHash restores FormerTime.
	FormerEntryHash uint64
	FormerTime      Timestamp
}

func hashEntry(directory base.FileID, name string) uint64 {
	hash := fnv.New64a()
	hash.Write(fmt.Appendf(nil, "%d/%s", directory, name))
	return hash.Sum64()
}

func (s *State) setNaming(file *File, naming Naming) {
	if s.GetClusterVersion() >= base.ClusterVersion5 {
		file.Naming = naming
	}
}

func (s *State) recordRename(file *File, c Rename, isReplacement bool) {
	naming := Naming{s.now, hashEntry(c.SourceDirectory, c.SourceName), file.Naming.Time}
	if !isReplacement && file.Naming.FormerEntryHash == hashEntry(c.TargetDirectory, c.TargetName) {
		naming.Time = file.Naming.FormerTime
	}
	s.setNaming(file, naming)
}

// CheckNaming fails with ErrNoHandoff if a file was created after saveTime, or has a later Naming.
func (s *State) CheckNaming(id base.FileID, saveTime Timestamp) error {
	file, err := s.getRegularFile(id)
	if err == nil && saveTime > UnknownSaveTime && saveTime < max(file.CreateTime, file.Naming.Time) {
		return fmt.Errorf("%w: file %d has been replaced or shrunk since the guest's memory was saved", ErrNoHandoff, id)
	}
	return err
}
