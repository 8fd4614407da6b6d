package pki

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"os"

	"github.com/fencefs/fencefs/internal/atomicfile"
)

const (
	secretFileMode = 0o600
	minSecretBytes = 32
)

// CreateSecret writes a new random secret to path.
func CreateSecret(path string) error {
	return atomicfile.Write(path, []byte(rand.Text()+rand.Text()+"\n"), secretFileMode)
}

// LoadSecret reads a file written by CreateSecret.
func LoadSecret(path string) ([]byte, error) {
	data, err := readSecretFile(path)
	if err != nil {
		return nil, err
	}
	secret := bytes.TrimSpace(data)
	if len(secret) < minSecretBytes {
		return nil, fmt.Errorf("secret %s is shorter than %d bytes; use the file written by 'fencefs init'", path, minSecretBytes)
	}
	return secret, nil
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
