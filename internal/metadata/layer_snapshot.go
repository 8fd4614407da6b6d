package metadata

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/mutation"
)

// A snapshot of an image is a read-only File without extents or a directory entry. The root directory
// resolves IMAGE@SNAPSHOT to it, so hosts open, read and return it like any other file.

const (
	snapshotSeparator = "@"
	// maxSnapshotUsagePercent leaves space for the overwrites that follow a snapshot.
	maxSnapshotUsagePercent = 90
)

// Snapshot is the file of a snapshot.
type Snapshot struct {
	File
	Name    string
	ImageID base.FileID
}

// GetSnapshot returns the snapshot whose file has the given id.
func (s *State) GetSnapshot(id base.FileID) (Snapshot, error) {
	file, err := s.GetFile(id)
	if err == nil && !file.IsSnapshot() {
		err = fmt.Errorf("%w: file %d is not a snapshot", ErrWrongType, id)
	}
	return Snapshot{file, file.Layering.SnapshotName, s.GetLayer(file.Layering.Layer).File}, err
}

// ListSnapshots returns the snapshots of an image, oldest first.
func (s *State) ListSnapshots(image base.FileID) (snapshots []Snapshot) {
	for _, id := range s.snapshotsByName.Scan(image) {
		snapshot, _ := s.GetSnapshot(id)
		snapshots = append(snapshots, snapshot)
	}
	slices.SortFunc(snapshots, func(a, b Snapshot) int { return cmp.Compare(a.ID, b.ID) })
	return snapshots
}

// FindSnapshot returns the snapshot that spec names.
func (s *State) FindSnapshot(spec SnapshotSpec) (File, bool) {
	id, _ := s.snapshotsByName.Get(spec.Image, spec.Name)
	return s.files.Get(id)
}

// findSnapshotEntry resolves IMAGE@SNAPSHOT. An image from before snapshots may have the separator in its name.
func (s *State) findSnapshotEntry(directory base.FileID, name string) (File, bool) {
	index := strings.LastIndex(name, snapshotSeparator)
	if index < 0 {
		return File{}, false
	}
	entry, _ := s.entriesByName.Get(directory, name[:index])
	return s.FindSnapshot(SnapshotSpec{Image: entry.File, Name: name[index+len(snapshotSeparator):]})
}

// checkNotSnapshot refuses every change of a snapshot, except those of this file's commands.
func (f File) checkNotSnapshot() error {
	if f.IsSnapshot() {
		return fmt.Errorf("%w: %q is a snapshot, which is read-only", ErrPermission, f.Image.Name)
	}
	return nil
}

// checkNoSnapshots precedes the removal of an image's name.
func (s *State) checkNoSnapshots(file File) error {
	if count := len(s.snapshotsByName.Keys(file.ID)); count > 0 {
		return fmt.Errorf("%w: image %q has %d snapshots; delete them first with 'fencefs snapshot purge'", ErrLayered, file.Image.Name, count)
	}
	return nil
}

// checkNewSnapshotName returns the full name of a snapshot that image may get.
func (s *State) checkNewSnapshotName(image File, name string) (string, error) {
	fullName := image.Image.Name + snapshotSeparator + name
	if name == "" || strings.Contains(name, snapshotSeparator) {
		return "", fmt.Errorf("%w %q: a snapshot's name is not empty and has no %q", ErrBadName, name, snapshotSeparator)
	}
	if err := base.CheckImageName(fullName); err != nil {
		return "", fmt.Errorf("%w: %w", ErrBadName, err)
	}
	_, isEntry := s.entriesByName.Get(RootID, fullName)
	if _, isSnapshot := s.FindSnapshot(SnapshotSpec{Image: image.ID, Name: name}); isEntry || isSnapshot {
		return "", fmt.Errorf("%q %w", fullName, ErrExists)
	}
	return fullName, nil
}

// SnapshotSpec names a snapshot of Image. Name is the part after the separator.
type SnapshotSpec struct {
	Image base.FileID
	Name  string
	// ContentID is that of the snapshot which a new one equals, or 0.
	ContentID base.ContentID `since:"8"`
	// Writer, unless 0, must be the last writer of the image. Otherwise a rollback or a guest may have changed what it wrote.
	Writer base.AttachmentID `since:"8"`
	// IncludesGuest requires that each other disk of the image's guest is in the group, or equals its snapshot of that name.
	IncludesGuest bool `since:"8"`
}

