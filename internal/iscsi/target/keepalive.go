package target

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/iscsi"
	"github.com/fencefs/fencefs/internal/wait"
)

// A session reads nothing while the Device has its commands, which is how a busy Device pushes back. The initiator's
// pings then wait behind its data. So the target sends unsolicited PDUs, and only a dead target or path is silent.

// runKeepalives returns when ctx ends.
func (s *Server) runKeepalives(ctx context.Context) {
	for wait.Sleep(ctx, s.KeepaliveInterval) {
		s.mutex.Lock()
		sessions := slices.Collect(maps.Values(s.sessionsByPort))
		s.mutex.Unlock()
		for _, session := range sessions {
			isInDevice := session.isInDevice.Load()
			if isInDevice && session.wasInDevice {
				session.sendKeepalive()
			}
			session.wasInDevice = isInDevice
		}
	}
}

// sendKeepalive sends the queued responses, or else a NOP-In that asks for no answer (§11.19).
func (s *Session) sendKeepalive() {
	s.sender.mutex.Lock()
	if s.sender.unsent == nil {
		header := newNOPIn(iscsi.ReservedTag)
		s.appendPDULocked(&header, nil)
	}
	s.sender.mutex.Unlock()
	s.ScheduleSend()
}

// runWithKeepalives returns the result of open. Until then it sends empty Login Responses with the C bit, each of which
// the initiator answers with an empty request (§6.2). Only a fencefs initiator is known to accept any number of them.
func (l *login) runWithKeepalives(request iscsi.Header, open func() error) error {
	if l.server.KeepaliveInterval == 0 || !l.negotiated.hasFlushReceipt {
		return open()
	}
	result := make(chan error, 1)
	go func() { result <- open() }()
	for {
		select {
		case err := <-result:
			return err
		case <-time.After(l.server.KeepaliveInterval):
		}
		if err := l.exchangeKeepalive(&request); err != nil {
			l.Close()
			return errors.Join(err, <-result) // endSession closes any nexus.
		}
	}
}

// exchangeKeepalive ends the login if the Device would now refuse or redirect a new one.
func (l *login) exchangeKeepalive(request *iscsi.Header) error {
	if _, err := l.server.Device.GetCHAPSecret(l.InitiatorName); err != nil {
		l.sendResponse(request, nil, err)
		return err
	}
	l.sendLoginPDU(request, iscsi.FlagContinue|iscsi.EncodeStages(l.stage, 0), iscsi.LoginSuccess, nil)
	next, err := l.receivePDU()
	if err == nil && (next.header.Opcode() != iscsi.OpLoginRequest || len(next.data) > 0) {
		return errInvalidLogin
	}
	return err
}
