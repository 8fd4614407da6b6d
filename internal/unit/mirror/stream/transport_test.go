package stream

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"testing"
	"testing/iotest"

	"golang.org/x/sync/errgroup"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/pki"
	"github.com/fencefs/fencefs/internal/pki/pkitest"
	"github.com/fencefs/fencefs/internal/require"
)

// recordingConn keeps the bytes that were written to it.
type recordingConn struct {
	net.Conn
	written []byte
}

func (c *recordingConn) Write(data []byte) (int, error) {
	c.written = append(c.written, data...)
	return c.Conn.Write(data)
}

// connectTransports returns the primary's and the secondary's end, and what each writes.
func connectTransports(t *testing.T, protocols [2][]string) (ends [2]Transport, conns *[2]recordingConn) {
	authority := pkitest.NewAuthority(t)
	configs := []*tls.Config{
		authority.IssueCredentials(pki.RoleUnit, "a").NewClientConfig(pki.RoleUnit, "b"),
		authority.IssueCredentials(pki.RoleUnit, "b").NewServerConfig(pki.RoleUnit),
	}
	conns = new([2]recordingConn)
	conns[0].Conn, conns[1].Conn = net.Pipe()
	var group errgroup.Group
	for index, role := range []Role{RolePrimary, RoleSecondary} {
		socket := NewSocket(&conns[index], nil)
		t.Cleanup(func() { _ = socket.Close() })
		group.Go(func() (err error) {
			ends[index], err = OpenTransport(socket, role, configs[index], protocols[index])
			return err
		})
	}
	require.NoError(t, group.Wait())
	return ends, conns
}

func drawWriteMessages(count int) (messages []Message, encoded []byte) {
	source := rand.NewChaCha8([32]byte{})
	for index := range count {
		data := make([]byte, rand.New(source).IntN(2<<(index%20)))
		_, _ = source.Read(data) // It never fails.
		messages = append(messages, NewWriteMessage(data, base.DeviceOffset(index)))
		encoded = messages[index].AppendTo(encoded)
	}
	return messages, encoded
}

func requireMessages(t *testing.T, reader *Reader, messages []Message) {
	t.Helper()
	for index, expected := range messages {
		actual, err := reader.ReadMessage()
		require.NoError(t, err)
		if !bytes.Equal(actual.AppendTo(nil), expected.AppendTo(nil)) {
			t.Fatalf("message %d of %d bytes was changed", index, len(expected.Payload))
		}
	}
}

func TestEveryPairOfProtocolListsExchangesMessages(t *testing.T) {
	t.Parallel()
	current := ListProtocols(false, false)
	cleartext := ListProtocols(true, false)
	messages, encoded := drawWriteMessages(60)
	records, cleartextRecords := ListProtocols(false, true), ListProtocols(true, true)
	release040 := []string{framedRecordProtocol, framedProtocol}
	for _, protocols := range [][2][]string{
		{current, current}, {cleartext, current}, {cleartext, cleartext},
		{records, current}, {current, records}, {records, records}, {cleartextRecords, records}, {cleartextRecords, cleartextRecords}, {cleartext, cleartextRecords},
		{release040, cleartextRecords}, {records, release040},
	} {
		ends, _ := connectTransports(t, protocols)
		for index := range ends {
			if expected := slices.Contains(protocols[0], framedRecordProtocol) && slices.Contains(protocols[1], framedRecordProtocol); ends[index].CarriesRecords != expected {
				t.Errorf("with the protocols %q, CarriesRecords is %t", protocols, !expected)
			}
			require.Equal(t, ends[index].IsSpread, slices.Contains(protocols[0], framedSpreadProtocol) && slices.Contains(protocols[1], framedSpreadProtocol))
			var group errgroup.Group
			group.Go(func() error { return ends[index].Send(bytes.Clone(encoded)) })
			requireMessages(t, ends[1-index].Reader, messages)
			require.NoError(t, group.Wait())
		}
	}
}

// sealFrames returns count frames with equal plaintexts.
func sealFrames(t *testing.T, state frameCipher, count int) (frames [][]byte) {
	writer := frameWriter{frameCipher: state, writeBuffers: func(buffers [][]byte) error {
		frames = append(frames, slices.Concat(buffers...))
		return nil
	}}
	for range count {
		require.NoError(t, writer.writeFrames([]byte("plaintext")))
	}
	return frames
}

func countOpenedFrames(state frameCipher, frames ...[]byte) (count int, err error) {
	reader := &frameReader{frameCipher: state, source: iotest.OneByteReader(bytes.NewReader(slices.Concat(frames...)))}
	for ; ; count++ {
		if _, err := reader.readFrame(); err != nil {
			return count, err
		}
	}
}

func TestChangedFrameSequenceIsRejected(t *testing.T) {
	t.Parallel()
	state := frameCipher{secret: make([]byte, 32)}
	frames := sealFrames(t, state, 3)
	if count, err := countOpenedFrames(state, frames...); count != 3 || !errors.Is(err, io.EOF) {
		t.Fatalf("opened %d of 3 intact frames: %v", count, err)
	}
	changes := [][]byte{frames[0], frames[2], frames[1][:len(frames[1])-1], make([]byte, frameHeaderSize)}
	for bit := range 8 * len(frames[1]) {
		flipped := bytes.Clone(frames[1])
		flipped[bit/8] ^= 1 << (bit % 8)
		changes = append(changes, flipped)
	}
	for _, second := range changes {
		if count, err := countOpenedFrames(state, frames[0], second); count != 1 {
			t.Errorf("opened %d frames with %x as the second (%v), expected 1", count, second, err)
		}
	}
}

func TestKeyChangesAfterFramesPerKey(t *testing.T) {
	t.Parallel()
	state := frameCipher{secret: make([]byte, 32)}
	require.NoError(t, state.startFrame())
	state.frameIndex = framesPerKey - 1
	frames := sealFrames(t, state, 3)
	if count, err := countOpenedFrames(state, frames...); count != 3 {
		t.Fatalf("opened %d of 3 frames around a change of key: %v", count, err)
	}
	firstKey := state.aead
	for index, frame := range frames {
		require.NoError(t, state.startFrame())
		if _, err := firstKey.Open(nil, state.nonce[:], frame[frameHeaderSize:], nil); (err == nil) != (index == 0) {
			t.Errorf("opening frame %d with the first key returned %v", state.frameIndex-1, err)
		}
	}
}

// Equal bytes for equal plaintexts would show that a key and a nonce were used twice.
func TestEachDirectionOfEachStreamHasItsOwnKey(t *testing.T) {
	t.Parallel()
	messages, encoded := drawWriteMessages(1)
	seen := map[string]bool{string(encoded): true}
	for range 2 {
		ends, conns := connectTransports(t, [2][]string{ListProtocols(false, false), ListProtocols(false, false)})
		for index := range ends {
			var group errgroup.Group
			conns[index].written = nil
			group.Go(func() error { return ends[index].Send(bytes.Clone(encoded)) })
			requireMessages(t, ends[1-index].Reader, messages)
			require.NoError(t, group.Wait())
			ciphertext := string(conns[index].written[frameHeaderSize:][:len(encoded)])
			if seen[ciphertext] {
				t.Fatalf("ciphertext %x equals the plaintext or an earlier ciphertext", ciphertext)
			}
			seen[ciphertext] = true
		}
	}
}
