package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/unit/store/ring"
)

// Engine names an on-disk format.
type Engine string

const (
	// EngineAutomatic keeps the engine of an existing store. For a new one it
	// selects EngineInPlace on tmpfs and EngineRing elsewhere.
	EngineAutomatic Engine = ""
	// EngineInPlace overwrites a sparse file. It works only on tmpfs.
	EngineInPlace Engine = "in-place"
	// EngineLog appends to a log and cleans it in the background.
	EngineLog Engine = "log"
	// EngineRing is a circular log in front of home locations.
	EngineRing Engine = "ring"
)

// DefaultSpareRatio is the default of Options.SpareRatio for EngineLog.
const DefaultSpareRatio = 2

// MaxSize is the largest capacity of a store, in bytes.
const MaxSize = 1 << 50

// Options configure Open.
type Options struct {
	// Directory holds the store's files and nothing else. Open creates it.
	Directory string
	// Size is the capacity in bytes, a multiple of base.BlockSize. It may grow
	// from one Open to the next, but not shrink.
	Size uint64
	// ExtraSize is added to the capacity, also of an existing store whose Size is fixed. It may not shrink.
	ExtraSize uint64
	// IsSizeFixed makes Open refuse a Size above that of an existing store.
	IsSizeFixed bool
	Engine      Engine
	// SpareRatio bounds, as a multiple of the live data, the obsolete data of EngineLog and the log of
	// EngineRing, while the file system has space. Less space means more copying. 0 selects the engine's default.
	SpareRatio float64
	// AllowsCorruptLog opens a store that lacks durable records; see Store.GetLogCorruption.
	AllowsCorruptLog bool
	// Watchdog, which is optional, times the accesses to a disk.
	Watchdog *Watchdog
	// SpaceLimit, unless it is 0, makes the file system appear to have at most this many bytes
	// for the store, which sizes its log accordingly. No write fails at that limit.
	SpaceLimit uint64
	// SimulatedDisk, unless it is nil, holds a store of EngineRing. Open then accesses no file.
	SimulatedDisk *ring.SimulatedDisk `json:"-"`
	// Logger receives background errors. Nil discards them.
	Logger *slog.Logger

	// Open sets these.
	hasher     *ring.Hasher
	spaceShare uint64
}

const (
	logFileName       = "log"
	indexFileName     = "index"
	dataFileName      = "data"
	checksumsFileName = "checksums"
)

// Open opens the store in options.Directory, or creates one that reads as zeros.
func Open(options Options) (Store, error) {
	store, err := openDirectory(options)
	if err != nil {
		return nil, fmt.Errorf("open store %s: %w", options.Directory, err)
	}
	return store, nil
}

func openDirectory(options Options) (Store, error) {
	if options.Size == 0 || (options.Size|options.ExtraSize)%blockSize != 0 || options.Size > MaxSize {
		return nil, fmt.Errorf("size %d is not a positive multiple of %d up to %d", options.Size, base.BlockSize, MaxSize)
	}
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	if options.SimulatedDisk != nil {
		options.hasher = options.SimulatedDisk.NewHasher()
		return openRingStore(options.addExtraSize(), options.SimulatedDisk.IsEmpty())
	}
	if err := os.MkdirAll(options.Directory, 0o700); err != nil {
		return nil, err
	}
	existing, isCurrent, err := loadManifest(options)
	options.Engine = cmp.Or(existing.Engine, options.Engine, selectEngine(options.Directory))
	if errors.Is(err, fs.ErrNotExist) {
		err = checkEngine(options) // A manifest would keep the engine after its setting is corrected.
		if err == nil {
			err = createManifest(options)
		}
	}
	if err != nil {
		return nil, err
	}
	options.hasher = newHasher(options, existing.checksumFormat)
	updateKeyFiles(options, existing.checksumFormat)
	store, err := openEngine(options.addExtraSize(), existing.Size+existing.ExtraSize)
	if err != nil || isCurrent && existing.Size == options.Size && existing.ExtraSize == options.ExtraSize {
		return store, err
	}
	err = writeManifest(options, existing.checksumFormat)
	// A full unit must start, and a manifest with the right size can be rewritten by the next Open.
	if err == nil || errors.Is(err, ErrNoSpace) && existing.Size == options.Size {
		return store, nil
	}
	return nil, errors.Join(err, store.Close())
}

// addExtraSize returns the options of an engine, whose Size is the whole capacity.
func (o Options) addExtraSize() Options {
	o.spaceShare = o.Size + o.Size/4 // docs/deployment.md asks for that much for each slot of a file system.
	o.Size, o.ExtraSize = o.Size+o.ExtraSize, 0
	return o
}

// selectEngine leaves EngineRing off on tmpfs. There it would add incremental catch-up and the table's repair, but it
// takes more CPU for each write. Make it the default once it does not (journal/decisions/pair-cpu.md).
func selectEngine(directory string) Engine {
	if IsMemoryBacked(directory) {
		return EngineInPlace
	}
	return EngineRing
}

// checkEngine fails unless options.Engine can run in options.Directory.
func checkEngine(options Options) error {
	switch {
	case options.Engine != EngineInPlace && options.Engine != EngineLog && options.Engine != EngineRing:
		return fmt.Errorf("engine %q is none of %q, %q and %q", options.Engine, EngineInPlace, EngineLog, EngineRing)
	case options.Engine == EngineInPlace && !IsMemoryBacked(options.Directory):
		return fmt.Errorf("a store with engine %q must be on tmpfs; move it back, or drain its unit. For a new store, set store_engine to %q", options.Engine, EngineRing)
	default:
		return nil
	}
}

// openEngine opens a store whose capacity was previousSize, or creates one if that is 0.
func openEngine(options Options, previousSize uint64) (Store, error) {
	err := checkEngine(options)
	switch {
	case err != nil:
		return nil, err
	case options.Engine == EngineRing:
		return openRingStore(options, previousSize == 0)
	case options.Engine == EngineInPlace:
		return openInPlaceStore(options, previousSize)
	default:
		options.SpareRatio = cmp.Or(options.SpareRatio, DefaultSpareRatio)
		return openLogStore(options, previousSize, options.Watchdog.wrapOperations(selectFileOperations(options.Directory)))
	}
}
