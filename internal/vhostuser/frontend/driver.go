package frontend

import (
	"errors"
	"fmt"
	"syscall"

	"github.com/fencefs/fencefs/internal/virtio"
)

// Request is one block request. It belongs to the Device from Submit until OnComplete, and may then be reused.
type Request struct {
	Type virtio.BlockRequestType
	// Offset and Length are multiples of virtio.SectorSize.
	Offset, Length int64
	// Data has Length bytes for a read or a write.
	Data []byte
	// OnComplete must not block. A failure status gives syscall.EIO or errors.ErrUnsupported.
	OnComplete func(error)

	queuedLength int64 // How much of Length has been added to the ring.
	// referenceCount counts the request's slots, plus one until its last part has a slot.
	referenceCount int
	err            error
}

// slot is the driver's private state of one ring entry.
type slot struct {
	request *Request // Nil while the slot is free.
	data    []byte   // The part of request.Data that pages hold.
	pages   []virtio.GuestAddress
}

// driver is the guest's side of a split virtqueue. It follows Linux's virtio_blk and block layer:
//   - every request is one indirect descriptor, with a segment for each page of data;
//   - a request that exceeds the device's limits is split;
//   - one flush is in flight at a time, and those that arrive meanwhile share the next.
//
// It is not safe for concurrent use.
type driver struct {
	memory   *guestMemory
	area     virtio.GuestAddress
	ring     virtio.Ring
	features uint64
	config   virtio.BlockConfig

	slots     [queueSize]slot
	freeHeads []uint16
	// freePages is a stack. The pages from unusedAddress on are free too.
	freePages     []virtio.GuestAddress
	unusedAddress virtio.GuestAddress
	// backlog holds the requests that wait for a free slot, from backlogStart on.
	backlog                   []*Request
	backlogStart              int
	availableIndex, usedIndex uint16

	flush                          Request
	runningFlushes, waitingFlushes []*Request
	// completed holds the requests whose OnComplete the caller has yet to call.
	completed []*Request
}

func newDriver(memory *guestMemory, queueIndex int, features uint64, config virtio.BlockConfig) (*driver, error) {
	area := virtio.GuestAddress(queueIndex * areaSize)
	ring, err := virtio.NewRing(queueSize, memory.data[area+descriptorsAddress:], memory.data[area+availableAddress:], memory.data[area+usedAddress:])
	d := &driver{memory: memory, area: area, unusedAddress: area + pagesAddress, ring: ring, features: features, config: config, flush: Request{Type: virtio.BlockFlush}}
	for head := queueSize - 1; head >= 0; head-- {
		d.freeHeads = append(d.freeHeads, uint16(head))
	}
	return d, err
}

// getMaxLength returns the most bytes that one ring entry of requestType may cover: 0 if the device does not support it.
func (d *driver) getMaxLength(requestType virtio.BlockRequestType) int64 {
	getLimit := func(feature uint64, limit, defaultLimit uint32) int64 {
		if d.features&feature == 0 || limit == 0 {
			return int64(defaultLimit)
		}
		return int64(limit)
	}
	switch requestType {
	case virtio.BlockDiscard:
		return virtio.SectorSize * getLimit(virtio.BlockFeatureDiscard, d.config.MaxDiscardSectors, 0)
	case virtio.BlockWriteZeroes:
		return virtio.SectorSize * getLimit(virtio.BlockFeatureWriteZeroes, d.config.MaxZeroSectors, 0)
	default:
		return pageSize * min(maxSegmentCount, getLimit(virtio.BlockFeatureSegmentMax, d.config.MaxSegmentCount, 1))
	}
}

func (d *driver) addRequest(request *Request) {
	if request.Type != virtio.BlockFlush {
		d.addToBacklog(request)
		return
	}
	d.waitingFlushes = append(d.waitingFlushes, request)
	d.startFlush()
}

func (d *driver) addToBacklog(request *Request) {
	request.queuedLength, request.referenceCount, request.err = 0, 1, nil
	d.backlog = append(d.backlog, request)
}

func (d *driver) startFlush() {
	if len(d.runningFlushes) == 0 && len(d.waitingFlushes) > 0 {
		d.runningFlushes, d.waitingFlushes = d.waitingFlushes, d.runningFlushes
		d.addToBacklog(&d.flush)
	}
}

// publishBacklog fills free slots, and reports whether the device has asked for a notification.
func (d *driver) publishBacklog() (needsKick bool) {
	oldIndex := d.availableIndex
	for d.backlogStart < len(d.backlog) && len(d.freeHeads) > 0 {
		request, last := d.backlog[d.backlogStart], len(d.freeHeads)-1
		d.fillSlot(d.freeHeads[last], request)
		d.ring.StoreAvailable(d.availableIndex, d.freeHeads[last])
		d.availableIndex, d.freeHeads = d.availableIndex+1, d.freeHeads[:last]
		if request.queuedLength == request.Length {
			request.referenceCount--
			d.backlogStart++
		}
	}
	if 2*d.backlogStart >= len(d.backlog) {
		d.backlog, d.backlogStart = append(d.backlog[:0], d.backlog[d.backlogStart:]...), 0
	}
	if d.availableIndex == oldIndex {
		return false
	}
	d.ring.AvailableIndex.Store(d.availableIndex)
	return virtio.NeedsNotification(d.ring.AvailableEvent.Load(), oldIndex, d.availableIndex)
}

// allocatePage cannot fail, because there are enough pages for a full ring.
func (d *driver) allocatePage() (page virtio.GuestAddress) {
	if last := len(d.freePages) - 1; last >= 0 {
		page, d.freePages = d.freePages[last], d.freePages[:last]
	} else {
		page, d.unusedAddress = d.unusedAddress, d.unusedAddress+pageSize
	}
	return page
}

