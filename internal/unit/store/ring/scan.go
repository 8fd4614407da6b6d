package ring

import (
	"errors"
	"fmt"
	"slices"
)

// logScanner fills the entries of the log at Open, and finds its end.
type logScanner struct {
	*engine
	mode recoveryMode
	// expected are the segments of the checkpoint.
	expected []segmentState
	// slots has the content of the segment that ends at loadedEnd.
	slots     []byte
	loadedEnd position
	// unreadable are the slots of that segment which the disk cannot read.
	unreadable []transfer
}

// scanLog advances the cursor durable from the checkpoint's to the end of the last intact frame.
func (s *logScanner) scanLog() error {
	log := &s.log
	hasSummary := s.loadSummaries()
	s.destager.summarized = log.durable.segmentStart()
	for index, isLoaded := range slices.Backward(hasSummary) {
		segmentStart := log.segments.start + position(index)*slotsPerSegment
		start, end := max(segmentStart, log.tail), min(segmentStart.segmentEnd(), log.durable)
		if isLoaded && s.hasExpectedDigest(start, end) {
			continue
		}
		s.destager.summarized = segmentStart
		clear(log.segments.list[index].entries[:])
		if err := s.scanDurableFrames(start, end); err != nil && s.mode == recoverExactly {
			return err
		}
	}
	return s.scanNewFrames()
}

// hasExpectedDigest rejects a summary or a frame that has the right position, but remains from a log that an earlier Open cut short (rule 2d).
func (s *logScanner) hasExpectedDigest(start, end position) bool {
	expected := s.expected[(start-s.log.segments.start)/slotsPerSegment].digest
	return s.log.segments.getSegment(start).updateDigest(start, end) == expected || !hasRule(ruleVerifySegmentDigest)
}

// loadSummaries reports for each segment before the cursor durable whether it is full and has a summary.
func (s *logScanner) loadSummaries() (hasSummary []bool) {
	log := &s.log
	for start := log.segments.start; start < log.durable; {
		var reads []transfer
		for p := start; p < log.durable && (len(reads)+1)*summarySize <= len(s.slots); p += slotsPerSegment {
			reads = append(reads, transfer{file: s.logFile, offset: log.segments.getOffset(p) + segmentSize, buffer: s.slots[len(reads)*summarySize:][:summarySize]})
		}
		s.device.readBatch(reads)
		for _, read := range reads {
			isValid := read.err == nil && start.segmentEnd() <= log.durable && decodeSummary(&log.segments.getSegment(start).entries, read.buffer, start)
			hasSummary, start = append(hasSummary, isValid), start.segmentEnd()
		}
	}
	return hasSummary
}

func (s *logScanner) getSlot(p position) []byte {
	if s.loadedEnd != p.segmentEnd() {
		reads := []transfer{{file: s.logFile, offset: s.log.segments.getOffset(p.segmentStart()), buffer: s.slots}}
		s.loadedEnd, s.unreadable = p.segmentEnd(), readWithRetry(s.device, reads)
	}
	return sliceBlock(s.slots, p.slot())
}

// getReadError returns the error of an unreadable slot in [start, end), which lies in the loaded segment.
func (s *logScanner) getReadError(start, end position) error {
	startOffset := s.log.segments.getOffset(start)
	for _, failed := range s.unreadable {
		if startOffset <= failed.offset && failed.offset < startOffset+int64(end-start)*blockSize {
			return failed.err
		}
	}
	return nil
}

// loadFrame copies the entries of the frame at p, if there is one. From the checkpoint's cursor durable on,
// it must have the checkpoint's incarnation (rules 2a and 2b).
func (s *logScanner) loadFrame(p position) (frameHeader, bool) {
	header, isFound := decodeFrameHeader(s.getSlot(p), func(candidate *frameHeader) bool {
		return candidate.start == p || !hasRule(ruleCheckPosition) && candidate.start.slot() == p.slot()
	})
	// The incarnation must not select the copy: a torn slot can keep one of a lost frame, which a later Open would prefer.
	isFound = isFound && (header.incarnation == s.incarnation || p < s.log.durable || !hasRule(ruleCheckIncarnation))
	if isFound {
		header.start = p
		copy(s.log.segments.getSegment(p).entries[p.slot()+1:], header.entries)
	}
	return header, isFound
}

// scanDurableFrames loads the frames in [start, end), up to the first damaged one.
func (s *logScanner) scanDurableFrames(start, end position) error {
	for p := start; p < end; {
		header, isFound := s.loadFrame(p)
		if !isFound {
			return s.newCorruptionError(p, s.getReadError(p, p+1))
		}
		p = header.end()
	}
	if !s.hasExpectedDigest(start, end) {
		return fmt.Errorf("%w: the frames from offset %d of %s are not those that the checkpoint records", ErrLogCorrupt, s.log.segments.getOffset(start), logFileName)
	}
	return nil
}

func (s *logScanner) newCorruptionError(p position, readError error) error {
	return errors.Join(fmt.Errorf("%w: the frame at offset %d of %s was durable, or cannot be read", ErrLogCorrupt, s.log.segments.getOffset(p), logFileName), readError)
}

// scanNewFrames reads the frames after the checkpoint. A bad one ends the log, unless a later
// one calls it durable. Then a bad block is a read error, and a bad header fails Open (rule 4).
func (s *logScanner) scanNewFrames() error {
	type scannedFrame struct {
		frameHeader
		isIntact  bool
		readError error
	}
	var frames []scannedFrame
	log := &s.log
	end, knownDurable := log.durable, log.durable
	var endError error
	// Frames that are in flight together span at most stagingSlotCount slots.
	for p, scanEnd := end, end+stagingSlotCount; p < min(scanEnd, log.limit); {
		header, isFound := s.loadFrame(p)
		if !isFound && p == end {
			endError = s.getReadError(p, p+1)
		}
		if !isFound && !hasRule(ruleScanPastBadFrame) {
			break
		}
		if !isFound {
			p++
			continue
		}
		if p == end {
			frames, end = append(frames, scannedFrame{header, s.isPayloadIntact(header), s.getReadError(p, header.end())}), header.end()
		}
		p, scanEnd, knownDurable = header.end(), header.end()+stagingSlotCount, max(knownDurable, header.durable)
	}
	if (knownDurable > end || endError != nil) && s.mode == recoverExactly {
		return s.newCorruptionError(end, endError)
	}
	for _, frame := range frames {
		if frame.end() > knownDurable && !frame.isIntact && hasRule(ruleVerifyTailPayload) {
			if frame.readError != nil && s.mode == recoverExactly {
				return s.newCorruptionError(frame.start, frame.readError)
			}
			break
		}
		if frame.boundary == frameEndsRecord {
			log.durable, s.durableHead = frame.end(), s.durableHead.raise(frame.head)
		}
	}
	return nil
}

func (s *logScanner) isPayloadIntact(header frameHeader) bool {
	for index, logged := range header.entries {
		if logged.kind() == ChangeWrite && !s.options.Hasher.IsIntact(s.getSlot(header.start+1+position(index)), logged.checksum) {
			return false
		}
	}
	return true
}
