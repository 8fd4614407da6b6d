//go:build !purego

package aesgcm

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/klauspost/cpuid/v2"
)

const (
	blockSize = aes.BlockSize
	// The assembly functions process whole groups of blocks.
	blocksPerGroup = 16
	groupSize      = blocksPerGroup * blockSize
	// maxPlaintextSize keeps the 32-bit block counter from wrapping (SP 800-38D §5.2.1.1).
	maxPlaintextSize = (1<<32 - 2) * blockSize

	tagCounter       = 1
	firstDataCounter = 2
)

var errAuthentication = errors.New("message authentication failed")

type (
	block     = [blockSize]byte
	roundKeys [11]block
	// hashKeys holds the powers of the hash key, from the 16th to the first, as results of convertHashKey.
	hashKeys [blocksPerGroup]block
)

// expandKey computes keys[1:] from keys[0] (FIPS 197 §5.2).
//
//go:noescape
func expandKey(keys *roundKeys)

//go:noescape
func xorKeyStreamAVX2(keys *roundKeys, counter *block, destination, source []byte)

//go:noescape
func xorKeyStreamAVX512(keys *roundKeys, counter *block, destination, source []byte)

//go:noescape
func hashAVX2(keys *hashKeys, state *block, data []byte)

//go:noescape
func hashAVX512(keys *hashKeys, state *block, data []byte)

// xorKeyStreamGroups is GCTR (§6.5) for len(source) bytes, a multiple of groupSize.
func (c *vectorCipher) xorKeyStreamGroups(counter *block, destination, source []byte) {
	if c.usesAVX512 {
		xorKeyStreamAVX512(&c.roundKeys, counter, destination, source)
	} else {
		xorKeyStreamAVX2(&c.roundKeys, counter, destination, source)
	}
}

// hashGroups continues GHASH (§6.4) from state with data, whose length is a multiple of groupSize.
func (c *vectorCipher) hashGroups(state *block, data []byte) {
	if c.usesAVX512 {
		hashAVX512(&c.hashKeys, state, data)
	} else {
		hashAVX2(&c.hashKeys, state, data)
	}
}

// vectorCipher has no branch and no memory address that depends on a key or on data.
type vectorCipher struct {
	roundKeys  roundKeys
	hashKeys   hashKeys
	usesAVX512 bool
}

// newVectorCipher returns nil if the processor lacks an instruction.
func newVectorCipher(key [KeySize]byte, allowsAVX512 bool) cipher.AEAD {
	if !cpuid.CPU.Supports(cpuid.AESNI, cpuid.AVX2, cpuid.VAES, cpuid.VPCLMULQDQ) {
		return nil
	}
	c := &vectorCipher{roundKeys: roundKeys{key}, usesAVX512: allowsAVX512 && cpuid.CPU.Supports(cpuid.AVX512BW, cpuid.AVX512VL)}
	expandKey(&c.roundKeys)
	var power block
	c.xorKeyStream(power[:], power[:], make([]byte, NonceSize), 0)
	for index := range slices.Backward(c.hashKeys[:]) {
		c.hashKeys[index] = convertHashKey(power)
		c.updateHash(&power, make([]byte, blockSize)) // Multiplies by the first power, and depends on no other.
	}
	return c
}

// convertHashKey is mulX_POLYVAL(ByteReverse(key)), with which GHASH needs no bit reversal (RFC 8452, Appendix A).
func convertHashKey(key block) (converted block) {
	high, low := binary.BigEndian.Uint64(key[:]), binary.BigEndian.Uint64(key[8:])
	carryMask := -(high >> 63)
	binary.LittleEndian.PutUint64(converted[:], low<<1^carryMask&1)
	binary.LittleEndian.PutUint64(converted[8:], (high<<1|low>>63)^carryMask&(0xc2<<56))
	return converted
}

func (*vectorCipher) NonceSize() int { return NonceSize }
func (*vectorCipher) Overhead() int  { return TagSize }

func (c *vectorCipher) Seal(destination, nonce, plaintext, additionalData []byte) []byte {
	checkArguments(nonce, len(plaintext))
	destination = slices.Grow(destination, len(plaintext)+TagSize)
	ciphertext := destination[len(destination):][:len(plaintext)]
	c.xorKeyStream(ciphertext, plaintext, nonce, firstDataCounter)
	tag := c.computeTag(nonce, ciphertext, additionalData)
	return append(destination[:len(destination)+len(ciphertext)], tag[:]...)
}

// Open decrypts nothing before it has verified the tag.
func (c *vectorCipher) Open(destination, nonce, sealed, additionalData []byte) ([]byte, error) {
	length := len(sealed) - TagSize
	checkArguments(nonce, length)
	if length < 0 {
		return nil, errAuthentication
	}
	if tag := c.computeTag(nonce, sealed[:length], additionalData); subtle.ConstantTimeCompare(tag[:], sealed[length:]) != 1 {
		return nil, errAuthentication
	}
	destination = slices.Grow(destination, length)
	c.xorKeyStream(destination[len(destination):][:length], sealed[:length], nonce, firstDataCounter)
	return destination[:len(destination)+length], nil
}

func checkArguments(nonce []byte, length int) {
	if len(nonce) != NonceSize || length > maxPlaintextSize {
		panic(fmt.Sprintf("aesgcm: invalid nonce length %d or message length %d", len(nonce), length))
	}
}

// xorKeyStream requires destination and source to have the same length.
func (c *vectorCipher) xorKeyStream(destination, source, nonce []byte, firstCounter uint32) {
	var counter block
	copy(counter[:], nonce)
	binary.BigEndian.PutUint32(counter[NonceSize:], firstCounter)
	groupedLength := len(source) / groupSize * groupSize
	if groupedLength > 0 {
		c.xorKeyStreamGroups(&counter, destination[:groupedLength], source[:groupedLength])
	}
	if groupedLength < len(source) {
		var group [groupSize]byte
		copy(group[:], source[groupedLength:])
		binary.BigEndian.PutUint32(counter[NonceSize:], firstCounter+uint32(groupedLength/blockSize))
		c.xorKeyStreamGroups(&counter, group[:], group[:])
		copy(destination[groupedLength:], group[:])
	}
}

// updateHash pads data with zeros to whole blocks.
func (c *vectorCipher) updateHash(state *block, data []byte) {
	groupedLength := len(data) / groupSize * groupSize
	if groupedLength > 0 {
		c.hashGroups(state, data[:groupedLength])
	}
	if rest := data[groupedLength:]; len(rest) > 0 {
		// Leading zero blocks leave a zero state unchanged, so state is added to the first block of rest instead.
		var group [groupSize]byte
		padded := group[(groupSize-len(rest))/blockSize*blockSize:]
		copy(padded, rest)
		subtle.XORBytes(padded, padded, state[:])
		*state = block{}
		c.hashGroups(state, group[:])
	}
}

// computeTag is steps 5 and 6 of §7.1.
func (c *vectorCipher) computeTag(nonce, ciphertext, additionalData []byte) (tag block) {
	var bitLengths block
	binary.BigEndian.PutUint64(bitLengths[:], 8*uint64(len(additionalData)))
	binary.BigEndian.PutUint64(bitLengths[8:], 8*uint64(len(ciphertext)))
	c.updateHash(&tag, additionalData)
	c.updateHash(&tag, ciphertext)
	c.updateHash(&tag, bitLengths[:])
	c.xorKeyStream(tag[:], tag[:], nonce, tagCounter)
	return tag
}
