package pki

import (
	"bytes"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"os"

	"github.com/fencefs/fencefs/internal/atomicfile"
)

const (
	secretFileMode  = 0o600
	minSecretBytes  = 32
	clusterIDPrefix = "\ncluster-id.v1 "
)

// Secret is what the servers of a cluster share. Its file holds Key, and after a rotation a second line with ClusterID.
type Secret struct {
	Key []byte
	// ClusterID is public. It is derived from the cluster's first Key, and outlasts rotations.
	ClusterID string
}

// NewSecret returns the Secret of a cluster whose first key is key.
func NewSecret(key []byte) Secret {
	mac := hmac.New(sha256.New, key)
	mac.Write([]byte("cluster id"))
	return Secret{key, hex.EncodeToString(mac.Sum(nil)[:16])}
}

func generateKey() []byte { return []byte(rand.Text() + rand.Text()) }

// CreateSecret writes the secret of a new cluster to path.
func CreateSecret(path string) error { return NewSecret(generateKey()).Save(path) }

// RotateSecret gives the secret in path a new key.
func RotateSecret(path string) error {
	secret, err := LoadSecret(path)
	if err != nil {
		return err
	}
	secret.Key = generateKey()
	return secret.Save(path)
}

// Save writes s to path.
func (s Secret) Save(path string) error {
	contents := string(s.Key)
	if s.ClusterID != NewSecret(s.Key).ClusterID {
		contents += clusterIDPrefix + s.ClusterID
	}
	return atomicfile.Write(path, []byte(contents+"\n"), secretFileMode)
}

// LoadSecret reads a file written by Secret.Save.
func LoadSecret(path string) (Secret, error) {
	data, err := readSecretFile(path)
	if err != nil {
		return Secret{}, err
	}
	key, clusterID, isRotated := bytes.Cut(bytes.TrimSpace(data), []byte(clusterIDPrefix))
	switch {
	case len(key) < minSecretBytes:
		return Secret{}, fmt.Errorf("secret %s is shorter than %d bytes; use the file written by 'fencefs init'", path, minSecretBytes)
	case isRotated:
		return Secret{key, string(clusterID)}, nil
	default:
		return NewSecret(key), nil
	}
}

func readSecretFile(path string) ([]byte, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if info.Mode().Perm()&0o077 != 0 {
		return nil, fmt.Errorf("secret file %s is accessible to other users than its owner (mode %#o); run 'chmod 600' on it", path, info.Mode().Perm())
	}
	return os.ReadFile(path)
}
