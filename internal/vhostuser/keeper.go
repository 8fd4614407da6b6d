package vhostuser

import (
	"context"
	"fmt"
	"net"
	"slices"

	"github.com/fencefs/fencefs/internal/vhostuser/protocol"
)

// Keeper passes a connection whose rings are stopped, or stopping, to the next process if this one ends.
// The front end repeats all its settings but its memory slots before it starts a ring, so a new Session can continue from there.
//
// It also passes running rings, if Session.mustKeepRings holds. The front end does not notice that, so the Keeper gets their settings.
//
// A message that may wait for the cluster stays unread meanwhile, so that the next process can answer it.
type Keeper interface {
	// Hold keeps the connection. channel is its back-end channel, or nil. It also precedes NewSession.
	// settings has only the memory slots unless rings run. The caller still owns its files.
	Hold(channel *net.UnixConn, settings []protocol.Message)
	// Release precedes the reading of a message, to which another process could not reply.
	Release()
}

var mappingRequests = [...]protocol.Request{protocol.SetInflightFile, protocol.SetMemoryTable, protocol.SetLogBase}

// setUnchangedFingerprint is a request that only settings contain. It has the result of Session.GetUnchangedFingerprint.
const setUnchangedFingerprint protocol.Request = 1 << 31

func (s *Session) setHeld(isHeld bool) {
	switch {
	case s.options.Keeper == nil, isHeld == s.isHeld:
	case isHeld:
		s.options.Keeper.Hold(s.channel, s.listSettings())
	default:
		s.options.Keeper.Release()
	}
	s.isHeld = isHeld
}

// mustKeepRings reports whether running rings cannot rely on a reconnection. QEMU discards its dirty log when a connection ends.
// And one that has skipped the handshake, which sets the channel, has lost its event handlers, so it would not start the rings again.
func (s *Session) mustKeepRings() bool { return s.isStarted && (s.isLogging() || s.channel == nil) }

// updateHeldSettings precedes the consumption of a peeked message, which the next process would otherwise apply again.
func (s *Session) updateHeldSettings() {
	if s.options.Keeper != nil {
		s.options.Keeper.Hold(s.channel, s.listSettings())
	}
}

// retainMapping takes the files of an applied message that has replaced a mapping, for listSettings.
func (s *Session) retainMapping(message *protocol.Message) {
	index := slices.Index(mappingRequests[:], message.Request)
	if index >= 0 && s.options.Keeper != nil {
		s.mappingMessages[index].CloseFiles()
		s.mappingMessages[index], message.Files = *message, nil
	}
}

// listSettings returns the messages that put a new Session into the state of s, or only its memory slots unless it must keep its rings.
func (s *Session) listSettings() (settings []protocol.Message) {
	var slots []protocol.Message
	for _, slot := range s.slots {
		slots = append(slots, slot.message)
	}
	if !s.mustKeepRings() {
		return slots
	}
	addMessage := func(request protocol.Request, payload any, files ...int) {
		message := protocol.NewMessage(request, 0, payload)
		message.Files = files
		settings = append(settings, message)
	}
	addMessage(setUnchangedFingerprint, s.getUnchangedFingerprintLocked())
	addMessage(protocol.SetFeatures, s.features)
	for _, message := range s.mappingMessages {
		if message.Request != 0 {
			settings = append(settings, message)
		}
	}
	settings = append(settings, slots...)
	for _, r := range s.rings {
		index := uint32(r.index)
		addMessage(protocol.SetRingSize, protocol.RingState{Index: index, Value: uint32(r.size)})
		addMessage(protocol.SetRingBase, protocol.RingState{Index: index, Value: uint32(r.base)})
		if r.addresses != nil {
			addMessage(protocol.SetRingAddresses, r.addresses)
		}
		for request, file := range map[protocol.Request]eventFile{protocol.SetRingKick: r.kick, protocol.SetRingCall: r.call, protocol.SetRingError: r.failure} {
			if file != noEventFile {
				addMessage(request, uint64(index), int(file))
			}
		}
		if r.isEnabled {
			addMessage(protocol.SetRingEnable, protocol.RingState{Index: index, Value: 1})
		}
	}
	return settings
}

// HasRunningRings reports whether the settings that a Keeper has got describe more than memory.
func HasRunningRings(settings []protocol.Message) bool {
	return len(settings) > 0 && settings[0].Request == setUnchangedFingerprint
}

// applySettings continues the rings of Options.Settings.
func (s *Session) applySettings(ctx context.Context) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer func() { s.options.Settings = nil }()
	for index := range s.options.Settings {
		message := &s.options.Settings[index]
		var err error
		if message.Request == setUnchangedFingerprint {
			err = message.Decode(&s.heldFingerprint)
		} else {
			_, err = s.applyMessage(ctx, message)
		}
		if err != nil {
			return fmt.Errorf("vhost-user request %d of the previous process: %w", message.Request, err)
		}
		s.retainMapping(message)
		message.CloseFiles()
	}
	return s.synchronizeQueues(ctx)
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
