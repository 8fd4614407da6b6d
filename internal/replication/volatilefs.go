package replication

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// volatileFS holds appended data in the process until its file is synced or
// closed, so that SIGKILL loses what a power loss would.
type volatileFS struct{ vfs.FS }

func (fs volatileFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return newVolatileFile(fs.FS.Create(name, category))
}

func (fs volatileFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return newVolatileFile(fs.FS.ReuseForWrite(oldName, newName, category))
}

type volatileFile struct {
	vfs.File
	unsynced bytes.Buffer
}

func newVolatileFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &volatileFile{File: file}, nil
}

func (f *volatileFile) Write(data []byte) (int, error) { return f.unsynced.Write(data) }

func (f *volatileFile) writeBack() error {
	_, err := f.unsynced.WriteTo(f.File)
	return err
}

func (f *volatileFile) Sync() error     { return errors.Join(f.writeBack(), f.File.Sync()) }
func (f *volatileFile) SyncData() error { return errors.Join(f.writeBack(), f.File.SyncData()) }
func (f *volatileFile) Close() error    { return errors.Join(f.writeBack(), f.File.Close()) }

func (f *volatileFile) SyncTo(int64) (isFullSync bool, err error) { return true, f.Sync() }
