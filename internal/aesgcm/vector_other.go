//go:build !amd64 || purego

package aesgcm

import "crypto/cipher"

func newVectorCipher([KeySize]byte, bool) cipher.AEAD { return nil }
