package vhostuser

import (
	"context"
	"fmt"
	"slices"

	"github.com/fencefs/fencefs/internal/vhostuser/protocol"
)

// With protocol.ProtocolMemorySlots a front end sends only the changes of its memory, even at a later start of its rings.

// maxRegionCount is the number of DIMMs that QEMU allows on x86.
const maxRegionCount = 256

// memorySlot is an applied protocol.AddMemoryRegion, with its file, for a Keeper.
type memorySlot struct {
	guestRange
	message protocol.Message
}

func (s *Session) getOfferedProtocolFeatures() uint64 {
	if s.options.HasMemorySlots {
		return offeredProtocolFeatures | protocol.ProtocolMemorySlots
	}
	return offeredProtocolFeatures
}

func (s *Session) addMemoryRegion(ctx context.Context, message *protocol.Message) error {
	var payload protocol.SingleMemoryRegion
	file, err := decodeWithFile(message, &payload)
	if err == nil {
		err = s.stopQueues(ctx)
	}
	if err == nil {
		err = s.memory.addRegion(payload.Region, file, s.options.CheckSharing)
	}
	if err == nil && s.options.Keeper != nil {
		s.slots = append(s.slots, memorySlot{guestRange{payload.Region.GuestAddress, payload.Region.Size}, *message})
		message.Files = nil
	}
	return err
}

func (s *Session) removeMemoryRegion(ctx context.Context, message *protocol.Message) error {
	var payload protocol.SingleMemoryRegion
	if err := message.Decode(&payload); err != nil {
		return err
	}
	removed := guestRange{payload.Region.GuestAddress, payload.Region.Size}
	index := slices.IndexFunc(s.memory, func(r region) bool { return removed == guestRange{r.GuestAddress, r.Size} })
	if index < 0 {
		return fmt.Errorf("guest memory has no region of %d bytes at %#x", removed.length, removed.address)
	}
	if err := s.stopQueues(ctx); err != nil {
		return err
	}
	s.memory[index].unmap()
	s.memory = slices.Concat(s.memory[:index], s.memory[index+1:])
	if index = slices.IndexFunc(s.slots, func(slot memorySlot) bool { return slot.guestRange == removed }); index >= 0 {
		s.slots[index].message.CloseFiles()
		s.slots = slices.Delete(s.slots, index, index+1)
	}
	return nil
}

func (s *Session) closeSlots() {
	for index := range s.slots {
		s.slots[index].message.CloseFiles()
	}
	s.slots = nil
}

// isWaitingForMemory reports whether r lies in a region that may yet be added. QEMU resizes a region by removing and adding it.
func (s *Session) isWaitingForMemory(r *ring) bool {
	isUnmapped := func(address uint64) bool { return s.memory.translateFrontendAddress(address) == nil }
	return !s.hasMemoryTable && slices.ContainsFunc([]uint64{r.addresses.Descriptors, r.addresses.Available, r.addresses.Used}, isUnmapped)
}
