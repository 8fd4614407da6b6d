package datahash

import (
	"bytes"
	"hash/crc32"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/crctrailer"
	"github.com/fencefs/fencefs/internal/require"
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

func newBlock(value byte) []byte {
	return crctrailer.SetTrailer(bytes.Repeat([]byte{value}, base.BlockSize))
}

// Stores keep these values, so no update of the library and no processor may change them.
func TestHashIsStable(t *testing.T) {
	require.Equal(t, [...]uint32{Key(1).ComputeHash(newBlock(1)), Key(2).ComputeHash(newBlock(1)), Key(1).ComputeHash(newBlock(2))}, [...]uint32{3070460666, 398511601, 3430257303})
	require.Equal(t, crc32.Checksum(newBlock(1), castagnoliTable), crc32.Checksum(newBlock(2), castagnoliTable))
}

func TestDigestEqualsTheHashOfItsParts(t *testing.T) {
	block, key := newBlock(1), NewKey()
	for length := range len(block) {
		digest := key.NewDigest()
		_, _ = digest.Write(block[:length/3])
		_, _ = digest.Write(block[length/3 : length])
		require.Equal(t, digest.Sum32(), key.ComputeHash(block[:length]))
	}
}

func BenchmarkBlock(b *testing.B) {
	block, key := newBlock(1), NewKey()
	for name, computeChecksum := range map[string]func() uint32{
		"crc32c": func() uint32 { return crc32.Checksum(block, castagnoliTable) },
		"keyed":  func() uint32 { return key.ComputeHash(block) },
	} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(base.BlockSize)
			for b.Loop() {
				computeChecksum()
			}
		})
	}
}
