package adminapi

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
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
	if errors.Is(err, metadata.ErrNotFound) || err == nil && file.Type != metadata.TypeRegular {
		return file, admin.NewNotFoundError("image", name)
	}
	return file, err
}

func (l leader) lookupUnsharedImage(name string) (metadata.File, error) {
	file, err := l.lookupImage(name)
	if err == nil && !file.IsImage {
		return file, fmt.Errorf("image %q is shared, so no single host holds it", name)
	}
	return file, err
}

// retryWhileInUse repeats, for at most detachTimeout, a change that the users of file refuse.
func (l leader) retryWhileInUse(file base.FileID, change func() error) error {
	for deadline := time.Now().Add(detachTimeout); ; time.Sleep(detachRetryInterval) {
		err := change()
		if !errors.Is(err, metadata.ErrInUse) {
			return err
		}
		if !l.ExpireLapsedHolders(file) && time.Now().After(deadline) {
			return fmt.Errorf("%w; stop its guest first", err)
		}
	}
}

func explainExistingImage(err error, name string) error {
	if errors.Is(err, metadata.ErrExists) {
		return fmt.Errorf("image %q already exists; choose another name", name)
	}
	return err
}

func (l leader) createImage(_ context.Context, request admin.CreateImageRequest) error {
	command := metadata.CreateImage{
		Directory: metadata.RootID,
		Name:      request.Name,
		Size:      request.SizeBytes,
		Shared:    request.IsShared,
		Pinned:    request.IsPinned,
		Placement: metadata.Placement{ExtentSize: request.ExtentSizeBytes, Striped: request.IsStriped},
	}
	if request.Verifier != 0 {
		command.Verifier = (*metadata.Verifier)(binary.BigEndian.AppendUint64(nil, request.Verifier))
	}
	return explainExistingImage(propose(l, command), request.Name)
}

func (l leader) deleteImage(_ context.Context, request admin.NameRequest) error {
	file, err := l.lookupImage(request.Name)
	if err != nil {
		return err
	}
	return l.retryWhileInUse(file.ID, func() error {
		if err := l.checkNotInUse(request.Name); err != nil {
			return err
		}
		return propose(l, metadata.Remove{Directory: metadata.RootID, Name: request.Name})
	})
}

// checkNotInUse fails if name is an attached image, or a shared one that is open.
func (l leader) checkNotInUse(name string) (err error) {
	l.View(func(state *metadata.State) {
		file, lookupError := state.Lookup(metadata.RootID, name)
		if lookupError == nil && (!file.IsImage || len(listAttachedHosts(state, file)) > 0) {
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
	return l.retryWhileInUse(file.ID, func() error {
		command := metadata.ResizeImage{File: file.ID, Size: request.SizeBytes, AllowShrink: request.AllowShrink}
		for { // One command frees a bounded number of extents.
			resized, err := coordinator.ProposeExclusive(ctx, l.Coordinator, "resize", file.ID, command)
			if errors.Is(err, metadata.ErrShrinkRefused) {
				return fmt.Errorf("image %q has more than %v; pass --allow-shrink to discard its end", request.Name, config.Size(request.SizeBytes))
			}
			if err != nil || resized.Size == request.SizeBytes {
				return err
			}
		}
	})
}

func (l leader) renameImage(ctx context.Context, request admin.RenameImageRequest) error {
	source, err := l.lookupImage(request.Name)
	if err != nil {
		return err
	}
	// A guest reconnects to its image by name.
	if err := l.retryWhileInUse(source.ID, func() error { return l.checkNotInUse(request.Name) }); err != nil {
		return err
	}
	// An import ends with a rename. The image must not be pinned to, or taken over from, the administrator.
	if source.Image.Host == pki.AdminIdentity.Name {
		if _, err := coordinator.ProposeExclusive(ctx, l.Coordinator, "import", source.ID, metadata.MoveImage{File: source.ID}); err != nil {
			return err
		}
	}
	target, _ := l.lookupImage(request.NewName)
	return l.retryWhileInUse(target.ID, func() error {
		if err := l.checkNotInUse(request.NewName); err != nil {
			return err
		}
		return explainExistingImage(propose(l, metadata.Rename{
			SourceDirectory: metadata.RootID, SourceName: request.Name,
			TargetDirectory: metadata.RootID, TargetName: request.NewName,
			NoReplace: !request.Overwrite,
		}), request.NewName)
	})
}

func (l leader) moveImage(ctx context.Context, request admin.MoveImageRequest) error {
	file, err := l.lookupUnsharedImage(request.Name)
	if err != nil {
		return err
	}
	if _, err := l.lookupHost(request.Host); err != nil {
		return err
	}
	_, err = coordinator.ProposeExclusive(ctx, l.Coordinator, "move to "+request.Host, file.ID, metadata.MoveImage{File: file.ID, Host: request.Host})
	return err
}

func (l leader) pinImage(_ context.Context, request admin.PinImageRequest) error {
	file, err := l.lookupUnsharedImage(request.Name)
	if err != nil {
		return err
	}
	return propose(l, metadata.PinImage{File: file.ID, Pinned: request.IsPinned})
}

func (l leader) relocateImage(ctx context.Context, request admin.RelocateImageRequest) (progress admin.RelocationProgress, err error) {
	file, err := l.lookupImage(request.Name)
	if err != nil {
		return progress, err
	}
	unit, err := l.state.LookupUnit(request.Unit)
	if err != nil {
		return progress, admin.NewNotFoundError("unit", request.Unit)
	}
	_, err = l.RelocateBatch(ctx, metadata.BeginRelocation{File: file.ID, Destination: unit.ID})
	l.View(func(state *metadata.State) { progress.RemainingBytes = state.GetBytesOutsideUnit(file.ID, unit.ID) })
	return progress, err
}

func (l leader) watchImage(ctx context.Context, request admin.NameRequest) (admin.ImageVersion, error) {
	file, err := l.lookupImage(request.Name)
	if err == nil {
		file, err = coordinator.ProposeExclusive(ctx, l.Coordinator, "export", file.ID, metadata.WatchFile{File: file.ID})
	}
	return admin.ImageVersion{ID: file.ID, Change: file.Change}, err
}
