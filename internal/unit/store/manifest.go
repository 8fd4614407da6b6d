package store

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/fencefs/fencefs/internal/atomicfile"
)

const (
	manifestFileName = "store.json"
	// manifestVersion 2 adds a checksum, and 3 checksumFormat. Release 0.4.0 added ExtraSize within version 2, which 0.3.0 truncates.
	manifestVersion = 3
)

// manifest identifies the format of a directory. Its size is 0 until the engine's files are complete.
type manifest struct {
	Engine    Engine `json:"engine"`
	Size      uint64 `json:"size"`
	ExtraSize uint64 `json:"extra_size,omitempty"` // Since release 0.4.0.
	checksumFormat
}

// storedManifest is a manifest of any version. A flipped bit in a key of version 1 leaves that field absent.
type storedManifest struct {
	Version   *int    `json:"version"` // Only in version 1.
	Engine    Engine  `json:"engine"`
	Size      *uint64 `json:"size"`
	ExtraSize uint64  `json:"extra_size"`
	checksumFormat
}

// tableFileNames has, for each engine, the file with an entry per block.
var tableFileNames = map[Engine]string{EngineLog: indexFileName, EngineInPlace: checksumsFileName}

// loadManifest returns the directory's manifest, if options are compatible with it,
// and whether its file is intact and of the newest version.
func loadManifest(options Options) (existing manifest, isCurrent bool, err error) {
	existing, version, err := readManifest(options.Directory)
	if errors.Is(err, atomicfile.ErrCorrupt) {
		options.Logger.Error("rebuilding the store's manifest from its other files", "error", err)
		existing, err = deriveManifest(options)
	}
	isCurrent = version == manifestVersion
	existing.HasCRCBlocks = existing.HasCRCBlocks || err == nil && !isCurrent
	if stored := existing.checksumFormat; err == nil {
		existing.checksumFormat, err = restoreChecksumFormat(options.Directory, stored)
		isCurrent = isCurrent && existing.checksumFormat == stored
	}
	switch {
	case err != nil:
	case options.Engine != EngineAutomatic && options.Engine != existing.Engine:
		err = fmt.Errorf("engine cannot change from %q to %q", existing.Engine, options.Engine)
	case options.Size < existing.Size:
		err = fmt.Errorf("size cannot shrink from %d to %d bytes", existing.Size, options.Size)
	case options.ExtraSize < existing.ExtraSize:
		err = fmt.Errorf("extra size cannot shrink from %d to %d bytes", existing.ExtraSize, options.ExtraSize)
	case options.IsSizeFixed && existing.Size > 0 && options.Size > existing.Size:
		err = fmt.Errorf("size cannot grow from %d to %d bytes in a cluster; change it back, and add a unit for more space", existing.Size, options.Size)
	}
	return existing, isCurrent, err
}

func readManifest(directory string) (manifest, int, error) {
	var stored storedManifest
	path := filepath.Join(directory, manifestFileName)
	version, err := atomicfile.ReadJSON(path, manifestVersion, &stored)
	switch {
	case err != nil:
		return manifest{}, 0, err
	case stored.Version != nil && *stored.Version != 1:
		return manifest{}, 0, fmt.Errorf("format version is %d, but a manifest without a checksum has version 1", *stored.Version)
	case stored.Size == nil || *stored.Size%blockSize != 0 || tableFileNames[stored.Engine] == "" && stored.Engine != EngineRing:
		return manifest{}, 0, fmt.Errorf("%s: %w: it has no valid size and engine", path, atomicfile.ErrCorrupt)
	}
	return manifest{stored.Engine, *stored.Size, stored.ExtraSize, stored.checksumFormat}, version, nil
}

// deriveManifest describes the table in the directory. Its size is never 0, so the engine verifies its files and creates none.
func deriveManifest(options Options) (manifest, error) {
	if _, err := os.Stat(filepath.Join(options.Directory, ringFileName)); err == nil {
		return manifest{Engine: EngineRing, Size: options.Size}, nil // The checkpoint has the size, and refuses a smaller one.
	}
	for engine, name := range tableFileNames {
		info, err := os.Stat(filepath.Join(options.Directory, name))
		if err != nil || info.Size() <= blockSize {
			continue
		}
		size := uint64(info.Size()-blockSize) / tableEntrySize * blockSize
		for _, extraSize := range []uint64{options.ExtraSize, 0} {
			if size-(options.Size+extraSize) < regionSize { // The table covers whole regions.
				return manifest{Engine: engine, Size: options.Size, ExtraSize: extraSize}, nil
			}
		}
		return manifest{Engine: engine, Size: size}, nil
	}
	return manifest{}, fmt.Errorf("%s is corrupt, and no engine's table is beside it", manifestFileName)
}

// createManifest refuses to make a new store of the files of one that has lost its manifest.
func createManifest(options Options) error {
	for _, name := range []string{logFileName, dataFileName, ringFileName} {
		_, err := os.Stat(filepath.Join(options.Directory, name))
		if !errors.Is(err, fs.ErrNotExist) {
			return errors.Join(fmt.Errorf("%s is missing, but file %s exists", manifestFileName, name), err)
		}
	}
	options.Size, options.ExtraSize = 0, 0
	return writeManifest(options, checksumFormat{})
}

func writeManifest(options Options, format checksumFormat) error {
	err := errors.Join(atomicfile.SyncDirectory(options.Directory), atomicfile.SyncDirectory(filepath.Dir(options.Directory)))
	if err != nil {
		return err
	}
	content := manifest{options.Engine, options.Size, options.ExtraSize, format}
	return convertQuotaError(atomicfile.WriteJSON(filepath.Join(options.Directory, manifestFileName), manifestVersion, content, 0o600))
}
