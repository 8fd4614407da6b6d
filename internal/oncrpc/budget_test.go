package oncrpc

import (
	"context"
	"net"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fencefs/fencefs/internal/require"
)

// sendCallsWithoutReading opens a connection of peer that sends callCount calls and reads no reply.
func sendCallsWithoutReading(t *testing.T, peer *Peer, callCount int, handle Handler) *Conn {
	clientEnd, serverEnd := net.Pipe()
	conn := peer.NewConn(serverEnd, newProgram(handle))
	t.Cleanup(conn.Close)
	go func() {
		for xid := range uint32(callCount) {
			_ = record{header: encodeCallHeader(xid, testProcedure, Credential{})}.writeTo(clientEnd) // It fails once conn is closed.
		}
	}()
	return conn
}

func TestUnreadRepliesAreLimitedPerPeerAndTimeOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const replySize = 2 * minRequestCost
		var replyCount atomic.Int64
		handle := func(_ context.Context, request *Request) ([]byte, error) {
			err := request.ReserveReply(replySize)
			if err != nil {
				return nil, err
			}
			replyCount.Add(1)
			return make([]byte, replySize), nil
		}
		peer := NewPeer()
		var conns []*Conn
		for range 8 {
			conns = append(conns, sendCallsWithoutReading(t, peer, 100, handle))
		}
		synctest.Wait()
		if replyCount.Load() != MaxPeerLargeReplies || peer.GetLargeReplyCount() != MaxPeerLargeReplies {
			t.Errorf("%d replies were built and %d counted, expected %d", replyCount.Load(), peer.GetLargeReplyCount(), MaxPeerLargeReplies)
		}
		time.Sleep(time.Duration(len(conns)+1) * sendTimeout)
		for _, conn := range conns {
			require.ErrorIs(t, conn.Err(), os.ErrDeadlineExceeded)
		}
		if peer.GetLargeReplyCount() != 0 || peer.GetRequestBytes() != 0 {
			t.Errorf("%d replies and %d request bytes remain, expected none", peer.GetLargeReplyCount(), peer.GetRequestBytes())
		}
	})
}

func TestRunningCallsAreLimitedPerPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const expectedCount = MaxPeerRequestBytes / minRequestCost
		var callCount atomic.Int64
		peer := NewPeer()
		for range 10 {
			sendCallsWithoutReading(t, peer, MaxConcurrentCalls, func(context.Context, *Request) ([]byte, error) {
				callCount.Add(1)
				<-t.Context().Done()
				return nil, nil
			})
		}
		synctest.Wait()
		if callCount.Load() != expectedCount {
			t.Errorf("%d calls are running, expected %d", callCount.Load(), expectedCount)
		}
	})
}
