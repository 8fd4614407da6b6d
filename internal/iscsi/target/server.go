// Package target is an iSCSI target (RFC 7143) with one connection per session
// at ErrorRecoveryLevel 0. A bare section number refers to that RFC.
//
// It moves commands in batches. A session's goroutine reads as many PDUs as the
// socket holds, gives their commands to the Nexus in one call with the data
// still in the receive buffer, and sends all the responses in one write.
package target

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/iscsi"
	"github.com/fencefs/fencefs/internal/netfault"
)

const (
	// MaxTransferLength is the most data that one command moves, in bytes.
	MaxTransferLength = 32 << 20
	// MaxConnectionCount bounds the connections of a Server.
	MaxConnectionCount = 16384
	// MaxSessionCountPerInitiator bounds the sessions under one initiator name.
	MaxSessionCountPerInitiator = 1024

	loginTimeout        = 15 * time.Second
	acceptRetryInterval = 100 * time.Millisecond
)

// Device is the SCSI device behind a Server. Its errors are an
// iscsi.LoginStatus or a Redirect.
type Device interface {
	// GetCHAPSecret returns the secret that an initiator must prove, or "" if it needs none.
	GetCHAPSecret(initiatorName string) (string, error)
	// OpenNexus accepts an authenticated session. Any earlier Nexus of the same port is closed.
	OpenNexus(session *Session) (Nexus, error)
}

// Nexus runs the commands of one session. Except for GetFlushReceipt, its
// methods are called by the session's goroutine only.
type Nexus interface {
	// Execute starts tasks in order. Each gets one call of Session.Complete or
	// Session.Discard, now or later. The tasks and their data are valid only during the call.
	// If it leaves a flush outstanding, the statuses of the other tasks wait to be sent with that one.
	Execute(tasks []Task) (hasPendingFlush bool)
	// AbortTasks returns once no matching task is outstanding, and reports whether it aborted any.
	AbortTasks(matches func(*Task) bool) bool
	// ResetLogicalUnit applies a reset to the other nexuses.
	ResetLogicalUnit()
	// GetFlushReceipt returns the value for iscsi.KeyFlushReceipt. Its calls do not overlap.
	GetFlushReceipt() base.FlushReceipt
	// Close returns once no task can reach the medium.
	Close()
}

// Redirect refuses a login and names the portal to try instead.
type Redirect struct{ Portal string }

func (r Redirect) Error() string { return "login redirected to " + r.Portal }

// Unwrap returns the status of the Login Response.
func (Redirect) Unwrap() error { return iscsi.LoginMovedTemporarily }

// InitiatorPort identifies a session (§4.4.2).
type InitiatorPort struct {
	InitiatorName string
	ISID          [6]byte
}

// Server serves one target. Set its exported fields before Serve.
type Server struct {
	TargetName string
	Device     Device
	Logger     *slog.Logger
	Gate       *netfault.Gate // Optional.
	// KeepaliveInterval is the time between the PDUs that Serve sends on a session that waits for the Device. With 0 it sends none.
	KeepaliveInterval time.Duration

	connectionCount atomic.Int32
	lastTSIH        atomic.Uint32

	mutex          sync.Mutex
	sessionsByPort map[InitiatorPort]*Session
}

// Serve accepts connections until ctx ends or listener is closed, and returns
// when all of its sessions have ended.
func (s *Server) Serve(ctx context.Context, listener net.Listener) {
	var sessions sync.WaitGroup
	defer sessions.Wait()
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	if s.KeepaliveInterval > 0 {
		keepaliveContext, stopKeepalives := context.WithCancel(ctx)
		defer stopKeepalives()
		sessions.Go(func() { s.runKeepalives(keepaliveContext) })
	}
	for {
		conn, err := listener.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			s.Logger.Warn("cannot accept an iSCSI connection", "error", err)
			time.Sleep(acceptRetryInterval)
		default:
			sessions.Go(func() { s.ServeConn(ctx, conn) })
		}
	}
}

// ServeConn runs one session to its end and closes conn.
func (s *Server) ServeConn(ctx context.Context, conn net.Conn) {
	defer s.connectionCount.Add(-1)
	if s.connectionCount.Add(1) > MaxConnectionCount {
		conn.Close()
		return
	}
	session := newSession(ctx, s, conn)
	defer s.endSession(session)

	timer := time.AfterFunc(loginTimeout, session.Close)
	defer timer.Stop()
	err := session.logIn()
	if session.nexus != nil { // A discovery session needs no secret, so it may not keep its connection.
		timer.Stop()
	}
	if err == nil {
		err = session.serveRequests()
	}

	level := slog.LevelDebug
	if errors.Is(err, errProtocol) || errors.Is(err, iscsi.LoginAuthenticationFailed) {
		level = slog.LevelWarn
	}
	if !errors.Is(err, io.EOF) {
		s.Logger.Log(ctx, level, "iSCSI session ended", "initiator", session.InitiatorName, "address", conn.RemoteAddr(), "error", err)
	}
}

// claimPort makes session the only one of its port. It ends the previous one
// and waits until that one's commands have drained (reinstatement, §6.3.5).
func (s *Server) claimPort(session *Session) error {
	for {
		previous, err := s.tryClaimPort(session)
		if previous == nil {
			return err
		}
		previous.Close()
		select {
		case <-previous.ended:
		case <-session.closed:
			return net.ErrClosed
		}
	}
}

func (s *Server) tryClaimPort(session *Session) (previous *Session, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if previous := s.sessionsByPort[session.InitiatorPort]; previous != nil {
		return previous, nil
	}
	sessionCount := 0
	for port := range s.sessionsByPort {
		if port.InitiatorName == session.InitiatorName {
			sessionCount++
		}
	}
	if sessionCount == MaxSessionCountPerInitiator {
		return nil, iscsi.LoginOutOfResources
	}
	if s.sessionsByPort == nil {
		s.sessionsByPort = make(map[InitiatorPort]*Session)
	}
	s.sessionsByPort[session.InitiatorPort] = session
	return nil, nil
}

func (s *Server) endSession(session *Session) {
	session.Close()
	if session.nexus != nil {
		session.nexus.Close()
	}
	s.mutex.Lock()
	if s.sessionsByPort[session.InitiatorPort] == session {
		delete(s.sessionsByPort, session.InitiatorPort)
	}
	s.mutex.Unlock()
	close(session.ended)
}
