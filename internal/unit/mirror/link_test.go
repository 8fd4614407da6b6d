package mirror

import (
	"net"
	"testing"
	"testing/synctest"
	"time"
)

// A secondary whose disk hangs sends heartbeats, but reads nothing. No request is sent after the write, so none can time out.
func TestStreamEndsIfTheSecondaryStopsReading(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn, peerConn := net.Pipe()
		own, peer := transport{socket: newMonitoredSocket(conn, nil)}, transport{socket: newMonitoredSocket(peerConn, nil)}
		own.useByteStream(own.socket)
		peer.useByteStream(peer.socket)
		go newOutbox(peer).runSender(func() {})
		l := startLink(NewVolume(Options{}), own)
		l.enqueue(newWriteRecord(make([]byte, maxFramePlaintextSize), 0))
		select {
		case <-l.ended:
		case <-time.After(replyTimeout + time.Second):
			t.Errorf("the stream is open after %v", replyTimeout)
		}
		_, _ = own.socket.Close(), peer.socket.Close()
	})
}
