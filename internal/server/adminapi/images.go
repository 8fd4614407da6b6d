package adminapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/pki"
	"github.com/fencefs/fencefs/internal/server/coordinator"
)

const (
	// detachTimeout lets an agent detach after its QEMU has exited, so that a
	// script's next command is not refused.
	detachTimeout       = time.Second
	detachRetryInterval = 50 * time.Millisecond
)

func (l leader) lookupImage(name string) (metadata.File, error) {
	file, err := l.state.Lookup(metadata.RootID, name)
	switch {
	case errors.Is(err, metadata.ErrNotFound) || err == nil && file.Type != metadata.TypeRegular:
		return file, admin.NewNotFoundError("image", name)
	case err == nil && file.IsSnapshot():
		return metadata.File{}, newConflictError(admin.CodeInvalidArgument, "%q is a snapshot, not an image; see 'fencefs snapshot --help'", name)
	}
	return file, err
}

func (l leader) lookupUnsharedImage(name string) (metadata.File, error) {
	file, err := l.lookupImage(name)
	if err == nil && !file.IsImage {
		return file, newError(http.StatusConflict, "image %q is shared, so no single host holds it", name)
	}
	return file, err
}

// retryWhileInUse repeats, for at most detachTimeout, a change that the users of file refuse.
func (l leader) retryWhileInUse(ctx context.Context, file base.FileID, change func() error) error {
	for deadline := time.Now().Add(detachTimeout); ; time.Sleep(detachRetryInterval) {
		err := change()
		if !errors.Is(err, metadata.ErrInUse) {
			return err
		}
		l.ReleaseEndedUsers(ctx, file)
		// A member outlives its client, so expiring that would only harm its host.
		hasMember := len(l.GetOwnership(file).ListAttachments(metadata.Role.IsMember)) > 0
		hasExpired := !hasMember && l.ExpireLapsedHolders(file, l.mayExpireOpen)
		if !hasExpired && time.Now().After(deadline) {
			return err
		}
	}
}

// mayExpireOpen selects the administrator's commands and the readers on Linux mounts. Any other open may be a guest's, which outlasts an outage.
func (l leader) mayExpireOpen(open metadata.Open) bool {
	client, _ := l.GetClient(open.Client)
	return client.Stock && open.Access == metadata.ShareRead || client.Host == pki.AdminIdentity.Name
}

// changeUnusedImage makes a change that would end a guest of the named image. With force it ends that guest.
func (l leader) changeUnusedImage(ctx context.Context, name string, force bool, change func() error) error {
	file, _ := l.lookupImage(name)
	err := l.retryWhileInUse(ctx, file.ID, func() error {
		err := l.checkNotInUse(name)
		// Until cluster version 8, the writer of a shared image is unknown once its client has expired.
		if isShared := file.ID != 0 && !file.IsImage; force && (err != nil || isShared) {
			err = l.revokeAttachments(ctx, file)
		}
		if err != nil {
			return err
		}
		return change()
	})
	if errors.Is(err, metadata.ErrInUse) && !force {
		return fmt.Errorf("%w; stop its guest first, or pass --force", err)
	}
	return err
}

// runIfAccepted calls change, which with force revokes the guests of images and then proposes command. A refused command must end
// no guest, so it is first applied to a copy of the state, ignoring what it would only wait for. No snapshot changes that result.
func runIfAccepted[R any](ctx context.Context, l leader, force bool, command metadata.Command[R], change func() error, images ...base.FileID) error {
	if !force {
		return change()
	}
	unlock, err := l.LockSnapshots(ctx, images...)
	if err != nil {
		return err
	}
	defer unlock()
	_, err = metadata.Execute(l.Clone(), metadata.Header{}, command)
	if _, isConflict := errors.AsType[*metadata.ConflictError](err); err != nil && !isConflict && !metadata.IsTemporary(err) {
		return err
	}
	return change()
}

func (l leader) revokeAttachments(ctx context.Context, file metadata.File) error {
	_, err := coordinator.ProposeExclusive(ctx, l.Coordinator, "revocation", file.ID, metadata.RevokeAttachments{File: file.ID})
	return err
}

func explainExistingImage(err error, name string) error {
	if errors.Is(err, metadata.ErrExists) {
		return newConflictError(admin.CodeAlreadyExists, "image %q already exists; choose another name", name)
	}
	return err
}

