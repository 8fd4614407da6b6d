package records

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"slices"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/datahash"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/unit/mirror/stream"
	"github.com/fencefs/fencefs/internal/unit/store/ring"
)

func newBlockRange(index, count int) base.DeviceRange {
	return base.NewRange(ring.BlockNumber(index).Offset(), uint64(count)*base.BlockSize)
}

func newWrite(block ring.BlockNumber, number ring.Sequence) ring.Change {
	data := bytes.Repeat([]byte{byte(number)}, base.BlockSize)
	return ring.Change{Kind: ring.ChangeWrite, BlockCount: 1, Block: block, Number: number, Checksum: ring.ComputeChecksum(data), Data: data}
}

func newHole(block ring.BlockNumber, number ring.Sequence) ring.Change {
	return ring.Change{Kind: ring.ChangeDeallocate, BlockCount: 1, Block: block, Number: number}
}

// describeSent returns "block+count@number" for each change that send puts into the stream of a forwarder.
func describeSent(t *testing.T, initial delivery, send func(*forwarder)) (descriptions []string) {
	conn, peerConn := net.Pipe()
	own, peer := stream.NewCleartextTransport(stream.NewSocket(conn, nil), ""), stream.NewCleartextTransport(stream.NewSocket(peerConn, nil), "")
	defer func() { require.NoError(t, errors.Join(own.Socket.Close(), peer.Socket.Close())) }()
	f := &forwarder{outbox: stream.NewOutbox(own), delivery: initial, lastSent: 10, getKeys: func() (own, peer datahash.Key) { return 1, 1 }}
	send(f)
	f.outbox.Enqueue(stream.Message{Type: stream.TypeConfirm})
	f.outbox.SendBacklog()
	go f.outbox.RunSender(nil)
	for {
		message, err := peer.Reader.ReadMessage()
		require.NoError(t, err)
		if message.Type == stream.TypeConfirm {
			return descriptions
		}
		record, err := decodeRecord(&message, nil)
		require.NoError(t, err)
		for _, change := range record.Changes {
			descriptions = append(descriptions, fmt.Sprintf("%d+%d@%d", change.Block, change.BlockCount, change.Number))
		}
	}
}

func TestCopyIsDroppedOnlyIfTheRecordThatOvertookItWasSent(t *testing.T) {
	for initial, expected := range map[delivery][]string{
		deliveryOptional: {"5+1@11", "4+1@3", "6+1@3"},
		deliveryNone:     {"4+1@3", "5+1@3", "6+1@3"},
	} {
		actual := describeSent(t, initial, func(f *forwarder) {
			w, stop := f.startWatch([]base.DeviceRange{newBlockRange(4, 3)})
			defer stop()
			if finish := f.forwardRecord(ring.Record{Head: ring.Head{Sequence: 11}, Changes: []ring.Change{newWrite(5, 11)}}); finish != nil {
				defer finish() // The record keeps its position before the copies.
			}
			f.sendCopies(w, []ring.Change{newWrite(4, 3), newWrite(5, 3), newWrite(6, 3)})
		})
		if !slices.Equal(actual, expected) {
			t.Errorf("with delivery %d, the stream has %v, expected %v", initial, actual, expected)
		}
	}
}

func TestHolesAreJoinedWithinARecordAndARegion(t *testing.T) {
	actual := describeSent(t, deliveryOptional, func(f *forwarder) {
		lost := ring.Change{Kind: ring.ChangeInvalidate, BlockCount: 1, Block: 260, Number: ring.MaxSequence}
		f.sendCopies(new(watch), []ring.Change{newHole(253, 1), newHole(254, 2), newHole(255, 2), newHole(256, 2), newHole(258, 2), lost})
	})
	if expected := []string{"253+1@1", "254+2@2", "256+1@2", "258+1@2", "260+1@11"}; !slices.Equal(actual, expected) {
		t.Errorf("the stream has %v, expected %v", actual, expected)
	}
}

func TestTruncatedRecordIsRefused(t *testing.T) {
	const messageHeaderSize = 32
	payload := appendRecord(nil, ring.Record{Changes: []ring.Change{newWrite(1, 1)}})[messageHeaderSize:]
	for _, length := range []int{1, changeHeaderSize, len(payload) - 1} {
		if _, err := decodeRecord(&stream.Message{Payload: payload[:length]}, nil); err == nil {
			t.Errorf("a payload of %d of %d bytes was accepted", length, len(payload))
		}
	}
}

func TestFullPageEndsBeforeTheFirstRangeThatItLacks(t *testing.T) {
	extent := newBlockRange(0, 4*maxPageRangeCount)
	full, err := fillPage(extent, func(p *page, remaining base.DeviceRange) (err error) {
		p.end = remaining.End
		for index := 0; err == nil && index < 2*maxPageRangeCount; index++ {
			err = p.addRange(newBlockRange(2*index, 1))
		}
		return err
	})
	require.NoError(t, err)
	decoded, err := decodePage(full.encode(), extent)
	require.NoError(t, err)
	if expected := newBlockRange(2*maxPageRangeCount, 1).Start; decoded.end != expected || len(decoded.ranges) != maxPageRangeCount || !slices.Equal(decoded.ranges, full.ranges) {
		t.Errorf("the page has %d ranges up to offset %d, expected %d up to %d", len(decoded.ranges), decoded.end, maxPageRangeCount, expected)
	}
}
