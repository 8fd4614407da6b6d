package ring

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/datahash"
)

const (
	// MaxSize is the largest capacity of a store, in bytes: 2 PiB, which is twice that of the largest unit.
	MaxSize = blockSize << (64 - positionBits)
)

// testKey is for stores that hold no guest's data.
const testKey datahash.Key = 1

// directoryLockTimeout bounds the wait for the last writes of a killed process.
const directoryLockTimeout = time.Minute

// Options configure Open.
type Options struct {
	// Directory holds the store's files and nothing else. Open creates it.
	Directory string
	// Size is the capacity in bytes, a multiple of base.BlockSize. It may grow
	// from one Open to the next, but not shrink.
	Size uint64
	// LogRatio, unless it is 0, bounds the log on a disk as a multiple of the stored data. A shorter log means more random writes.
	LogRatio float64
	// IsNew makes Open create the files, unless an earlier Open has succeeded. The caller keeps the manifest.
	IsNew bool
	// DiscardsCorruptLog makes Open give up the changes that it cannot find. Any block may then be
	// old or corrupt, so the flush counter becomes 0 and the annotation empty, even if nothing was lost.
	DiscardsCorruptLog bool
	// BeginAccess, which is optional, is called before each access that can wait for a disk. Its result is called after the access.
	BeginAccess func() (endAccess func()) `json:"-"`
	// SpaceLimit, unless it is 0, makes the file system appear to have at most this many bytes for the store. No write fails at it.
	SpaceLimit uint64
	// SpaceShare, unless it is 0, is a SpaceLimit that applies only to the size of the log. A store that stops gives no space back to its neighbors.
	SpaceShare uint64
	// SimulatedDisk, unless it is nil, replaces Directory.
	SimulatedDisk *SimulatedDisk `json:"-"`
	// Hasher has the key of the blocks' checksums. The caller stores it. Nil selects testKey.
	Hasher *Hasher `json:"-"`
	// Logger receives background errors. Nil discards them.
	Logger *slog.Logger
}

// Open opens the store in options.Directory, or creates one that reads as zeros if options.IsNew is set.
func Open(options Options) (Store, error) {
	store, err := openDirectory(options)
	if err != nil {
		return nil, fmt.Errorf("open store %s: %w", options.Directory, err)
	}
	return store, nil
}

func openDirectory(options Options) (*engine, error) {
	if options.Size == 0 || options.Size%blockSize != 0 || options.Size > MaxSize {
		return nil, fmt.Errorf("size %d is not a positive multiple of %d up to %d", options.Size, blockSize, MaxSize)
	}
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	if options.SimulatedDisk != nil {
		return startEngine(options, options.SimulatedDisk)
	}
	lock, err := lockDirectory(options.Directory, directoryLockTimeout)
	if err != nil {
		return nil, err
	}
	e, err := startEngine(options, selectDevice(options.Directory))
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	e.directoryLock = lock
	return e, nil
}

func startEngine(options Options, target device) (*engine, error) {
	if options.BeginAccess != nil && !target.isMapped() {
		target = timedDevice{target, options.BeginAccess}
	}
	if options.IsNew {
		if err := createEngineFiles(target); err != nil {
			return nil, err
		}
	}
	mode := recoverExactly
	if options.DiscardsCorruptLog {
		mode = recoverIntactFrames
	}
	e, err := openEngine(options, target, mode)
	if options.DiscardsCorruptLog && errors.Is(err, ErrLogCorrupt) {
		e, err = openEngine(options, target, recoverWithoutCheckpoint)
	}
	if err == nil {
		e.startFlushers()
		e.startMaintenance()
	}
	return e, err
}

// lockDirectory waits until no other process has the store open. The kernel releases the
// lock of a killed process only after its asynchronous writes have ended (rule 3a).
func lockDirectory(path string, timeout time.Duration) (*os.File, error) {
	err := os.MkdirAll(path, 0o700)
	if err != nil {
		return nil, err
	}
	directory, err := os.Open(path)
	if err != nil || !hasRule(ruleWaitForOldWrites) {
		return directory, err
	}
	for deadline := time.Now().Add(timeout); ; {
		err = unix.Flock(int(directory.Fd()), unix.LOCK_EX|unix.LOCK_NB)
		if !errors.Is(err, unix.EWOULDBLOCK) || time.Now().After(deadline) {
			break
		}
		time.Sleep(10 * time.Millisecond)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("lock the directory, which another process may have open: %w", err), directory.Close())
	}
	return directory, nil
}
