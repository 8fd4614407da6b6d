package control

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"

	"github.com/fencefs/fencefs/internal/base"
)

// ReceiptKey signs the flush counters of one unit. Hosts never learn it, so a
// host can prove a rollback only with a counter that the unit has issued.
type ReceiptKey [aes.BlockSize]byte

// ReceiptSigner signs and verifies with one ReceiptKey. It is not safe for concurrent use.
type ReceiptSigner struct {
	cipher cipher.Block
	buffer [aes.BlockSize]byte
	latest base.FlushReceipt
}

// NewSigner returns a signer that uses k.
func (k ReceiptKey) NewSigner() *ReceiptSigner {
	block, _ := aes.NewCipher(k[:]) // Only an invalid key size fails.
	return &ReceiptSigner{cipher: block}
}

// SignCounter returns the receipt of counter. Its signature is the truncated
// encryption of one block, which is a MAC for messages of a fixed size.
func (s *ReceiptSigner) SignCounter(counter base.FlushCounter) base.FlushReceipt {
	if counter != s.latest.Counter || counter == 0 {
		clear(s.buffer[:])
		binary.BigEndian.PutUint64(s.buffer[:], uint64(counter))
		s.cipher.Encrypt(s.buffer[:], s.buffer[:])
		s.latest = base.FlushReceipt{Counter: counter, Signature: binary.BigEndian.Uint64(s.buffer[:])}
	}
	return s.latest
}

// IsAuthentic reports whether receipt was signed with the signer's key.
func (s *ReceiptSigner) IsAuthentic(receipt base.FlushReceipt) bool {
	return s.SignCounter(receipt.Counter) == receipt
}
