package target

import (
	"bytes"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/fencefs/fencefs/internal/iscsi"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

// The initiator reads only afterwards, so the socket takes some responses whole, one in part, and the others not at all.
func TestSendWithoutBlockingDeliversCopiedAndReferencedData(t *testing.T) {
	conn, peer := testcluster.NewTCPPair(t)
	s := newSession(t.Context(), new(Server), conn)
	s.parameters = parameters{maxSendLength: 20_001, maxBurstLength: 1 << 20, digestSizes: digestSizes{4, 4}}

	var expected, actual []byte
	source := rand.NewChaCha8([32]byte{})
	for range 100 {
		buffer := NewDataBuffer(1 + rand.New(source).IntN(maxInlineLength))
		_, _ = source.Read(*buffer) // It never fails.
		expected = append(expected, *buffer...)
		s.Complete(&Task{flags: iscsi.FlagRead, expectedLength: len(*buffer)}, Result{Data: *buffer, Buffer: buffer})
		s.SendWithoutBlocking()
	}
	parser := receiver{maxDataLength: maxReceiveLength, digestSizes: s.parameters.digestSizes}
	parser.read = func() (int, error) { return io.ReadAtLeast(peer, parser.BorrowBuffer(), 1) }
	for len(actual) < len(expected) {
		response, err := parser.parsePDU()
		if actual = append(actual, response.data...); err == nil && response.header == nil {
			err = parser.fillBuffer()
		}
		require.NoError(t, err)
	}
	if !bytes.Equal(actual, expected) {
		t.Error("the Data-In differs from the data of the reads")
	}
}
