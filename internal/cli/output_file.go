package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/atomicfile"
)

// outputFile is a file that appears at its path only when it is complete.
type outputFile struct {
	*atomicfile.File
	path      string
	overwrite bool
}

// createOutputFile fails before any data is copied if Commit would refuse path now.
func createOutputFile(path string, overwrite bool) (output outputFile, err error) {
	if path == standardStream {
		return output, errors.New("standard output is not supported; give the path of a file")
	}
	output = outputFile{path: path, overwrite: overwrite}
	if err := output.runWithPathLocked(func() error { return nil }); err != nil {
		return output, err
	}
	atomicfile.RemoveAbandoned(path)
	if output.File, err = atomicfile.Create(path, 0o600); err != nil || overwrite {
		return output, err
	}
	if err = output.CheckLinkSupport(); err != nil {
		output.Discard()
	}
	return output, output.explainLinkError(err)
}

// Commit checks the path again, since another program may have created or locked it during a long export.
func (f outputFile) Commit() error {
	if err := f.Sync(); err != nil { // It can take long, so it precedes the check.
		return err
	}
	if f.overwrite {
		return f.runWithPathLocked(f.File.Commit)
	}
	err := f.CommitNew()
	if errors.Is(err, fs.ErrExist) {
		return f.newExistsError()
	}
	return f.explainLinkError(err)
}

func (f outputFile) explainLinkError(err error) error {
	if linkError, ok := errors.AsType[*os.LinkError](err); ok {
		return fmt.Errorf("create %s: %w; on a file system without hard links, pass --overwrite", f.path, linkError.Err)
	}
	return err
}

func (f outputFile) newExistsError() error {
	return fmt.Errorf("%s exists; pass --overwrite to replace it", f.path)
}

// runWithPathLocked calls run unless the path has a file that must not be replaced.
func (f outputFile) runWithPathLocked(run func() error) error {
	switch info, err := os.Lstat(f.path); {
	case errors.Is(err, fs.ErrNotExist):
		return run()
	case err != nil:
		return err
	case !info.Mode().IsRegular():
		return fmt.Errorf("%s is not a regular file; choose another path", f.path)
	case !f.overwrite:
		return f.newExistsError()
	}
	existing, err := os.Open(f.path)
	if err != nil {
		return fmt.Errorf("cannot check whether the destination is in use: %w", err)
	}
	defer func() { _ = existing.Close() }()
	if err := lockUnusedFile(existing); err != nil {
		return err
	}
	return run()
}

// lockUnusedFile follows QEMU's protocol, which needs no write permission: it takes a shared lock, and then tests for any
// other. A QEMU whose file is replaced would continue to write the deleted inode.
func lockUnusedFile(file *os.File) error {
	conflict := unix.Flock_t{Type: unix.F_WRLCK}
	err := unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK})
	if err == nil {
		err = unix.FcntlFlock(file.Fd(), unix.F_OFD_GETLK, &conflict)
	}
	switch {
	case err != nil && !errors.Is(err, unix.EAGAIN):
		return fmt.Errorf("cannot check whether %s is in use: %w", file.Name(), err)
	case conflict.Type != unix.F_UNLCK:
		return fmt.Errorf("%s is locked by another process, such as a QEMU; stop that process, or choose another path", file.Name())
	default:
		return nil
	}
}
