package localcluster

import (
	"os"
	"path/filepath"
)

// HasManifest reports whether 'fencefs up' has described a cluster in directory.
func HasManifest(directory string) bool {
	_, err := os.Stat(filepath.Join(directory, manifestFileName))
	return err == nil
}
