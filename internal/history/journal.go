package history

import (
	"encoding/json"
	"fmt"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/fencefs/fencefs/internal/base"
)

// Journal is an append-only sequence of records in native byte order. It starts
// with its length, which is advanced only over complete records, so a process
// may die at any instruction and another may continue the same Journal.
type Journal struct {
	memory []byte
	mutex  sync.Mutex // Serializes appends. Only one process at a time may append.
}

// Handle is the offset of an attachment's record in its Journal. It is never zero.
type Handle uint64

type recordKind uint32

const (
	kindAttachment  recordKind = iota + 1 // An attachmentHeader, then a granuleState per granule.
	kindObservation                       // An observation.
	kindFailure                           // A Violation in JSON; without a Promise, an error.
)

const (
	wordSize   = 8
	lengthSize = wordSize
)

type recordHeader struct {
	kind      recordKind
	wordCount uint32 // Size of the body that follows.
}

type attachmentHeader struct {
	image               ImageID
	epoch               Epoch
	followedOwner       Epoch // Set for a reader, whose granules hold the owner's Checkpoint.
	sectorsPerGranule   uint32
	newestAllowed       WriteID       // Set for the reader of a snapshot.
	lastIssued          atomic.Uint64 // WriteID.
	verifiedSectorCount uint64
	violationCount      uint64
	errorCount          uint64

	// The supervising process sets the remaining fields.
	isDeposed atomic.Uint64
	// firstLateWrite is zero until a successor has saved a write, to
	// successorGranule. Writes from this WriteID on were issued after that.
	firstLateWrite   atomic.Uint64
	successorGranule atomic.Uint64
}

// granuleState holds an attachment's last writes to one granule. A zeroing is a write.
type granuleState struct {
	issued, acknowledged, saved WriteID
	zeroed                      WriteID // The last zeroing issued.
}

// observation is a run of sectors in which a read found the same write of another attachment.
type observation struct {
	reader      Handle
	offset      base.FileOffset
	write       WriteID // Zero for zeros, or successorZeros.
	firstSector uint32  // Counted from the start of granule 0.
	sectorCount uint32
	// mayBeSuccessors means that the reader had been deposed, so a later attachment may have written the sectors.
	mayBeSuccessors bool
}

// successorZeros marks zeros that only a zeroing by a later attachment can explain.
const successorZeros = ^WriteID(0)

// OpenJournal returns the journal in memory, which is 8-byte aligned and all
// zeros for a new journal. Appending beyond its end panics, so it should be a
// large sparse mapping.
func OpenJournal(memory []byte) *Journal { return &Journal{memory: memory} }

// Bytes returns the used part of the journal's memory, for Report.CheckJournals.
func (j *Journal) Bytes() []byte {
	return j.memory[:lengthSize+castBytes[atomic.Uint64](j.memory).Load()]
}

// Depose declares that an attachment is about to lose its image, so that its errors are expected.
func (j *Journal) Depose(handle Handle) {
	castBytes[attachmentHeader](j.memory[handle:]).isDeposed.Store(1)
}

// Supersede declares that a later attachment has saved a write to span. From
// now on, no write that the attachment issues may take effect, and no read that
// it issues may miss that write. Its process need not be running.
func (j *Journal) Supersede(handle Handle, span Span) {
	j.Depose(handle)
	header := castBytes[attachmentHeader](j.memory[handle:])
	header.successorGranule.Store(uint64(span.FirstGranule))
	header.firstLateWrite.Store(header.lastIssued.Load() + 1)
}

// appendRecord adds a record whose zeroed body of size bytes initialize fills in.
func (j *Journal) appendRecord(kind recordKind, size int, initialize func(body []byte)) Handle {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	wordCount := (size + wordSize - 1) / wordSize
	start := len(j.Bytes()) + wordSize
	end := start + wordCount*wordSize
	*castBytes[recordHeader](j.memory[start-wordSize:]) = recordHeader{kind, uint32(wordCount)}
	clear(j.memory[start:end])
	initialize(j.memory[start:end])
	castBytes[atomic.Uint64](j.memory).Store(uint64(end - lengthSize))
	return Handle(start)
}

func (j *Journal) appendObservation(observed observation) {
	j.appendRecord(kindObservation, sizeOf[observation](), func(body []byte) { *castBytes[observation](body) = observed })
}

func (j *Journal) appendFailure(failure Violation) {
	text, _ := json.Marshal(failure) // Two strings always encode.
	j.appendRecord(kindFailure, len(text), func(body []byte) { copy(body, string(text)+"       ") })
}

// attachmentRecord is everything that a journal holds about one attachment.
type attachmentRecord struct {
	*attachmentHeader
	granules     []granuleState
	observations []*observation
}

func parseAttachment(body []byte) attachmentRecord {
	record := attachmentRecord{attachmentHeader: castBytes[attachmentHeader](body)}
	if table := body[sizeOf[attachmentHeader]():]; len(table) > 0 {
		record.granules = unsafe.Slice(castBytes[granuleState](table), len(table)/sizeOf[granuleState]())
	}
	return record
}

// parseJournal decodes the result of Journal.Bytes. The attachments point into data.
func parseJournal(data []byte) (map[Handle]*attachmentRecord, []Violation, error) {
	attachments := map[Handle]*attachmentRecord{}
	var failures []Violation
	for offset := lengthSize; offset < len(data); {
		header := castBytes[recordHeader](data[offset:])
		offset += wordSize
		body := data[offset:][:int(header.wordCount)*wordSize]
		switch header.kind {
		case kindAttachment:
			attachments[Handle(offset)] = new(parseAttachment(body))
		case kindObservation:
			observed := castBytes[observation](body)
			reader := attachments[observed.reader]
			reader.observations = append(reader.observations, observed)
		case kindFailure:
			var failure Violation
			if err := json.Unmarshal(body, &failure); err != nil {
				return nil, nil, fmt.Errorf("journal offset %d: %w", offset, err)
			}
			failures = append(failures, failure)
		}
		offset += len(body)
	}
	return attachments, failures, nil
}

func sizeOf[T any]() int { return int(unsafe.Sizeof(*new(T))) }

// castBytes returns the pointer-free T at the start of data.
func castBytes[T any](data []byte) *T {
	return (*T)(unsafe.Pointer(unsafe.SliceData(data[:sizeOf[T]()])))
}
