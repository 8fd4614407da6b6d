package stream

import (
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"github.com/fencefs/fencefs/internal/aesgcm"
)

// Unless the protocol is cleartext, TLS authenticates the replicas and yields a secret for each direction.
// The stream then consists of frames: a big-endian length, and that many bytes sealed with
// AES-128-GCM. Unlike TLS records, frames are large, and are sealed and opened in place.
const (
	frameHeaderSize       = 4
	maxFramePlaintextSize = 256 << 10
	maxFrameSize          = frameHeaderSize + maxFramePlaintextSize + aesgcm.TagSize
	// framesPerKey limits a key to 64 GiB, a sixth of the limit in RFC 8446 §5.5.
	framesPerKey = 1 << 18

	exporterLabel = "EXPORTER-fencefs-mirror"
)

// frameCipher is the state of one direction. A frame's index is its nonce,
// so a frame that is repeated, dropped or reordered fails to open.
type frameCipher struct {
	secret     []byte
	frameIndex uint64
	aead       cipher.AEAD
	nonce      [aesgcm.NonceSize]byte
}

// exportFrameCipher returns the state of the frames that sender sends (RFC 8446 §7.5).
func exportFrameCipher(state *tls.ConnectionState, sender Role) (frameCipher, error) {
	secret, err := state.ExportKeyingMaterial(exporterLabel, []byte(sender), sha256.Size)
	return frameCipher{secret: secret}, err
}

// startFrame sets aead and nonce for the next frame.
func (c *frameCipher) startFrame() error {
	index := c.frameIndex
	c.frameIndex++
	binary.BigEndian.PutUint64(c.nonce[aesgcm.NonceSize-8:], index)
	if index%framesPerKey != 0 {
		return nil
	}
	key, err := hkdf.Expand(sha256.New, c.secret, string(c.nonce[:]), aesgcm.KeySize)
	if err == nil {
		c.aead, err = aesgcm.New([aesgcm.KeySize]byte(key))
	}
	return err
}

// frameWriter seals a stream. After an error it must not be used.
type frameWriter struct {
	frameCipher
	writeBuffers func([][]byte) error
	header       [frameHeaderSize]byte
	buffers      [2][]byte
}

// writeFrames overwrites plaintext and its spare capacity.
func (w *frameWriter) writeFrames(plaintext []byte) error {
	plaintext = slices.Grow(plaintext, aesgcm.TagSize)
	for len(plaintext) > 0 {
		length := min(len(plaintext), maxFramePlaintextSize)
		err := w.startFrame()
		if err != nil {
			return err
		}
		tag := (*[aesgcm.TagSize]byte)(plaintext[length : length+aesgcm.TagSize])
		nextPlaintext := *tag
		sealed := w.aead.Seal(plaintext[:0], w.nonce[:], plaintext[:length], nil)
		binary.BigEndian.PutUint32(w.header[:], uint32(len(sealed)))
		w.buffers = [...][]byte{w.header[:], sealed}
		err = w.writeBuffers(w.buffers[:])
		if err != nil || length == len(plaintext) { // Socket.finishWrite may still need the last tag.
			return err
		}
		*tag, plaintext = nextPlaintext, plaintext[length:]
	}
	return nil
}

// frameReader opens a stream. After an error it must not be used.
type frameReader struct {
	frameCipher
	source     io.Reader
	buffer     [2 * maxFrameSize]byte
	start, end int // The unopened part of buffer.
}

// readFrame returns the plaintext of the next frame, which is valid until the next call.
func (r *frameReader) readFrame() ([]byte, error) {
	err := r.fillBuffer(frameHeaderSize)
	if err != nil {
		return nil, err
	}
	size := frameHeaderSize + int(binary.BigEndian.Uint32(r.buffer[r.start:]))
	if size > maxFrameSize {
		// The server of a TLS 1.3 handshake sends its alert after the client has finished.
		return nil, fmt.Errorf("mirror frame of %d bytes exceeds %d; the peer may have rejected this replica's certificate", size, maxFrameSize)
	}
	err = r.fillBuffer(size)
	if err == nil {
		err = r.startFrame()
	}
	if err != nil {
		return nil, err
	}
	sealed := r.buffer[r.start+frameHeaderSize : r.start+size]
	r.start += size
	plaintext, err := r.aead.Open(sealed[:0], r.nonce[:], sealed, nil)
	if err != nil {
		return nil, fmt.Errorf("open mirror frame %d: %w", r.frameIndex-1, err)
	}
	return plaintext, nil
}

// fillBuffer reads until minSize bytes are unopened.
func (r *frameReader) fillBuffer(minSize int) error {
	missingSize := minSize - (r.end - r.start)
	if missingSize <= 0 {
		return nil
	}
	if r.start == r.end || r.start+minSize > len(r.buffer) {
		r.start, r.end = 0, copy(r.buffer[:], r.buffer[r.start:r.end])
	}
	count, err := io.ReadAtLeast(r.source, r.buffer[r.end:], missingSize)
	r.end += count
	return err
}
