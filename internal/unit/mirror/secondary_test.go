package mirror

import (
	"io"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/unit/mirror/stream"
	"github.com/fencefs/fencefs/internal/unit/store"
)

// A stream can be claimed after its role was found and has ended. It would write to a promoted replica.
func TestSecondaryHasOneStreamAtATimeAndNoneAfterItsEnd(t *testing.T) {
	t.Parallel()
	s := new(secondary)
	pipe, peer := net.Pipe()
	conn := stream.NewSocket(pipe, nil)
	require.NoError(t, s.claimStream(conn))
	if s.claimStream(conn) == nil {
		t.Fatal("a second stream was accepted beside the first")
	}
	s.releaseStream()
	require.NoError(t, s.claimStream(conn))
	go func() {
		_, _ = io.ReadAll(peer) // Until end closes the stream.
		s.releaseStream()
	}()
	s.end(ErrNotPrimary)
	if s.claimStream(conn) == nil {
		t.Error("a stream was accepted after the end of the epoch")
	}
}

func TestSecondaryEndsASilentStreamOnlyForANewOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn, _ := net.Pipe()
		s, socket, result := new(secondary), stream.NewSocket(conn, nil), make(chan error, 1)
		require.NoError(t, s.claimStream(socket))
		go func() {
			_, err := socket.Read(make([]byte, 1))
			result <- err
		}()
		time.Sleep(time.Second)
		_ = s.claimStream(nil)
		if time.Sleep(time.Minute); len(result) > 0 {
			t.Fatalf("the stream has ended: %v", <-result)
		}
		_ = s.claimStream(nil)
		t.Log(<-result)
	})
}

// prefetchRecorder counts the writes that no Prefetch has announced.
type prefetchRecorder struct {
	store.Store
	announced        []base.DeviceRange
	unannouncedCount int
}

func (*prefetchRecorder) Size() uint64 { return testStoreSize }

func (r *prefetchRecorder) Prefetch(extents []base.DeviceRange) {
	r.announced = append(r.announced, extents...)
}

func (r *prefetchRecorder) Write(data []byte, offset base.DeviceOffset) error {
	if !slices.Contains(r.announced, base.NewRange(offset, uint64(len(data)))) {
		r.unannouncedCount++
	}
	return nil
}

func TestSecondaryAnnouncesEachWriteAfterTheFirstOnce(t *testing.T) {
	t.Parallel()
	const writeCount = 100
	var encoded []byte
	for index := range base.DeviceOffset(writeCount) {
		write := stream.NewWriteMessage(make([]byte, base.SectorSize), index*base.BlockSize)
		encoded = (&stream.Message{Type: stream.TypeHeartbeat}).AppendTo(write.AppendTo(encoded))
	}
	conn, _ := net.Pipe()
	reader := stream.NewReader(func() (chunk []byte, err error) {
		if chunk, encoded = encoded, nil; chunk == nil {
			err = io.EOF
		}
		return chunk, err
	})
	recorder := new(prefetchRecorder)
	a := applier{volume: NewVolume(Options{Store: recorder}), outbox: stream.NewOutbox(stream.Transport{Socket: stream.NewSocket(conn, nil), Reader: reader})}
	if err := a.run(); len(recorder.announced) != writeCount-1 || recorder.unannouncedCount != 1 {
		t.Errorf("%d writes were announced and %d were not, until %v; expected %d and 1", len(recorder.announced), recorder.unannouncedCount, err, writeCount-1)
	}
}
