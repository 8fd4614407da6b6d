package store

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/fencefs/fencefs/internal/atomicfile"
	"github.com/fencefs/fencefs/internal/datahash"
	"github.com/fencefs/fencefs/internal/unit/store/ring"
)

const keyFileVersion = 1

// keyFileNames hold copies of the manifest's checksumFormat. Without the key, no block is readable.
var keyFileNames = [...]string{"checksum-key-0", "checksum-key-1"}

// checksumFormat has the stored arguments of ring.NewHasher.
type checksumFormat struct {
	Key          datahash.Key `json:"checksum_key,omitempty"`
	HasCRCBlocks bool         `json:"has_crc_blocks,omitempty"`
}

// restoreChecksumFormat returns the content of a key file if format, which is that of a corrupt or outdated manifest, has no key.
func restoreChecksumFormat(directory string, format checksumFormat) (checksumFormat, error) {
	var damage error
	if text, _ := os.ReadFile(filepath.Join(directory, manifestFileName)); format.Key == datahash.NoKey && bytes.Contains(text, []byte("checksum_key")) {
		damage = fmt.Errorf("%s has the only copy of the checksum key: %w", manifestFileName, atomicfile.ErrCorrupt)
	}
	for index := 0; index < len(keyFileNames) && format.Key == datahash.NoKey; index++ {
		if stored, err := readKeyFile(directory, keyFileNames[index]); err == nil {
			return stored, nil
		} else if !errors.Is(err, fs.ErrNotExist) {
			damage = fmt.Errorf("neither %s nor a copy has the checksum key: %w", manifestFileName, err)
		}
	}
	return format, damage
}

func readKeyFile(directory, name string) (format checksumFormat, err error) {
	path := filepath.Join(directory, name)
	if _, err = atomicfile.ReadJSON(path, keyFileVersion, &format); err == nil && format.Key == datahash.NoKey {
		err = fmt.Errorf("%s: %w: it has no key", path, atomicfile.ErrCorrupt)
	}
	return format, err
}

// updateKeyFiles rewrites those that differ from format, which the manifest has. The next Open repeats a failed write.
func updateKeyFiles(options Options, format checksumFormat) {
	for _, name := range keyFileNames {
		if stored, _ := readKeyFile(options.Directory, name); format.Key == datahash.NoKey || stored == format {
			continue
		}
		if err := atomicfile.WriteJSON(filepath.Join(options.Directory, name), keyFileVersion, format, 0o600); err != nil {
			options.Logger.Warn("cannot write a copy of the store's checksum key", "error", err)
		}
	}
}

// newHasher returns the Hasher of the store of options, whose manifest has format.
func newHasher(options Options, format checksumFormat) *ring.Hasher {
	return ring.NewHasher(format.Key, format.HasCRCBlocks, func(key datahash.Key) error {
		next := checksumFormat{key, format.HasCRCBlocks}
		if options.Watchdog != nil {
			defer options.Watchdog.BeginAccess().End()
		}
		err := writeManifest(options, next)
		if err == nil {
			updateKeyFiles(options, next)
		}
		return err
	})
}
