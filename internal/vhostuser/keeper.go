package vhostuser

import (
	"net"

	"github.com/fencefs/fencefs/internal/vhostuser/protocol"
)

// Keeper passes a connection whose rings are stopped, or stopping, to the next process if this one ends.
// The front end repeats all its settings before it starts a ring, so a new Session can continue from there.
//
// A message that may wait for the cluster stays unread meanwhile, so that the next process can answer it.
type Keeper interface {
	// Hold keeps the connection. channel is its back-end channel, or nil. It also precedes NewSession.
	Hold(channel *net.UnixConn)
	// Release precedes the reading of a message, to which another process could not reply.
	Release()
}

func (s *Session) setHeld(isHeld bool) {
	switch {
	case s.options.Keeper == nil, isHeld == s.isHeld:
	case isHeld:
		s.options.Keeper.Hold(s.channel)
	default:
		s.options.Keeper.Release()
	}
	s.isHeld = isHeld
}

func isRingStop(message protocol.Message) bool {
	var state protocol.RingState
	return message.Decode(&state) == nil && (message.Request == protocol.GetRingBase || message.Request == protocol.SetRingEnable && state.Value == 0)
}

// receiveMessage only peeks at a message that stops a ring.
func (s *Session) receiveMessage() (message protocol.Message, isPeeked bool, err error) {
	message, err = protocol.PeekMessage(s.connection)
	if err == nil && s.isIdle && message.Request == protocol.SetFeatures {
		err = s.backend.PrepareStart()
	}
	if err != nil || isRingStop(message) {
		return message, true, err
	}
	s.setHeld(false)
	message, err = protocol.ReadMessage(s.connection)
	return message, false, err
}