// HasSnapshots reports whether the command with verifier has created all of specs.
func (s *State) HasSnapshots(specs []SnapshotSpec, verifier *Verifier) bool {
	return verifier != nil && !slices.ContainsFunc(specs, func(spec SnapshotSpec) bool {
		file, _ := s.FindSnapshot(spec)
		return !file.wasCreatedWith(*verifier)
	})
}

// checkNewSnapshot returns the image of spec, if nothing but its layouts prevents the snapshot.
func (s *State) checkNewSnapshot(spec SnapshotSpec) (image File, err error) {
	if image, err = s.getRegularFile(spec.Image); err != nil {
		return image, err
	}
	if !image.IsImage {
		return image, fmt.Errorf("%w: file %d is shared, and only an image with a single writer can have them", ErrLayered, image.ID)
	}
	if spec.Writer != 0 && spec.Writer != image.Content.Generation.Writer {
		return image, fmt.Errorf("%w: attachment %d is no longer the writer of image %q, which may have changed since", ErrInvalid, spec.Writer, image.Image.Name)
	}
	if spec.Writer == 0 { // Only the import itself knows that it has applied its whole stream.
		if err := s.checkNotImported(image.ID, ErrInUse); err != nil {
			return image, err
		}
	}
	if len(s.snapshotsByName.Keys(image.ID)) >= MaxSnapshotsPerImage {
		return image, fmt.Errorf("%w: image %q has %d snapshots", ErrLimit, image.Image.Name, MaxSnapshotsPerImage)
	}
	for _, id := range s.ListFileAndHandleUnits(image) {
		if unit, _ := s.units.Get(id); unit.Draining || unit.Conversion != ConversionNone {
			return image, fmt.Errorf("%w: unit %q of image %q is being drained or converted; wait for that", ErrLayered, unit.Name, image.Image.Name)
		}
	}
	_, err = s.checkNewSnapshotName(image, spec.Name)
	return image, cmp.Or(image.checkNotSnapshot(), err, s.checkAvailable(image), s.checkHandleUnitsReady(image), s.checkLayersAtRest(image.ID))
}

func (s *State) checkSpaceForSnapshot(id base.UnitID) error {
	if space := s.GetUnitSpace(id); space.Allocated >= space.Total/100*maxSnapshotUsagePercent {
		unit, _ := s.units.Get(id)
		return fmt.Errorf("%w: unit %q is at least %d%% full, and the overwrites after a snapshot need space", ErrNoSpace, unit.Name, maxSnapshotUsagePercent)
	}
	return nil
}

// checkAnyUnitSupportsLayers precedes the snapshot of an image without extents, which can then get them only on such a unit.
func (s *State) checkAnyUnitSupportsLayers() error {
	if !slices.ContainsFunc(s.listAllocatableUnits(), func(unit Unit) bool { return unit.checkSupportsLayers() == nil }) {
		const format = "%w: no unit could store its writes after a snapshot; add one of the cluster's own, of at most %d bytes"
		return fmt.Errorf(format, ErrLayered, uint64(base.MaxLayeredUnitSize))
	}
	return nil
}

// PrepareSnapshots adds the next head of each image, and returns those layers. An image without
// layers also gets the one to freeze. The caller puts them on the units, and applies CommitSnapshots or AbandonLayers.
type PrepareSnapshots struct {
	Specs []SnapshotSpec
}

// PreparedSnapshot is one snapshot between PrepareSnapshots and CommitSnapshots.
type PreparedSnapshot struct {
	SnapshotSpec
	Frozen, Head LayerID
}

func (c PrepareSnapshots) apply(s *State) (prepared []PreparedSnapshot, err error) {
	if len(c.Specs) == 0 || len(c.Specs) > MaxImagesPerGroup {
		return nil, fmt.Errorf("%w: a group has 1 to %d images, not %d", ErrInvalid, MaxImagesPerGroup, len(c.Specs))
	}
	if err := s.checkGuestGroup(c.Specs); err != nil {
		return nil, err
	}
	for index, spec := range c.Specs {
		image, err := s.checkNewSnapshot(spec)
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(c.Specs[:index], func(other SnapshotSpec) bool { return other.Image == spec.Image }) {
			return nil, fmt.Errorf("%w: the group has image %q twice", ErrInvalid, image.Image.Name)
		}
		frozen, head, err := s.prepareHead(image)
		if err != nil {
			return nil, fmt.Errorf("image %q: %w", image.Image.Name, err)
		}
		prepared = append(prepared, PreparedSnapshot{spec, frozen.ID, head.ID})
	}
	return prepared, nil
}

