package server

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/fencefs/fencefs/internal/atomicfile"
)

// clusterIDFileName holds the id of the cluster whose log is in a data directory. Release 0.1.0 did not write it.
const clusterIDFileName = "cluster-id.v1"

// deriveClusterID returns a public value that all servers of this cluster share.
func (s *server) deriveClusterID() string {
	mac := hmac.New(sha256.New, s.secret)
	mac.Write([]byte("cluster id"))
	return hex.EncodeToString(mac.Sum(nil)[:16])
}

// claimDataDirectory refuses the disk of another cluster. Raft would take its
// log for this cluster's, and elect it if its term were higher.
func (s *server) claimDataDirectory() error {
	path, expected := filepath.Join(s.node.DataDirectory, clusterIDFileName), s.deriveClusterID()+"\n"
	actual, err := os.ReadFile(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return atomicfile.Write(path, []byte(expected), 0o600)
	case err == nil && string(actual) != expected:
		return fmt.Errorf("data_directory %s belongs to a cluster with another secret_file; empty it to join this cluster, or delete only %s if you have replaced the secret",
			s.node.DataDirectory, clusterIDFileName)
	}
	return err
}