func (l leader) createImage(ctx context.Context, request admin.CreateImageRequest) error {
	if err := l.checkNewImageName(request.Name); err != nil {
		return err
	}
	command := metadata.CreateImage{
		Directory:  metadata.RootID,
		Name:       request.Name,
		Size:       request.SizeBytes,
		Shared:     request.IsShared,
		Pinned:     request.IsPinned,
		Placement:  metadata.Placement{ExtentSize: request.ExtentSizeBytes, Striped: request.IsStriped},
		Verifier:   encodeVerifier(request.Verifier),
		SectorSize: request.SectorSizeBytes,
	}
	return explainExistingImage(coordinator.ProposeEffect(ctx, l.Coordinator, command), request.Name)
}

func (l leader) deleteImage(ctx context.Context, request admin.DeleteImageRequest) error {
	file, err := l.lookupImage(request.Name)
	if err != nil {
		return err
	}
	command := metadata.Remove{Directory: metadata.RootID, Name: request.Name, Force: request.Force}
	return runIfAccepted(ctx, l, request.Force, command, func() error {
		return l.changeUnusedImage(ctx, request.Name, request.Force, func() error { return coordinator.ProposeEffect(ctx, l.Coordinator, command) })
	}, file.ID)
}

// checkNotInUse succeeds if name does not exist.
func (l leader) checkNotInUse(name string) (err error) {
	l.View(func(state *metadata.State) {
		if file, lookupError := state.Lookup(metadata.RootID, name); lookupError == nil {
			err = state.CheckNotInUse(file)
		}
	})
	return err
}

func (l leader) resizeImage(ctx context.Context, request admin.ResizeImageRequest) error {
	file, err := l.lookupImage(request.Name)
	if err != nil {
		return err
	}
	force := request.Force && request.AllowShrink
	command := metadata.ResizeImage{
		File: file.ID, Size: request.SizeBytes, AllowShrink: request.AllowShrink, Force: force,
	}
	resize := func() error {
		for { // One command frees a bounded number of extents.
			resized, err := coordinator.ProposeExclusive(ctx, l.Coordinator, "resize", file.ID, command)
			if errors.Is(err, metadata.ErrShrinkRefused) {
				return newError(http.StatusConflict, "image %q has more than %v; pass --allow-shrink to discard its end", request.Name, config.Size(request.SizeBytes))
			}
			if err != nil || resized.Size == request.SizeBytes {
				return err
			}
		}
	}
	if request.SizeBytes >= file.Size || request.SizeBytes%base.BlockSize != 0 {
		err = resize()
	} else if err = l.checkShrink(ctx, file, request); err == nil {
		err = runIfAccepted(ctx, l, force, command, func() error { return l.changeUnusedImage(ctx, request.Name, force, resize) }, file.ID)
	}
	l.ReportChange(file.ID)
	if err != nil {
		return err
	}
	if err := l.WaitForFrees(ctx, file.ID, base.FileRange{Start: base.FileOffset(min(file.Size, request.SizeBytes)), End: metadata.MaxFileSize}); err != nil {
		return fmt.Errorf("image %q has its new size, but a unit has yet to record its freed blocks, so a restore would bring their data back: %w", request.Name, err)
	}
	return nil
}

// checkShrink fails if a unit could not record the blocks that request frees.
func (l leader) checkShrink(ctx context.Context, file metadata.File, request admin.ResizeImageRequest) error {
	if !request.AllowShrink {
		return nil
	}
	return l.Units.CheckFreesAccepted(ctx, file.ID, base.FileRange{Start: base.FileOffset(request.SizeBytes), End: metadata.MaxFileSize})
}

func (l leader) renameImage(ctx context.Context, request admin.RenameImageRequest) error {
	source, err := l.lookupImage(request.Name)
	if err := cmp.Or(err, l.checkNewImageName(request.NewName)); err != nil {
		return err
	}
	target, err := l.lookupImage(request.NewName)
	if err == nil && !request.Overwrite && request.NewName != request.Name {
		return explainExistingImage(metadata.ErrExists, request.NewName)
	}
	force := request.Force && request.NewName != request.Name
	command := metadata.Rename{
		SourceDirectory: metadata.RootID, SourceName: request.Name,
		TargetDirectory: metadata.RootID, TargetName: request.NewName,
		NoReplace: !request.Overwrite, Force: force, InheritsSettings: strings.HasPrefix(request.Name, admin.ImportPrefix),
	}
	err = runIfAccepted(ctx, l, force, command, func() error { return l.renameUnusedImage(ctx, source, command, request.CompletesImport) }, source.ID, cmp.Or(target.ID, source.ID))
	return explainExistingImage(err, request.NewName)
}