func (s *State) prepareHead(image File) (frozen, head Layer, err error) {
	if image.IsLayered() {
		frozen, err = s.assignHandles(s.GetLayer(image.Layering.Layer), s.usage.Keys(image.ID))
	} else {
		frozen, err = s.addLayer(image.ID, 0, s.usage.Keys(image.ID))
	}
	for _, unit := range frozen.ListUnits() {
		err = cmp.Or(err, s.checkSpaceForSnapshot(unit))
	}
	if len(frozen.Handles) == 0 && s.GetClusterVersion() >= base.ClusterVersion8 {
		err = cmp.Or(err, s.checkAnyUnitSupportsLayers())
	}
	if err == nil {
		head, err = s.addLayer(image.ID, frozen.ID, nil)
	}
	return frozen, head, err
}

// CommitSnapshots freezes the heads of a group at once. Every layout of its images conflicts. The caller has
// flushed the layers' units since the last of those ended, and has held the images against mediated I/O.
type CommitSnapshots struct {
	Snapshots []PreparedSnapshot
	Verifier  *Verifier
}

func (c CommitSnapshots) apply(s *State) (None, error) {
	var specs []SnapshotSpec
	for _, prepared := range c.Snapshots {
		if err := s.commitSnapshot(prepared, c.Verifier); err != nil {
			return None{}, err
		}
		specs = append(specs, prepared.SnapshotSpec)
	}
	return None{}, s.checkGuestGroup(specs)
}

func (s *State) commitSnapshot(prepared PreparedSnapshot, verifier *Verifier) error {
	image, err := s.checkNewSnapshot(prepared.SnapshotSpec)
	if !mutation.IsDisabled(mutation.RecallBeforeSnapshot) {
		err = cmp.Or(err, s.CheckNoLayouts(prepared.Image))
	}
	if err = cmp.Or(err, s.checkTail(image, MaxFileSize), s.checkPreparedHead(image, prepared)); err != nil {
		return err
	}
	snapshot := s.addSnapshot(image, prepared.SnapshotSpec, prepared.Frozen, verifier)
	s.recordCopySnapshot(image, snapshot.ID)
	if s.GetClusterVersion() >= base.ClusterVersion8 {
		image.IsWatched, snapshot.Layering.ImageChange = true, image.Change
		s.files.Set(snapshot.ID, snapshot)
	}
	s.setLayerStatus(prepared.Head, LayerLive, 0)
	image.Layering.Layer, image.Layering.PlainFrom = prepared.Head, prepared.Head
	image.Image.HasPartialImport = false // An import ends with its snapshot.
	s.files.Set(image.ID, image)
	return nil
}

// addSnapshot creates the file that reads layer frozen of image.
func (s *State) addSnapshot(image File, spec SnapshotSpec, frozen LayerID, verifier *Verifier) File {
	s.last.File++
	snapshot := File{
		ID: s.last.File, Type: TypeRegular, Mode: image.Mode &^ 0o222, UID: image.UID, GID: image.GID, LinkCount: 1, Size: image.Size,
		AccessTime: s.now, ModifyTime: s.now, CreateTime: s.now, CreateVerifier: verifier, HomeUnit: image.HomeUnit, Placement: image.Placement, SectorSize: image.SectorSize,
		IsImage: true, Image: Image{Name: image.Image.Name + snapshotSeparator + spec.Name}, HasHashedSerial: true,
		Layering: Layering{Layer: frozen, SnapshotName: spec.Name, ContentID: cmp.Or(spec.ContentID, s.computeContentID(s.last.File))},
	}
	s.storeChanged(&snapshot)
	s.snapshotsByName.Set(image.ID, spec.Name, snapshot.ID)
	s.setLayerStatus(frozen, LayerLive, snapshot.ID)
	s.recordSnapshotNameChange()
	return snapshot
}

