package initiator

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/iscsi"
	"github.com/fencefs/fencefs/internal/rawsocket"
)

const (
	defaultLoginTimeout = 10 * time.Second
	// maxLoginDuration bounds a login that keepalives prolong.
	maxLoginDuration  = 30 * time.Second
	receiveBufferSize = 64 << 10
)

// CHAP is an initiator's credentials. The zero value logs in without authentication.
type CHAP struct{ Name, Secret string }

// Responder computes the CHAP response to a challenge.
type Responder func(ctx context.Context, identifier byte, challenge []byte) ([]byte, error)

// Config describes one session.
type Config struct {
	InitiatorName string
	TargetName    string
	// Portals are the target's host:port addresses, tried in order. A login
	// redirect moves on to the next one; no other address is ever dialed.
	Portals []string
	LUN     uint16
	ISID    iscsi.ISID
	CHAP    CHAP
	// Responder, if set, replaces CHAP.Secret.
	Responder Responder
	// ObserveAuthentication, unless it is nil, is called when a portal has accepted the credentials. The rest of a login can wait for its disk.
	ObserveAuthentication func()
	// FlushReceipt is the latest one received from this unit on earlier sessions.
	FlushReceipt base.FlushReceipt
	// StoreFlushReceipt, unless it is nil, receives each later one before the command that carried it completes. It must not block.
	StoreFlushReceipt func(base.FlushReceipt)
	// LeaderReceipt is the optional value of iscsi.KeyLeaderReceipt.
	LeaderReceipt base.FlushReceipt
	// SilenceTimeout ends a session whose target answers neither commands nor
	// pings, and bounds the login at each portal, from its start or the target's last
	// keepalive. With 0, a session waits indefinitely and a login for 10 s.
	SilenceTimeout time.Duration
	// Dial opens a connection. It defaults to net.Dialer.DialContext.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
}

// Login opens a session at the first portal that accepts it. It reinstates
// any session with the same initiator name and ISID.
func Login(ctx context.Context, config Config) (*Session, error) {
	if len(config.Portals) == 0 {
		return nil, fmt.Errorf("iSCSI target %s has no portal", config.TargetName)
	}
	if config.Dial == nil {
		config.Dial = new(net.Dialer).DialContext
	}
	var errs []error
	for _, portal := range config.Portals {
		session, err := loginAtPortal(ctx, &config, portal)
		if err == nil {
			return session, nil
		}
		errs = append(errs, fmt.Errorf("log in to %s at %s: %w", config.TargetName, portal, err))
	}
	return nil, errors.Join(errs...)
}

func loginAtPortal(ctx context.Context, config *Config, portal string) (*Session, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timeout, startTime := cmp.Or(config.SilenceTimeout, defaultLoginTimeout), time.Now()
	dialContext, cancelDial := context.WithTimeout(ctx, timeout)
	defer cancelDial()
	conn, err := config.Dial(dialContext, "tcp", portal)
	if err != nil {
		return nil, err
	}
	session := &Session{
		conn:              rawsocket.New(conn),
		portal:            portal,
		lun:               encodeLUN(config.LUN),
		silenceTimeout:    config.SilenceTimeout,
		done:              make(chan struct{}),
		storeFlushReceipt: config.StoreFlushReceipt,
	}
	session.sender = rawsocket.Sender{Conn: session.conn, BuildBatch: session.buildBatch, HandleError: session.fail}
	session.send = session.Send
	session.senderIdle.L = &session.mutex
	r := &receiver{Session: session, reader: bufio.NewReaderSize(session.conn, receiveBufferSize)}

	timer := time.AfterFunc(timeout-time.Since(startTime), func() { cancel(context.DeadlineExceeded) })
	defer timer.Stop()
	restartTimer := func() {
		if time.Since(startTime) < maxLoginDuration {
			timer.Reset(timeout)
		}
	}
	stopWatching := context.AfterFunc(ctx, func() { conn.Close() })
	err = (&negotiator{receiver: r, config: config, observeKeepalive: restartTimer}).negotiate(ctx)
	if !stopWatching() {
		err = context.Cause(ctx)
	}
	if err != nil {
		conn.Close()
		return nil, err
	}
	go r.run()
	return session, nil
}

// encodeLUN uses peripheral addressing below 256 and flat addressing above (SAM-5).
func encodeLUN(lun uint16) uint64 {
	const flatAddressing = 0x4000
	if lun > 0xff {
		lun |= flatAddressing
	}
	return uint64(lun) << 48
}
