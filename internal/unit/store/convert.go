package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/atomicfile"
	"github.com/fencefs/fencefs/internal/base"
)

// spareSuffix names the sibling of a store's directory in which its replacement is built. One rename exchanges
// the two, so the store's own directory is always complete, and the spare one never holds anything that is needed.
const spareSuffix = ".spare"

// GetEngine returns the engine of a result of Open.
func GetEngine(store Store) Engine {
	switch store.(type) {
	case *inPlaceStore:
		return EngineInPlace
	case *logStore:
		return EngineLog
	default:
		return EngineRing
	}
}

// ReplaceWithEmptyRing atomically replaces the closed store of options with an empty one of EngineRing.
func ReplaceWithEmptyRing(options Options) error {
	return replaceStore(options, func(Options) error { return nil })
}

// ReplaceWithRingCopy atomically replaces the closed store of options with one of EngineRing that has the same
// content and flush counter. A corrupt block stays corrupt. An unreadable one is an error, since it may become readable.
func ReplaceWithRingCopy(ctx context.Context, options Options) error {
	return replaceStore(options, func(spareOptions Options) (err error) {
		source, err := Open(options)
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, source.Close()) }()
		for _, step := range []func(context.Context, Store, Store) error{copyStore, verifyCopy} {
			target, err := Open(spareOptions)
			if err == nil {
				err = errors.Join(step(ctx, source, target), target.Close())
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

func replaceStore(options Options, fillSpare func(Options) error) (err error) {
	if err := RemoveSpare(options.Directory); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, RemoveSpare(options.Directory)) }()
	spareOptions := options
	spareOptions.Directory, spareOptions.Engine = options.Directory+spareSuffix, EngineRing
	spare, err := Open(spareOptions)
	if err != nil {
		return err
	}
	if err := spare.Close(); err != nil {
		return err
	}
	if err := fillSpare(spareOptions); err != nil {
		return err
	}
	if err := unix.Renameat2(unix.AT_FDCWD, spareOptions.Directory, unix.AT_FDCWD, options.Directory, unix.RENAME_EXCHANGE); err != nil {
		return fmt.Errorf("exchange %s with %s: %w", options.Directory, spareOptions.Directory, err)
	}
	return nil
}

// RemoveSpare removes what an interrupted replacement of the store in directory has left. It must precede the store's use.
func RemoveSpare(directory string) error {
	if _, err := os.Stat(directory + spareSuffix); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	// Until the exchange is durable, a power loss can make the spare directory the store again.
	if err := atomicfile.SyncDirectory(filepath.Dir(directory)); err != nil {
		return err
	}
	return os.RemoveAll(directory + spareSuffix)
}

func copyStore(ctx context.Context, source, target Store) error {
	// The checksums of corrupt blocks are copied, so the key is too.
	if err := target.GetHasher().InitializeKey(source.GetHasher().GetKey()); err != nil {
		return err
	}
	err := walkContent(ctx, source, func(content []byte, offset base.DeviceOffset) error {
		if content != nil {
			return target.Write(content, offset)
		}
		checksum, err := source.GetChecksum(offset)
		if err != nil {
			return err
		}
		return target.InvalidateBlock(offset, checksum)
	})
	if err == nil {
		target.RaiseFlushCounter(source.FlushCounter())
		_, err = Sync(target)
	}
	return err
}

func verifyCopy(ctx context.Context, source, target Store) error {
	if actual, expected := target.FlushCounter(), source.FlushCounter(); actual != expected {
		return fmt.Errorf("the copy has flush counter %d, expected %d", actual, expected)
	}
	buffer := make([]byte, regionSize)
	return walkContent(ctx, source, func(content []byte, offset base.DeviceOffset) error {
		if content == nil {
			return nil
		}
		actual := buffer[:len(content)]
		err := target.ReadUncached(actual, offset)
		if err == nil && !bytes.Equal(actual, content) {
			err = fmt.Errorf("the copy differs in the %d bytes at offset %d", len(content), offset)
		}
		return err
	})
}

// walkContent passes the allocated data of store to visit, and nil for each corrupt block.
func walkContent(ctx context.Context, store Store, visit func(content []byte, offset base.DeviceOffset) error) error {
	buffer := make([]byte, regionSize)
	for remaining := base.NewRange(base.DeviceOffset(0), store.Size()); !remaining.IsEmpty(); {
		allocation, err := store.AllocationStatus(remaining)
		if err = errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		if allocation.IsAllocated {
			allocation.Length = min(allocation.Length, regionSize)
			if err := visitContent(store, buffer[:allocation.Length], remaining.Start, visit); err != nil {
				return err
			}
		}
		remaining.Start += base.DeviceOffset(allocation.Length)
	}
	return nil
}

func visitContent(store Store, buffer []byte, offset base.DeviceOffset, visit func([]byte, base.DeviceOffset) error) error {
	err := store.Read(buffer, offset)
	corruption, isCorrupt := errors.AsType[*ChecksumError](err)
	switch {
	case err == nil:
		return visit(buffer, offset)
	case !isCorrupt || corruption.ReadError != nil:
		return err
	case len(buffer) == blockSize:
		return visit(nil, offset)
	}
	for end := offset + base.DeviceOffset(len(buffer)); offset < end; offset += blockSize {
		if err := visitContent(store, buffer[:blockSize], offset, visit); err != nil {
			return err
		}
	}
	return nil
}
