package vhostuser

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/fencefs/fencefs/internal/vhostuser/protocol"
)

// serveMessage applies message, and replies once the queues are in the state that it asks for.
func (s *Session) serveMessage(ctx context.Context, message *protocol.Message, isPeeked bool) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.setHeld(isPeeked)
	hasHeldSettings := s.mustKeepRings()
	reply, err := s.applyMessage(ctx, message)
	defer reply.CloseFiles()
	if err == nil {
		s.retainMapping(message)
		err = s.synchronizeQueues(ctx)
	}
	if err == nil && isPeeked {
		if hasHeldSettings {
			s.updateHeldSettings()
		}
		err = protocol.ConsumePeekedMessage(s.connection)
	}
	if err != nil {
		return err
	}
	if reply.Request == 0 && message.Flags&protocol.FlagNeedReply != 0 { // Even if it was negotiated on an earlier connection.
		reply = newReply(message, uint64(0))
	}
	if reply.Request != 0 {
		err = sendMessage(s.connection, reply)
	}
	s.announceSize()
	if err == nil && (s.isIdle || s.mustKeepRings()) {
		s.setHeld(true)
	}
	if err == nil && s.isIdle && message.Request == protocol.GetRingBase {
		s.backend.HandleIdle()
	}
	return err
}

func newReply(message *protocol.Message, parts ...any) protocol.Message {
	return protocol.NewMessage(message.Request, protocol.FlagReply, parts...)
}

// applyMessage returns the zero Message for a request that has no reply of its own.
func (s *Session) applyMessage(ctx context.Context, message *protocol.Message) (reply protocol.Message, err error) {
	switch message.Request {
	case protocol.GetFeatures:
		return newReply(message, s.getOfferedFeatures()), nil
	case protocol.GetProtocolFeatures:
		return newReply(message, s.getOfferedProtocolFeatures()), nil
	case protocol.GetMaxMemorySlots:
		return newReply(message, uint64(maxRegionCount)), nil
	case protocol.GetQueueCount:
		return newReply(message, uint64(maxQueueCount)), nil
	case protocol.GetConfig:
		return s.getConfig(message)
	case protocol.GetInflightFile:
		return getInflightFile(message)
	case protocol.SetLogBase:
		return newReply(message, uint64(0)), s.setLog(message)
	case protocol.SetRingSize, protocol.SetRingBase, protocol.GetRingBase, protocol.SetRingEnable:
		return s.applyRingState(ctx, message)
	case protocol.SetOwner, protocol.ResetOwner, protocol.SetProtocolFeatures, protocol.SetLogFile, protocol.SetConfig:
	case protocol.SetFeatures:
		s.isIdle, err = false, message.Decode(&s.features)
		s.hasLogGap = s.hasLogGap && s.isLogging()
	case protocol.SetMemoryTable:
		err = s.setMemory(ctx, message)
	case protocol.AddMemoryRegion:
		err = s.addMemoryRegion(ctx, message)
	case protocol.RemoveMemoryRegion:
		err = s.removeMemoryRegion(ctx, message)
	case protocol.SetInflightFile:
		err = s.setInflightBuffer(ctx, message)
	case protocol.SetBackendChannel:
		err = s.setChannel(message)
	case protocol.SetRingAddresses:
		err = s.setRingAddresses(message)
	case protocol.SetRingKick, protocol.SetRingCall, protocol.SetRingError:
		err = s.setRingNotifier(ctx, message)
	default:
		err = errors.ErrUnsupported
	}
	return reply, err
}

// decodeWithFile is Message.Decode for a message that must have one file.
func decodeWithFile(message *protocol.Message, parts ...any) (file int, err error) {
	if len(message.Files) != 1 {
		return -1, fmt.Errorf("the message has %d file descriptors, expected 1", len(message.Files))
	}
	return message.Files[0], message.Decode(parts...)
}

func (s *Session) getConfig(message *protocol.Message) (reply protocol.Message, err error) {
	var header protocol.ConfigHeader
	err = message.Decode(&header)
	if err != nil {
		return reply, err
	}
	space, err := s.readConfig(header)
	return newReply(message, header, space), err
}

func getInflightFile(message *protocol.Message) (reply protocol.Message, err error) {
	var area protocol.InflightArea
	err = message.Decode(&area)
	if err == nil {
		area.FileOffset = 0
		area.Size, err = computeInflightSize(area)
	}
	if err != nil {
		return reply, err
	}
	file, err := createInflightFile(area.Size)
	if err != nil {
		return reply, err
	}
	reply = newReply(message, area)
	reply.Files = []int{file}
	return reply, nil
}