// checkPreparedHead fails with ErrLayersChanged if image has another head, or storage on a further unit, since PrepareSnapshots.
func (s *State) checkPreparedHead(image File, prepared PreparedSnapshot) error {
	head, err := s.getPreparedLayer(prepared.Head)
	if !image.IsLayered() && err == nil {
		_, err = s.getPreparedLayer(prepared.Frozen)
	}
	if err != nil {
		return err
	}
	if head.File != image.ID || head.Parent != prepared.Frozen || image.IsLayered() && image.Layering.Layer != prepared.Frozen {
		return fmt.Errorf("%w: layer %d is not under the head of image %q", ErrLayersChanged, head.ID, image.Image.Name)
	}
	for unit := range s.usage.Scan(image.ID) {
		if _, found := head.FindHandle(unit); !found {
			return fmt.Errorf("%w: image %q has spilled to unit %d", ErrLayersChanged, image.Image.Name, unit)
		}
	}
	return nil
}

// recordSnapshotNameChange makes clients drop the results of their lookups in the root directory.
func (s *State) recordSnapshotNameChange() {
	root, _ := s.files.Get(RootID)
	s.storeModified(&root)
}

// getUnusedSnapshot fails with ErrInUse if a snapshot is open, unless force is set.
func (s *State) getUnusedSnapshot(id base.FileID, force bool) (Snapshot, error) {
	snapshot, err := s.GetSnapshot(id)
	if err != nil || force {
		return snapshot, err
	}
	if err := s.checkDataUnused(snapshot.File); err != nil {
		return snapshot, fmt.Errorf("snapshot %q: %w", snapshot.Image.Name, err)
	}
	return snapshot, nil
}

// DeleteSnapshot deletes the file of a snapshot. ReclaimFile hides its layer once that has no layout. Its clones keep their data.
type DeleteSnapshot struct {
	File base.FileID
	// Force deletes it although it is open.
	Force bool
}

func (c DeleteSnapshot) apply(s *State) (None, error) {
	snapshot, err := s.getUnusedSnapshot(c.File, c.Force)
	if err != nil {
		return None{}, err
	}
	snapshot.LinkCount = 0
	s.files.Set(c.File, snapshot.File)
	s.snapshotsByName.Delete(snapshot.ImageID, snapshot.Name)
	s.snapshotCopies.DeleteGroup(c.File)
	s.deleteOpensAndLocks(c.File)
	s.deleteIfUnreferenced(c.File)
	s.recordSnapshotNameChange()
	return None{}, nil
}

// RenameSnapshot is refused while the snapshot is open, because a reader reconnects by name.
type RenameSnapshot struct {
	File base.FileID
	Name string
}

func (c RenameSnapshot) apply(s *State) (None, error) {
	snapshot, err := s.getUnusedSnapshot(c.File, false)
	if err != nil || snapshot.Name == c.Name {
		return None{}, err
	}
	image, _ := s.files.Get(snapshot.ImageID)
	if snapshot.Image.Name, err = s.checkNewSnapshotName(image, c.Name); err != nil {
		return None{}, err
	}
	snapshot.Layering.SnapshotName = c.Name
	s.storeChanged(&snapshot.File)
	s.snapshotsByName.Delete(image.ID, snapshot.Name)
	s.snapshotsByName.Set(image.ID, c.Name, c.File)
	s.recordSnapshotNameChange()
	return None{}, nil
}

// renameSnapshots follows the rename of image. A reader of one of its snapshots refuses that, unless force is set.
func (s *State) renameSnapshots(image File, force bool) error {
	for _, listed := range s.ListSnapshots(image.ID) {
		snapshot, err := s.getUnusedSnapshot(listed.ID, force)
		if err != nil {
			return err
		}
		snapshot.Image.Name = image.Image.Name + snapshotSeparator + snapshot.Name
		if err := CheckName(snapshot.Image.Name); err != nil {
			return fmt.Errorf("snapshot %q: %w", snapshot.Name, err)
		}
		if _, found := s.entriesByName.Get(RootID, snapshot.Image.Name); found {
			return fmt.Errorf("%q %w", snapshot.Image.Name, ErrExists)
		}
		s.storeChanged(&snapshot.File)
	}
	return nil
}
