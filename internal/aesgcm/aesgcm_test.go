package aesgcm

import (
	"bytes"
	"crypto/cipher"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fencefs/fencefs/internal/require"
)

func drawBytes(random *rand.ChaCha8, length int) []byte {
	data := make([]byte, length)
	_, _ = random.Read(data) // It never fails.
	return data
}

// The lengths cover every remainder of a group, and carries into the second and third byte of the counter.
func TestOutputEqualsThatOfStandardLibrary(t *testing.T) {
	t.Parallel()
	random := rand.NewChaCha8([32]byte{1})
	lengths := []int{4096, 4128, 65536, 256<<10 - 1, 1<<20 + 300}
	for length := range 1100 {
		lengths = append(lengths, length)
	}
	for index, length := range slices.Concat(lengths, lengths) {
		key, nonce := [KeySize]byte(drawBytes(random, KeySize)), drawBytes(random, NonceSize)
		plaintext, additionalData := drawBytes(random, length), drawBytes(random, length%3*int(random.Uint64()%300))
		tested, err := selectCipher(key, index < len(lengths))
		require.NoError(t, err)
		standard, err := newStandardCipher(key)
		require.NoError(t, err)
		prefix := drawBytes(random, length%67)
		expected := standard.Seal(bytes.Clone(prefix), nonce, plaintext, additionalData)
		if !bytes.Equal(tested.Seal(bytes.Clone(prefix), nonce, plaintext, additionalData), expected) {
			t.Fatalf("Seal of %d bytes with %d additional bytes differs from crypto/cipher", length, len(additionalData))
		}

		suffix := drawBytes(random, 300)
		buffer := bytes.Join([][]byte{prefix, plaintext, make([]byte, TagSize), suffix}, nil)
		sealed := tested.Seal(buffer[:len(prefix)], nonce, buffer[len(prefix):][:length], additionalData)[len(prefix):]
		if !bytes.Equal(buffer, append(expected, suffix...)) {
			t.Fatalf("Seal of %d bytes in place differs from crypto/cipher, or wrote outside its output", length)
		}
		opened, err := tested.Open(sealed[:0], nonce, sealed, additionalData)
		if err != nil || !bytes.Equal(opened, plaintext) || !bytes.HasSuffix(buffer, suffix) {
			t.Fatalf("Open of %d bytes in place returned %v or a wrong plaintext, or wrote outside its output", length, err)
		}
	}
}

func TestOpenRejectsEachFlippedBitAndTruncation(t *testing.T) {
	t.Parallel()
	random := rand.NewChaCha8([32]byte{2})
	tested, err := New([KeySize]byte(drawBytes(random, KeySize)))
	require.NoError(t, err)
	nonce, additionalData := drawBytes(random, NonceSize), drawBytes(random, 21)
	sealed := tested.Seal(nil, nonce, drawBytes(random, 600), additionalData)
	for name, input := range map[string][]byte{"nonce": nonce, "additional data": additionalData, "message": sealed} {
		for bit := range 8 * len(input) {
			input[bit/8] ^= 1 << (bit % 8)
			if _, err := tested.Open(nil, nonce, sealed, additionalData); err == nil {
				t.Fatalf("Open accepted a change of bit %d of the %s", bit, name)
			}
			input[bit/8] ^= 1 << (bit % 8)
		}
	}
	for length := range len(sealed) + 1 {
		if _, err := tested.Open(nil, nonce, sealed[:length], additionalData); (err == nil) != (length == len(sealed)) {
			t.Fatalf("Open of %d of %d bytes returned %v", length, len(sealed), err)
		}
	}
}

func BenchmarkSeal(b *testing.B) {
	newAVX2Cipher := func(key [KeySize]byte) (cipher.AEAD, error) { return selectCipher(key, false) }
	for name, newCipher := range map[string]func([KeySize]byte) (cipher.AEAD, error){"selected": New, "avx2": newAVX2Cipher, "standard": newStandardCipher} {
		for _, length := range []int{32, 32 << 10} {
			b.Run(fmt.Sprint(name, "/", length), func(b *testing.B) {
				aead, err := newCipher([KeySize]byte{})
				require.NoError(b, err)
				buffer, nonce := make([]byte, length, length+TagSize), make([]byte, NonceSize)
				b.SetBytes(int64(length))
				for b.Loop() {
					aead.Seal(buffer[:0], nonce, buffer, nil)
				}
			})
		}
	}
}
