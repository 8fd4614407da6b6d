//go:build !amd64 || purego

package aesgcm

import "crypto/cipher"

func newVectorCipher([KeySize]byte) cipher.AEAD { return nil }
