package metadata

import (
	"fmt"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
)

// maxListedPathCount bounds the size of the event of reportVersion1Extents.
const maxListedPathCount = 1000

// migrateToVersion7 converts the rows of version 6.
func (s *State) migrateToVersion7() {
	s.padImages()
	s.reportVersion1Extents()
}

// padImages grows each image to whole sectors, since a guest cannot address a partial one.
// Releases before 0.3.0 imported images at their exact size.
func (s *State) padImages() {
	var resizes []ResizeImage
	for id, file := range s.files.All() {
		if partialSize := file.Size % base.SectorSize; file.IsImage && partialSize != 0 {
			resizes = append(resizes, ResizeImage{File: id, Size: file.Size - partialSize + base.SectorSize})
		}
	}
	for _, resize := range resizes {
		file, _ := s.files.Get(resize.File)
		event := Event{Kind: EventUpgrade, Subject: file.Image.Name, Cause: fmt.Sprintf("padded from %d to %d bytes", file.Size, resize.Size)}
		if _, err := resize.apply(s); err != nil { // The bytes beyond the size await their zeroing, which only a leader can do.
			event.Cause = fmt.Sprintf("its last sector is partial; run 'fencefs image resize' with a size of %d bytes", resize.Size)
		}
		s.logEvent(event)
	}
}

// reportVersion1Extents names the files that may have extents which release 0.2.0 allocated on a
// third-party unit. A thin target may have left earlier data in their unwritten blocks.
func (s *State) reportVersion1Extents() {
	if history := s.last.History; !history.Includes(base.NoHistoryID) && !slices.Contains(history.Predecessors, base.NoHistoryID) {
		return
	}
	for _, unit := range s.ListUnits() {
		if !unit.ThirdParty || unit.Incarnation != 0 { // Units have an incarnation from version 3 on.
			continue
		}
		if paths := s.ListUnitPaths(unit.ID); len(paths) > 0 {
			s.logEvent(Event{
				Kind: EventUpgrade, Subject: unit.Name, Detail: fmt.Sprintf("%q", paths[:min(len(paths), maxListedPathCount)]),
				Cause: fmt.Sprintf("if this target is thin, blocks that %d files never wrote may hold its earlier data", len(paths)),
			})
		}
	}
}