func (s *Session) setInflightBuffer(ctx context.Context, message *protocol.Message) error {
	var area protocol.InflightArea
	file, err := decodeWithFile(message, &area)
	if err == nil {
		err = s.stopQueues(ctx)
	}
	if err != nil {
		return err
	}
	s.inflight.unmap()
	s.inflight, err = mapInflightBuffer(area, file)
	return err
}

func (s *Session) setMemory(ctx context.Context, message *protocol.Message) error {
	var header protocol.MemoryTableHeader
	regions := make([]protocol.MemoryRegion, len(message.Files))
	err := message.Decode(&header, regions)
	if err == nil && int(header.RegionCount) != len(regions) {
		err = fmt.Errorf("the memory table has %d regions and %d file descriptors", header.RegionCount, len(regions))
	}
	if err == nil {
		err = s.stopQueues(ctx)
	}
	if err != nil {
		return err
	}
	s.memory.unmap()
	s.closeSlots()
	s.memory, s.hasMemoryTable = nil, true
	for index := 0; index < len(regions) && err == nil; index++ {
		err = s.memory.addRegion(regions[index], message.Files[index], s.options.CheckSharing)
	}
	return err
}

func (s *Session) setLog(message *protocol.Message) error {
	var area protocol.LogArea
	file, err := decodeWithFile(message, &area)
	if err != nil {
		return err
	}
	log, err := mapWords(file, area.FileOffset, area.Size)
	if err != nil {
		return fmt.Errorf("dirty log: %w", err)
	}
	s.log, log = log, s.log
	s.updateQueueSettings()
	log.unmap()
	return nil
}

func (s *Session) setChannel(message *protocol.Message) error {
	descriptor, err := decodeWithFile(message)
	if err != nil {
		return err
	}
	message.Files = nil
	channel, err := protocol.NewConnection(descriptor)
	s.replaceChannel(channel)
	return err
}

func (s *Session) applyRingState(ctx context.Context, message *protocol.Message) (reply protocol.Message, err error) {
	var state protocol.RingState
	err = message.Decode(&state)
	if err != nil {
		return reply, err
	}
	r, err := s.getRing(state.Index)
	if err != nil {
		return reply, err
	}
	switch message.Request {
	case protocol.SetRingSize:
		if state.Value > maxQueueSize {
			return reply, fmt.Errorf("ring %d has %d entries, the limit is %d", r.index, state.Value, maxQueueSize)
		}
		r.size = uint16(state.Value)
	case protocol.SetRingBase:
		r.base = uint16(state.Value)
	case protocol.SetRingEnable:
		r.isEnabled = state.Value != 0
	default:
		err = s.stopQueue(ctx, r)
		if err == nil {
			r.replaceKick(noEventFile)
			s.isIdle = !slices.ContainsFunc(s.rings, func(other *ring) bool { return other.kick != noEventFile })
			reply = newReply(message, protocol.RingState{Index: state.Index, Value: uint32(r.base)})
		}
	}
	return reply, err
}

// setRingAddresses changes only the logged address of a running ring, as the start of a migration requires.
func (s *Session) setRingAddresses(message *protocol.Message) error {
	addresses := new(protocol.RingAddresses)
	err := message.Decode(addresses)
	if err != nil {
		return err
	}
	r, err := s.getRing(addresses.Index)
	if err == nil {
		r.addresses = addresses
	}
	return err
}

func (s *Session) setRingNotifier(ctx context.Context, message *protocol.Message) error {
	var value uint64
	err := message.Decode(&value)
	if err != nil {
		return err
	}
	r, err := s.getRing(uint32(value & protocol.RingIndexMask))
	if err == nil && message.Request != protocol.SetRingCall {
		err = s.stopQueue(ctx, r)
	}
	notifier := noEventFile
	if err == nil && (value&protocol.RingNoFile == 0 || message.Request == protocol.SetRingKick) { // This back end does not poll.
		notifier, err = decodeEventFile(message)
	}
	if err != nil {
		return err
	}
	switch message.Request {
	case protocol.SetRingKick:
		s.isIdle, r.isInUse, r.kick, notifier = false, true, notifier, r.kick
	case protocol.SetRingCall:
		r.call, notifier = notifier, r.call
		s.updateQueueSettings()
	default:
		r.failure, notifier = notifier, r.failure
	}
	notifier.close()
	return nil
}

func decodeEventFile(message *protocol.Message) (eventFile, error) {
	file, err := decodeWithFile(message)
	if err != nil {
		return noEventFile, err
	}
	return newEventFile(file)
}
