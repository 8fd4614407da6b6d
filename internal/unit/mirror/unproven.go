package mirror

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/fencefs/fencefs/internal/atomicfile"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/unit/store"
)

// A primary that has lost a block's checksum may be unable to prove the secondary's copy either
// current or outdated. No host may read such a copy, but the secondary never destroys it.

// maxUnprovenFileSize is below the limit of ext4. Each further TiB of the unit has a file with its index as suffix.
const maxUnprovenFileSize = 1 << 40

var errUnprovenInvalidation = errors.New("the primary has lost the checksum of a block that is intact here")

// shouldInvalidate reports whether a secondary's block may be another version than the one with
// checksum, which the primary cannot read. If that checksum is lost, it saves the block first.
func (v *Volume) shouldInvalidate(block base.DeviceRange, checksum uint32) (bool, error) {
	if checksum == store.UnknownChecksum {
		return true, v.prepareUnprovenInvalidation(block, false)
	}
	actual, err := v.store.GetChecksum(block.Start)
	if _, isUnreadable := errors.AsType[*store.ChecksumError](err); isUnreadable {
		return true, nil
	}
	return actual != checksum, err
}

// prepareUnprovenInvalidation saves the block, if it is intact, in Options.UnprovenBlockPath.
// It refuses instead if isProvable, which says that the primary can verify the copy after its upgrade.
func (v *Volume) prepareUnprovenInvalidation(block base.DeviceRange, isProvable bool) error {
	run, err := v.store.AllocationStatus(block)
	content, path := make([]byte, base.BlockSize), v.options.UnprovenBlockPath
	if err != nil || !run.IsAllocated || v.store.Read(content, block.Start) != nil {
		return err
	}
	if isProvable && !v.options.Owner.IsDataOld() {
		return fmt.Errorf("%w; upgrade the primary, which can then verify this copy", errUnprovenInvalidation)
	}
	if fileIndex := block.Start / maxUnprovenFileSize; fileIndex > 0 {
		path = fmt.Sprintf("%s.%d", path, fileIndex)
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err == nil {
		_, err = file.WriteAt(content, int64(block.Start%maxUnprovenFileSize))
		err = errors.Join(err, file.Sync(), file.Close(), atomicfile.SyncDirectory(filepath.Dir(path)))
	}
	if err != nil {
		return fmt.Errorf("%w, and the copy at offset %d cannot be saved: %w", errUnprovenInvalidation, block.Start, err)
	}
	v.options.Logger.Error("the primary has lost the checksum of a block, and cannot prove this copy current; saved the copy", "offset", block.Start, "path", path)
	return nil
}