func (d *driver) getSlotAddress(head uint16) virtio.GuestAddress {
	return d.area + slotsAddress + virtio.GuestAddress(head)*slotSize
}

// fillSlot describes the next part of request.
func (d *driver) fillSlot(head uint16, request *Request) {
	address, s := d.getSlotAddress(head), &d.slots[head]
	shared := d.memory.data[address:][:slotSize]
	sector, length := uint64(request.Offset+request.queuedLength)/virtio.SectorSize, min(request.Length-request.queuedLength, d.getMaxLength(request.Type))
	header, count := virtio.BlockHeader{Type: request.Type}, uint16(0)
	addDescriptor := func(address virtio.GuestAddress, length int, flags uint16) {
		virtio.DescriptorTable(shared[tableOffset:]).Store(count, virtio.Descriptor{Address: address, Length: uint32(length), Flags: flags, Next: count + 1})
		count++
	}
	addDescriptor(address+headerOffset, virtio.BlockHeaderSize, virtio.DescriptorNext)
	switch request.Type {
	case virtio.BlockRead, virtio.BlockWrite:
		header.Sector, s.data = sector, request.Data[request.queuedLength:][:length]
		for start := 0; start < len(s.data); start += pageSize {
			page, segment, flags := d.allocatePage(), s.data[start:min(start+pageSize, len(s.data))], virtio.DescriptorNext
			if request.Type == virtio.BlockRead {
				flags |= virtio.DescriptorWrite
				copySectorPrefixes(d.memory.data[page:], segment)
			} else {
				copy(d.memory.data[page:], segment)
			}
			s.pages = append(s.pages, page)
			addDescriptor(page, len(segment), flags)
		}
	case virtio.BlockDiscard, virtio.BlockWriteZeroes:
		blockRange := virtio.BlockRange{Sector: sector, SectorCount: uint32(length / virtio.SectorSize)}
		if request.Type == virtio.BlockWriteZeroes {
			blockRange.Flags = virtio.BlockRangeUnmap
		}
		blockRange.Encode(shared[rangeOffset:])
		addDescriptor(address+rangeOffset, virtio.BlockRangeSize, virtio.DescriptorNext)
	default:
	}
	header.Encode(shared[headerOffset:])
	shared[statusOffset] = unwrittenStatus
	addDescriptor(address+statusOffset, 1, virtio.DescriptorWrite)
	d.ring.Descriptors.Store(head, virtio.Descriptor{Address: address + tableOffset, Length: uint32(count) * virtio.DescriptorSize, Flags: virtio.DescriptorIndirect})
	s.request = request
	request.queuedLength += length
	request.referenceCount++
}

// copySectorPrefixes precedes a read, so that a sector which the device skips starts with the caller's bytes.
func copySectorPrefixes(target, source []byte) {
	for offset := 0; offset < len(source); offset += virtio.SectorSize {
		*(*[8]byte)(target[offset:]) = [8]byte(source[offset:])
	}
}

// unwrittenStatus reveals a device that completes a request without writing its status.
const unwrittenStatus = 0xff

// collectUsedEntries is the interrupt handler. It asks for an interrupt at the next used entry.
func (d *driver) collectUsedEntries() error {
	for endIndex := d.ring.UsedIndex.Load(); d.usedIndex != endIndex; endIndex = d.ring.UsedIndex.Load() {
		for ; d.usedIndex != endIndex; d.usedIndex++ {
			head, _ := d.ring.LoadUsed(d.usedIndex)
			if head >= queueSize || d.slots[head].request == nil {
				return fmt.Errorf("used entry %d has the head %d, which is not in flight", d.usedIndex, head)
			}
			d.releaseSlot(head, convertStatus(virtio.BlockStatus(d.memory.data[d.getSlotAddress(head)+statusOffset])))
		}
		d.ring.UsedEvent.Store(d.usedIndex)
	}
	return nil
}

func convertStatus(status virtio.BlockStatus) error {
	switch status {
	case virtio.BlockStatusOK:
		return nil
	case virtio.BlockStatusIOError:
		return syscall.EIO
	case virtio.BlockStatusUnsupported:
		return errors.ErrUnsupported
	default:
		return fmt.Errorf("the device completed a request with the invalid status %#x", status)
	}
}

func (d *driver) releaseSlot(head uint16, err error) {
	s := &d.slots[head]
	request := s.request
	if request.Type == virtio.BlockRead {
		for index, page := range s.pages {
			copy(s.data[index*pageSize:], d.memory.data[page:][:pageSize])
		}
	}
	d.freePages, d.freeHeads = append(d.freePages, s.pages...), append(d.freeHeads, head)
	*s = slot{pages: s.pages[:0]}
	d.releaseRequest(request, err)
}

func (d *driver) releaseRequest(request *Request, err error) {
	if err != nil {
		request.err = err
	}
	request.referenceCount--
	switch {
	case request.referenceCount > 0:
	case request == &d.flush:
		for _, flush := range d.runningFlushes {
			flush.err = request.err
		}
		d.completed, d.runningFlushes = append(d.completed, d.runningFlushes...), d.runningFlushes[:0]
		d.startFlush()
	default:
		d.completed = append(d.completed, request)
	}
}

// failRequests completes every request with err.
func (d *driver) failRequests(err error) {
	for head := range d.slots {
		if d.slots[head].request != nil {
			d.releaseSlot(uint16(head), err)
		}
	}
	for ; d.backlogStart < len(d.backlog); d.backlogStart++ { // A failed flush appends the next one.
		d.releaseRequest(d.backlog[d.backlogStart], err)
	}
}
