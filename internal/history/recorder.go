package history

import (
	"fmt"
	"time"

	"github.com/fencefs/fencefs/internal/base"
)

// Span is a run of granules that is contiguous in the image. The caller numbers
// the granules that it uses densely, and identically for all attachments of an image.
type Span struct {
	Offset       base.FileOffset
	FirstGranule uint32
	GranuleCount uint32
}

// Write is an issued write or zeroing.
type Write struct {
	id                         WriteID
	firstGranule, granuleCount uint32
}

// Attachment describes one opening of an image.
type Attachment struct {
	Image ImageID
	Epoch Epoch
	// GranuleSize is a multiple of base.SectorSize, and the same for all attachments of an image.
	GranuleSize int
	// WritableGranuleCount bounds the granules that are written. Any may be read.
	WritableGranuleCount int
}

// Recorder records the I/O of one attachment. It is not safe for concurrent use.
// Unless it calls FollowOwner, an attachment reads only once all earlier ones have lost the right
// to write: after it has opened as a guest, after it has saved a write, or after they were closed.
type Recorder struct {
	attachmentRecord
	journal *Journal
	handle  Handle
	// lastObserved keeps repeated reads from growing the journal. For a
	// granule it holds 1 plus the write that the last observation found there.
	lastObserved []WriteID
}

// NewRecorder adds attachment to j.
func (j *Journal) NewRecorder(attachment Attachment) *Recorder {
	recorder := &Recorder{journal: j}
	size := sizeOf[attachmentHeader]() + attachment.WritableGranuleCount*sizeOf[granuleState]()
	recorder.handle = j.appendRecord(kindAttachment, size, func(body []byte) {
		recorder.attachmentRecord = parseAttachment(body)
		recorder.image, recorder.epoch = attachment.Image, attachment.Epoch
		recorder.sectorsPerGranule = uint32(attachment.GranuleSize / base.SectorSize)
		recorder.lastIssued.Store(uint64(attachment.Epoch.firstWrite()))
	})
	return recorder
}

// Handle identifies r for Journal.Depose and Journal.Supersede.
func (r *Recorder) Handle() Handle { return r.handle }

// HasWriteInFlight reports whether a write overlaps span, which then must not be written.
func (r *Recorder) HasWriteInFlight(span Span) bool {
	for _, granule := range r.granules[span.FirstGranule:][:span.GranuleCount] {
		if granule.issued != granule.acknowledged {
			return true
		}
	}
	return false
}

// BeginWrite fills data with the payload of a new write to span. Call it before sending the write.
func (r *Recorder) BeginWrite(span Span, data []byte) Write {
	write := r.issueWrite(span)
	id := identity{r.image, span.Offset, write.id}
	for ; len(data) > 0; data = data[base.SectorSize:] {
		id.fillSector((*sector)(data))
		id.offset += base.SectorSize
	}
	return write
}

// BeginZeroing is BeginWrite for a request after which span reads as zeros.
func (r *Recorder) BeginZeroing(span Span) Write {
	write := r.issueWrite(span)
	r.updateGranules(write, func(granule *granuleState) { granule.zeroed = write.id })
	return write
}

func (r *Recorder) issueWrite(span Span) Write {
	write := Write{WriteID(r.lastIssued.Add(1)), span.FirstGranule, span.GranuleCount}
	r.updateGranules(write, func(granule *granuleState) { granule.issued = write.id })
	return write
}

// AcknowledgeWrite records that write has completed without an error.
func (r *Recorder) AcknowledgeWrite(write Write) {
	r.updateGranules(write, func(granule *granuleState) { granule.acknowledged = write.id })
}

// SaveWrite records the success of a sync that was issued after write was acknowledged.
func (r *Recorder) SaveWrite(write Write) {
	r.updateGranules(write, func(granule *granuleState) { granule.saved = max(granule.saved, write.id) })
	if r.isLate(write.id) {
		r.recordFailure(SingleWriter, &r.violationCount,
			fmt.Errorf("saved write %v, which it issued after a later attachment had taken the image", write.id))
	}
}

func (r *Recorder) updateGranules(write Write, update func(*granuleState)) {
	granules := r.granules[write.firstGranule:][:write.granuleCount]
	for index := range granules {
		update(&granules[index])
	}
}

// isLate reports whether write was issued after the attachment was superseded.
func (h *attachmentHeader) isLate(write WriteID) bool {
	first := WriteID(h.firstLateWrite.Load())
	return first != 0 && write >= first
}

// RecordError records a failed request. It is unexpected unless the attachment was deposed.
func (r *Recorder) RecordError(err error) {
	if r.isDeposed.Load() == 0 {
		r.recordFailure("", &r.errorCount, err)
	}
}

func (r *Recorder) recordFailure(promise Promise, count *uint64, err error) {
	if *count++; *count <= maxExampleCount {
		now := time.Now().Format(time.TimeOnly + ".000")
		r.journal.appendFailure(Violation{promise, fmt.Sprintf("%s: image %v, attachment %d: %v", now, r.image, r.epoch, err)})
	}
}