func (l leader) renameUnusedImage(ctx context.Context, source metadata.File, command metadata.Rename, completesImport bool) error {
	l.ReleaseEndedUsers(ctx, source.ID) // The readers of its snapshots refuse only the rename itself.
	// A guest reconnects to its image by name.
	err := l.changeUnusedImage(ctx, command.SourceName, command.Force, func() error { return nil })
	if err != nil {
		return err
	}
	// An import ends with a rename. The image must not be pinned to, or taken over from, the administrator.
	if source.Image.Host == pki.AdminIdentity.Name {
		move := metadata.MoveImage{File: source.ID, CompletesImport: completesImport && source.Image.HasPartialImport}
		if _, err := coordinator.ProposeExclusive(ctx, l.Coordinator, "import", source.ID, move); err != nil {
			return err
		}
	}
	return l.changeUnusedImage(ctx, command.TargetName, command.Force, func() error { return coordinator.ProposeEffect(ctx, l.Coordinator, command) })
}

func (l leader) moveImage(ctx context.Context, request admin.MoveImageRequest) error {
	file, err := l.lookupUnsharedImage(request.Name)
	if err != nil {
		return err
	}
	if _, err := l.lookupHost(request.Host); err != nil {
		return err
	}
	ownership := l.GetOwnership(file.ID)
	isSourceOnHost := ownership.IsSourceOn(request.Host)
	if isSourceOnHost && !request.Force { // Its destination may have ended only just now.
		_, err = l.AskMembers(ctx, file.ID)
		if err != nil {
			return err
		}
	}
	command := metadata.MoveImage{File: file.ID, Host: request.Host, Force: isSourceOnHost && request.Force}
	_, err = coordinator.ProposeExclusive(ctx, l.Coordinator, "move to "+request.Host, file.ID, command)
	return err
}

func (l leader) pinImage(ctx context.Context, request admin.PinImageRequest) error {
	file, err := l.lookupUnsharedImage(request.Name)
	if err != nil {
		return err
	}
	err = l.retryWhileInUse(ctx, file.ID, func() error { return propose(l, metadata.PinImage{File: file.ID, Pinned: request.IsPinned}) })
	if errors.Is(err, metadata.ErrInUse) {
		return fmt.Errorf("%w; finish or cancel its migration first", err)
	}
	return err
}

func (l leader) relocateImage(ctx context.Context, request admin.RelocateImageRequest) (progress admin.RelocationProgress, err error) {
	file, err := l.lookupImage(request.Name)
	if err != nil {
		return progress, err
	}
	unit, err := l.state.LookupUnit(request.Unit)
	if err != nil && (request.Unit != "" || !request.Flatten) {
		return progress, admin.NewNotFoundError("unit", request.Unit)
	}
	err = l.leaveLostHomes(ctx, false, file.ID)
	if err != nil {
		return progress, err
	}
	command := metadata.BeginRelocation{File: file.ID, Destination: unit.ID, Flattens: request.Flatten && file.IsClone()}
	if !command.Flattens && unit.ID == 0 { // A repeated request succeeds.
		return progress, nil
	}
	if err := l.abandonPlannedMove(file.ID, request.Name); err != nil {
		return progress, err
	}
	_, err = l.RelocateBatch(ctx, command)
	l.View(func(state *metadata.State) {
		if file.IsLayered() {
			progress.RemainingBytes = state.GetRemainingBytes(command)
		} else {
			progress.RemainingBytes = state.GetBytesOutsideUnit(file.ID, unit.ID)
		}
	})
	return progress, err
}

func (l leader) watchImage(ctx context.Context, request admin.NameRequest) (admin.ImageVersion, error) {
	file, err := l.lookupImageOrSnapshot(request.Name)
	if err == nil && file.IsSnapshot() {
		return admin.ImageVersion{ID: file.ID, IsSnapshot: true}, nil
	}
	if err == nil && file.Image.HasPartialImport { // The refusal of an open has no text.
		err = fmt.Errorf("%w: %s", metadata.ErrInUse, file.DescribeImport())
	}
	if err == nil {
		file, err = coordinator.ProposeExclusive(ctx, l.Coordinator, "export", file.ID, metadata.WatchFile{File: file.ID})
	}
	return admin.ImageVersion{ID: file.ID, Change: file.Change}, err
}
