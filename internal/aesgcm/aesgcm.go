// Package aesgcm is AES-128-GCM (NIST SP 800-38D) with 96-bit nonces and 128-bit tags.
//
// crypto/cipher processes one block per instruction. On processors with VAES and
// VPCLMULQDQ, this package processes two, or four with AVX-512. Its output is identical,
// so each end of a connection chooses for itself. See journal/decisions/unit-write-path.md.
package aesgcm

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/fips140"
)

// The sizes of the parameters, in bytes.
const (
	KeySize   = 16
	NonceSize = 12
	TagSize   = 16
)

// New returns the fastest implementation for this processor, or that of crypto/cipher in FIPS 140 mode.
func New(key [KeySize]byte) (cipher.AEAD, error) { return selectCipher(key, true) }

func selectCipher(key [KeySize]byte, allowsAVX512 bool) (cipher.AEAD, error) {
	if vectorized := newVectorCipher(key, allowsAVX512); vectorized != nil && !fips140.Enabled() {
		return vectorized, nil
	}
	return newStandardCipher(key)
}

func newStandardCipher(key [KeySize]byte) (cipher.AEAD, error) {
	block, err := aes.NewCipher(key[:])
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}
