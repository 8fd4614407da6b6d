package history

import (
	"fmt"

	"github.com/fencefs/fencefs/internal/base"
)

// Read is an issued read. The zero value is ready for use, and can be reused.
type Read struct {
	span Span
	// oldestAllowed holds, for each granule, the last write that was known to
	// be complete when the read began.
	oldestAllowed []WriteID
}

// BeginRead initializes read. Call it before sending the request.
func (r *Recorder) BeginRead(read *Read, span Span) {
	read.span, read.oldestAllowed = span, read.oldestAllowed[:0]
	isSuperseded := r.firstLateWrite.Load() != 0
	for index := span.FirstGranule; index < span.FirstGranule+span.GranuleCount; index++ {
		oldest := r.getGranule(index).acknowledged
		if isSuperseded && uint64(index) == r.successorGranule.Load() {
			oldest = (r.epoch + 1).firstWrite()
		}
		read.oldestAllowed = append(read.oldestAllowed, oldest)
	}
}

// EndRead checks the data that read returned.
func (r *Recorder) EndRead(read *Read, data []byte) {
	var run observation
	next := observation{reader: r.handle, offset: read.span.Offset, firstSector: read.span.FirstGranule * r.sectorsPerGranule, sectorCount: 1}
	next.mayBeSuccessors = r.isDeposed.Load() != 0
	for index, oldest := range read.oldestAllowed {
		granuleIndex := read.span.FirstGranule + uint32(index)
		granule, runStart := r.getGranule(granuleIndex), next.firstSector
		for range r.sectorsPerGranule {
			var isDecided bool
			next.write, isDecided = r.checkSector((*sector)(data), next.offset, granule, oldest)
			if !isDecided && !r.wasObserved(granuleIndex, next.write) {
				r.extendRun(&run, next)
			}
			data = data[base.SectorSize:]
			next.offset += base.SectorSize
			next.firstSector++
		}
		if run.firstSector <= runStart && run.firstSector+run.sectorCount == next.firstSector {
			r.setObserved(granuleIndex, run.write)
		}
	}
	r.extendRun(&run, observation{})
	r.verifiedSectorCount += uint64(read.span.GranuleCount * r.sectorsPerGranule)
}

// checkSector judges one sector by the attachment's own writes. If they do not
// decide the matter, it returns the write to record as an observation.
func (r *Recorder) checkSector(data *sector, offset base.FileOffset, granule granuleState, oldest WriteID) (observed WriteID, isDecided bool) {
	write, err := identifyWrite(data, r.image, offset)
	switch {
	case err != nil:
	case write == 0 && granule.zeroed != 0 && granule.zeroed >= oldest:
	case write == 0 && oldest != 0:
		return successorZeros, false
	case write < oldest:
		err = fmt.Errorf("read write %v after write %v had completed", write, oldest)
	case write.Epoch() != r.epoch:
		return write, false
	}
	if err != nil {
		r.recordFailure(LatestRead, &r.violationCount, fmt.Errorf("offset %d: %w", offset, err))
	}
	return 0, true
}

// extendRun adds next to run if it continues it. Otherwise it appends run to the journal and replaces it.
func (r *Recorder) extendRun(run *observation, next observation) {
	if run.sectorCount > 0 {
		if next.write == run.write && next.firstSector == run.firstSector+run.sectorCount {
			run.sectorCount += next.sectorCount
			return
		}
		r.journal.appendObservation(*run)
	}
	*run = next
}

func (r *Recorder) wasObserved(granuleIndex uint32, write WriteID) bool {
	return write != successorZeros && int(granuleIndex) < len(r.lastObserved) && r.lastObserved[granuleIndex] == write+1
}

func (r *Recorder) setObserved(granuleIndex uint32, write WriteID) {
	if r.lastObserved == nil {
		r.lastObserved = make([]WriteID, len(r.granules))
	}
	if int(granuleIndex) < len(r.lastObserved) {
		r.lastObserved[granuleIndex] = write + 1
	}
}

// getGranule returns the zero state for a granule that is not writable.
func (a *attachmentRecord) getGranule(index uint32) granuleState {
	if int(index) >= len(a.granules) {
		return granuleState{}
	}
	return a.granules[index]
}
