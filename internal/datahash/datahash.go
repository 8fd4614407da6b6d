// Package datahash identifies guest data by a keyed hash.
//
// A CRC cannot do that. It is linear, so all versions of a block that ends with its own CRC
// have the same one, whatever the seed, and a guest can give its data any CRC.
package datahash

import (
	"crypto/rand"
	"encoding/binary"
	"hash/crc32"
	"io"

	"github.com/zeebo/xxh3"
)

// Key is the seed of XXH3. No guest may learn it, nor any hash.
type Key uint64

// NoKey is the key of a store or a peer that computes CRCs.
const NoKey Key = 0

// NewKey returns a random key other than NoKey.
func NewKey() Key {
	var encoded [8]byte
	rand.Read(encoded[:])
	return max(1, Key(binary.LittleEndian.Uint64(encoded[:])))
}

// ComputeHash returns the hash of data. It is never 0.
func (k Key) ComputeHash(data []byte) uint32 { return truncateHash(xxh3.HashSeed(data, uint64(k))) }

func truncateHash(hash uint64) uint32 { return max(1, uint32(hash)) }

// Digest hashes data in several parts. Its Write never fails.
type Digest interface {
	io.Writer
	Sum32() uint32
}

type keyedDigest struct{ *xxh3.Hasher }

func (d keyedDigest) Sum32() uint32 { return truncateHash(d.Sum64()) }

// NewDigest returns a Digest that computes ComputeHash, or the CRC-32C for NoKey.
func (k Key) NewDigest() Digest {
	if k == NoKey {
		return crc32.New(crc32.MakeTable(crc32.Castagnoli))
	}
	return keyedDigest{xxh3.NewSeed(uint64(k))}
}
