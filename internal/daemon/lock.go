package daemon

import (
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/atomicfile"
)

const (
	// lockTimeout covers the exit of a predecessor that has just been killed.
	lockTimeout       = 2 * time.Second
	lockRetryInterval = 20 * time.Millisecond
)

// LockDirectory creates path if it is missing and locks it until the result is
// closed or the process exits. The lock is on the directory itself and leaves no file.
func LockDirectory(path string) (io.Closer, error) {
	if err := atomicfile.CreateDirectory(path); err != nil {
		return nil, fmt.Errorf("%w; check that its disk is mounted, and that this user can write to it", err)
	}
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	for deadline := time.Now().Add(lockTimeout); ; time.Sleep(lockRetryInterval) {
		switch err := unix.Flock(int(directory.Fd()), unix.LOCK_EX|unix.LOCK_NB); {
		case err == nil:
			return directory, nil
		case !errors.Is(err, unix.EWOULDBLOCK):
			return nil, errors.Join(fmt.Errorf("lock %s: %w", path, err), directory.Close())
		case time.Now().After(deadline):
			return nil, errors.Join(
				fmt.Errorf("directory %s is in use by another fencefs process; stop that process or choose another directory", path),
				directory.Close())
		}
	}
}
