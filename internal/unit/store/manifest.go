package store

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/fencefs/fencefs/internal/atomicfile"
	"github.com/fencefs/fencefs/internal/unit/store/version1"
)

const (
	manifestFileName = "store.json"
	// manifestVersion 2 adds a checksum, and the engine engineName.
	manifestVersion = 2
	engineName      = "ring"
)

// manifest identifies the format of a directory. Its size is 0 until the engine's files are complete.
type manifest struct {
	Engine string `json:"engine"`
	Size   uint64 `json:"size"`
}

func newManifest(size uint64) manifest { return manifest{engineName, size} }

// storedManifest is a manifest of any version. A flipped bit in a key of version 1 leaves that field absent.
type storedManifest struct {
	Version *int    `json:"version"` // Only in version 1.
	Engine  string  `json:"engine"`
	Size    *uint64 `json:"size"`
}

func loadManifest(options Options) (existing manifest, isIntact bool, err error) {
	existing, err = readManifest(options.Directory)
	if !errors.Is(err, atomicfile.ErrCorrupt) {
		return existing, err == nil, err
	}
	options.Logger.Error("rebuilding the store's manifest from its other files", "error", err)
	existing, err = deriveManifest(options)
	return existing, false, err
}

func readManifest(directory string) (manifest, error) {
	var stored storedManifest
	path := filepath.Join(directory, manifestFileName)
	_, err := atomicfile.ReadJSON(path, manifestVersion, &stored)
	switch {
	case err != nil:
		return manifest{}, err
	case stored.Version != nil && *stored.Version != 1:
		return manifest{}, fmt.Errorf("format version is %d, but a manifest without a checksum has version 1", *stored.Version)
	case stored.Size == nil || *stored.Size%blockSize != 0 || stored.Engine != engineName && version1.ParseEngine(stored.Engine) == version1.NoEngine:
		return manifest{}, fmt.Errorf("%s: %w: it has no valid size and engine", path, atomicfile.ErrCorrupt)
	}
	return manifest{stored.Engine, *stored.Size}, nil
}

// deriveManifest never returns size 0, so the files are verified and none is created. The new log
// takes precedence over version 1 files, of which a migration may have released parts.
func deriveManifest(options Options) (manifest, error) {
	_, err := os.Stat(filepath.Join(options.Directory, logFileName))
	if !errors.Is(err, fs.ErrNotExist) {
		return newManifest(blockSize), err
	}
	source, size := version1.DetectEngine(options.Directory, options.Size)
	if source == version1.NoEngine {
		return manifest{}, fmt.Errorf("%s is corrupt, and no engine's files are beside it", manifestFileName)
	}
	return manifest{source.String(), size}, nil
}

// createManifest refuses to make a new store of the files of one that has lost its manifest.
func createManifest(directory string) error {
	for _, name := range append(version1.ListFileNames(), logFileName) {
		_, err := os.Stat(filepath.Join(directory, name))
		if !errors.Is(err, fs.ErrNotExist) {
			return errors.Join(fmt.Errorf("%s is missing, but file %s exists", manifestFileName, name), err)
		}
	}
	err := atomicfile.SyncDirectory(filepath.Dir(directory))
	if err != nil {
		return err
	}
	return writeManifest(directory, newManifest(0))
}

func writeManifest(directory string, written manifest) error {
	return atomicfile.WriteJSON(filepath.Join(directory, manifestFileName), manifestVersion, written, 0o600)
}
