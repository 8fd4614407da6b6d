package retention

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/fencefs/fencefs/internal/base"
)

// errDamaged marks contents that no release wrote.
var errDamaged = errors.New("the log is damaged")

// DamagedLog is a file that Recover refuses. Its unsynced writes are lost.
type DamagedLog struct {
	Path string
	// File is from the log's name, since its label may be what is damaged. It is 0 for a log of release 0.2.0.
	File  base.FileID
	Cause error
}

func getNamePattern(file base.FileID) string { return fmt.Sprint(file, "-", filePattern) }

func parseFileID(path string) base.FileID {
	prefix, _, _ := strings.Cut(filepath.Base(path), "-")
	id, _ := strconv.ParseUint(prefix, 10, 64) // 0 without a prefix.
	return base.FileID(id)
}

// ListDamaged returns the damaged logs in directory, which may be missing. No client may be using it.
func ListDamaged(directory string) (damaged []DamagedLog, err error) {
	names, err := fs.Glob(os.DirFS(directory), filePattern)
	for _, name := range names {
		var log Log
		path := filepath.Join(directory, name)
		openErr := log.openFile(path)
		if errors.Is(openErr, errDamaged) {
			damaged, openErr = append(damaged, DamagedLog{path, parseFileID(path), openErr}), nil
		}
		err = errors.Join(err, openErr, log.unmap())
	}
	return damaged, err
}
