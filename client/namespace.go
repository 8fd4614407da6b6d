package client

import (
	"context"
	"crypto/rand"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"github.com/fencefs/fencefs/client/internal/retry"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/nfs/nfsclient"
)

// CreateOptions modify Create.
type CreateOptions struct {
	// Size is the initial size in bytes. It takes no storage.
	Size int64
	// Shared creates an ordinary file, which many hosts may write and which writes extend, instead of an image.
	Shared bool
}

// FileInfo describes a file, image or directory.
type FileInfo struct {
	Name        string
	Size        int64
	IsDirectory bool
}

func newFileInfo(name string, attributes nfsclient.Attributes) FileInfo {
	return FileInfo{name, int64(attributes.Size), attributes.Type == nfsv4.NF4DIR}
}

func newPathError(operation, name string, err error) error {
	if err == nil {
		return nil
	}
	return &fs.PathError{Op: operation, Path: name, Err: translateError(err)}
}

// callServer repeats call, in the current session, until its error is not transient.
func (c *Client) callServer(ctx context.Context, call func(*nfsclient.Session) error) error {
	return retry.Do(ctx, func() error {
		current, err := c.sessions.WaitForEpoch(ctx)
		if err != nil {
			return err
		}
		return call(current.Server)
	})
}

// resolvePath looks up a slash-separated path from the root directory.
func (c *Client) resolvePath(ctx context.Context, name string) (nfsclient.Attributes, error) {
	attributes := nfsclient.Attributes{Type: nfsv4.NF4DIR, File: c.root}
	if err := c.waitForCancelledChanges(ctx); err != nil {
		return attributes, err
	}
	for component := range strings.FieldsFuncSeq(path.Clean("/"+name), func(r rune) bool { return r == '/' }) {
		directory := attributes.File
		if err := c.callServer(ctx, func(session *nfsclient.Session) (err error) {
			attributes, err = session.Lookup(ctx, directory, component)
			return err
		}); err != nil {
			return attributes, err
		}
	}
	return attributes, nil
}

// changeEntry calls change with the directory and the last component of name.
func (c *Client) changeEntry(ctx context.Context, operation, name string, change func(*nfsclient.Session, base.FileID, string) error) error {
	directoryName, entryName := path.Split(path.Clean("/" + name))
	directory, err := c.resolvePath(ctx, directoryName)
	if err == nil {
		err = c.callServer(ctx, func(session *nfsclient.Session) error {
			return c.runChange(ctx, func() error { return change(session, directory.File, entryName) })
		})
	}
	return newPathError(operation, name, err)
}

// runChange returns when ctx ends, but change continues until it is answered, since a server may already have it.
func (c *Client) runChange(ctx context.Context, change func() error) error {
	var err error
	answered := make(chan struct{})
	go func() {
		defer close(answered)
		err = change()
	}()
	select {
	case <-answered:
		return err
	case <-ctx.Done():
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.cancelledChanges = append(slices.DeleteFunc(slices.Clone(c.cancelledChanges), isClosed), answered)
		return context.Cause(ctx)
	}
}

// waitForCancelledChanges precedes every use of a path, so that no cancelled change takes effect after a later call.
func (c *Client) waitForCancelledChanges(ctx context.Context) error {
	c.mutex.Lock()
	changes := c.cancelledChanges
	c.mutex.Unlock()
	for _, answered := range changes {
		select {
		case <-answered:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

// Create creates an image or an ordinary file. It fails if name exists.
func (c *Client) Create(ctx context.Context, name string, options CreateOptions) error {
	if options.Size < 0 {
		return newPathError("create", name, fmt.Errorf("size %d: %w", options.Size, ErrOutOfRange))
	}
	var verifier [8]byte
	rand.Read(verifier[:])
	return c.changeEntry(ctx, "create", name, func(session *nfsclient.Session, directory base.FileID, entry string) error {
		switch {
		case !options.Shared && directory == c.root:
			return session.Companion.CreateImage(c.lifetime, session.ClientID, entry, uint64(options.Size), false, verifier)
		case options.Shared:
			return session.CreateFile(c.lifetime, directory, entry, base.FileOffset(options.Size))
		}
		return fmt.Errorf("%w: an image must be in the root directory", fs.ErrInvalid)
	})
}

// CreateDirectory creates a directory, whose parent must exist.
func (c *Client) CreateDirectory(ctx context.Context, name string) error {
	return c.changeEntry(ctx, "mkdir", name, func(session *nfsclient.Session, directory base.FileID, entry string) error {
		return session.CreateDirectory(c.lifetime, directory, entry)
	})
}

// Remove deletes a file, an image or an empty directory.
func (c *Client) Remove(ctx context.Context, name string) error {
	return c.changeEntry(ctx, "remove", name, func(session *nfsclient.Session, directory base.FileID, entry string) error {
		return session.Remove(c.lifetime, directory, entry)
	})
}

// Stat describes name as the server knows it, that is, without unsynced writes.
func (c *Client) Stat(ctx context.Context, name string) (FileInfo, error) {
	attributes, err := c.resolvePath(ctx, name)
	if err != nil {
		return FileInfo{}, newPathError("stat", name, err)
	}
	return newFileInfo(path.Base(name), attributes), nil
}

// ReadDirectory lists a directory, sorted by name. The root is "" or "/".
func (c *Client) ReadDirectory(ctx context.Context, name string) ([]FileInfo, error) {
	var entries []nfsclient.Entry
	directory, err := c.resolvePath(ctx, name)
	if err == nil {
		err = c.callServer(ctx, func(session *nfsclient.Session) (err error) {
			entries, err = session.ReadDirectory(ctx, directory.File)
			return err
		})
	}
	if err != nil {
		return nil, newPathError("readdir", name, err)
	}
	infos := make([]FileInfo, len(entries))
	for index, entry := range entries {
		infos[index] = newFileInfo(entry.Name, entry.Attributes)
	}
	slices.SortFunc(infos, func(a, b FileInfo) int { return strings.Compare(a.Name, b.Name) })
	return infos, nil
}
