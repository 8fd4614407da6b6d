package daemon

import (
	"context"
	"errors"
	"io"
	"net"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/pathmtu"
)

const (
	maxSilentConnections = 2048
	firstByteTimeout     = 10 * time.Second
)

// screeningListener yields a connection only once it has sent a byte, so silent ones use up no limit
// of the protocol behind it. In all of those the client sends first. It also answers path MTU probes.
type screeningListener struct {
	net.Listener
	lifetime context.Context
	cancel   context.CancelFunc
	results  chan acceptResult
	silent   HandshakeSlots
}

type acceptResult struct {
	conn net.Conn
	err  error
}

func newScreeningListener(listener net.Listener) *screeningListener {
	l := &screeningListener{Listener: listener, results: make(chan acceptResult)}
	l.lifetime, l.cancel = context.WithCancel(context.Background())
	go l.acceptConnections()
	return l
}

func (l *screeningListener) Accept() (net.Conn, error) {
	select {
	case result := <-l.results:
		return result.conn, result.err
	case <-l.lifetime.Done():
		return nil, net.ErrClosed
	}
}

func (l *screeningListener) Close() error {
	defer l.cancel()
	return l.Listener.Close()
}

func (l *screeningListener) acceptConnections() {
	for l.lifetime.Err() == nil {
		conn, err := l.Listener.Accept()
		if err != nil {
			l.deliverResult(l.lifetime, acceptResult{err: err}) // The caller paces the retries.
			continue
		}
		ctx, release := l.silent.Reserve(l.lifetime, maxSilentConnections)
		go func() {
			defer release()
			l.screenConnection(ctx, conn.(*net.TCPConn))
		}()
	}
}

func (l *screeningListener) screenConnection(ctx context.Context, conn *net.TCPConn) {
	keepOpen := context.AfterFunc(ctx, func() { _ = conn.Close() })
	firstByte, err := peekFirstByte(conn)
	switch {
	case err != nil:
	case firstByte == pathmtu.ProbeMarker:
		pathmtu.ServeProbe(conn)
	case keepOpen():
		l.deliverResult(ctx, acceptResult{conn: conn})
	}
}

func (l *screeningListener) deliverResult(ctx context.Context, result acceptResult) {
	select {
	case l.results <- result:
	case <-ctx.Done():
		if result.conn != nil {
			result.conn.Close()
		}
	}
}

func peekFirstByte(conn *net.TCPConn) (byte, error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return 0, err
	}
	timer := time.AfterFunc(firstByteTimeout, func() { _ = conn.Close() })
	defer timer.Stop()
	var buffer [1]byte
	var byteCount int
	err = raw.Read(func(descriptor uintptr) bool {
		var receiveError error
		byteCount, _, receiveError = unix.Recvfrom(int(descriptor), buffer[:], unix.MSG_PEEK)
		return !errors.Is(receiveError, unix.EAGAIN)
	})
	if err == nil && byteCount != 1 {
		err = io.EOF
	}
	return buffer[0], err
}
