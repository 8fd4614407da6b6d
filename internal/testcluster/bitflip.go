package testcluster

import (
	"errors"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/fencefs/fencefs/internal/require"
)

// FlipBit inverts one bit of the file at path, in place.
func FlipBit(t testing.TB, path string, bit int64) {
	t.Helper()
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	var value [1]byte
	_, readErr := file.ReadAt(value[:], bit/8)
	value[0] ^= 1 << (bit % 8)
	_, writeErr := file.WriteAt(value[:], bit/8)
	require.NoError(t, errors.Join(readErr, writeErr, file.Close()))
}

// FlipRandomBit inverts and returns a bit of a byte that is not zero, so that it misses unused space. In a file of zeros it takes the first byte.
func FlipRandomBit(t testing.TB, random *rand.Rand, path string) (bit int64) {
	t.Helper()
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	nonzeroCount, offset := 0, 0
	for index, value := range data {
		if value != 0 {
			nonzeroCount++
			if random.IntN(nonzeroCount) == 0 {
				offset = index
			}
		}
	}
	bit = 8*int64(offset) + random.Int64N(8)
	FlipBit(t, path, bit)
	return bit
}
