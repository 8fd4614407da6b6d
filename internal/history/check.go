package history

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
)

// CheckJournals adds to r the outcome of the journals of all hosts of a run.
func (r *Report) CheckJournals(journals ...[]byte) error {
	attachmentsByImage := map[ImageID][]*attachmentRecord{}
	for _, journal := range journals {
		attachments, failures, err := parseJournal(journal)
		if err != nil {
			return err
		}
		for _, attachment := range attachments {
			attachmentsByImage[attachment.image] = append(attachmentsByImage[attachment.image], attachment)
			r.VerifiedSectorCount += attachment.verifiedSectorCount
			r.ViolationCount += attachment.violationCount
			r.UnexpectedErrorCount += attachment.errorCount
		}
		for _, failure := range failures {
			if failure.Promise == "" {
				r.UnexpectedErrors = appendExample(r.UnexpectedErrors, failure.Detail)
			} else {
				r.Violations = appendExample(r.Violations, failure)
			}
		}
	}
	checker := imageChecker{report: r}
	for _, image := range slices.Sorted(maps.Keys(attachmentsByImage)) {
		checker.checkImage(attachmentsByImage[image])
	}
	return nil
}

// imageChecker replays the attachments of one image in epoch order.
type imageChecker struct {
	report      *Report
	attachments []*attachmentRecord
	// granules merges the saved and zeroed fields of the attachments replayed so far.
	granules []granuleState
	sectors  []sectorState
}

// sectorState is the first observation of a sector by its latest reader. The
// attachments before reader had lost the image by then, so only reader and its
// successors may change the sector: no earlier write may appear or disappear.
type sectorState struct {
	reader Epoch
	write  WriteID // Zero for zeros.
}

func (c *imageChecker) checkImage(attachments []*attachmentRecord) {
	slices.SortFunc(attachments, func(a, b *attachmentRecord) int { return cmp.Compare(a.epoch, b.epoch) })
	c.attachments, c.granules, c.sectors = attachments, c.granules[:0], c.sectors[:0]
	for _, attachment := range attachments {
		if attachment.isReader() {
			for _, observed := range attachment.observations {
				c.checkReaderObservation(attachment, observed)
			}
			continue
		}
		for _, observed := range attachment.observations {
			c.checkObservation(attachment, observed)
		}
		c.granules = growZeroed(c.granules, len(attachment.granules))
		for index, granule := range attachment.granules {
			merged := &c.granules[index]
			merged.saved, merged.zeroed = max(merged.saved, granule.saved), max(merged.zeroed, granule.zeroed)
		}
	}
}

// checkObservation reports at most one violation.
func (c *imageChecker) checkObservation(reader *attachmentRecord, observed *observation) {
	end := observed.firstSector + observed.sectorCount
	c.sectors = growZeroed(c.sectors, int(end))
	c.granules = growZeroed(c.granules, int(end/reader.sectorsPerGranule)+1)
	for index := observed.firstSector; index < end; index++ {
		promise, err := c.checkSector(reader.epoch, observed, index/reader.sectorsPerGranule, &c.sectors[index])
		if err != nil {
			offset := observed.offset + base.FileOffset(index-observed.firstSector)*base.SectorSize
			c.report.addViolation(promise, "image %v, attachment %d: offset %d: %v", reader.image, reader.epoch, offset, err)
			return
		}
	}
}

func (c *imageChecker) checkSector(reader Epoch, observed *observation, granuleIndex uint32, state *sectorState) (Promise, error) {
	granule, write := &c.granules[granuleIndex], observed.write
	switch {
	case write == 0 && granule.zeroed >= granule.saved:
		if observed.mayBeSuccessors {
			return "", nil
		}
		if state.write != 0 && granule.zeroed.Epoch() < state.reader {
			return LatestRead, fmt.Errorf("read zeros after attachment %d had taken the image and read write %v", state.reader, state.write)
		}
	case (write == 0 || write == successorZeros) && observed.mayBeSuccessors && c.hasLaterZeroing(reader, granuleIndex):
		return "", nil
	case write == 0:
		return Durability, fmt.Errorf("read zeros, but write %v was saved", granule.saved)
	case write == successorZeros:
		return LatestRead, errors.New("read zeros after a write had completed")
	default:
		switch promise, err := c.checkOrigin(write, granuleIndex); {
		case err != nil:
			return promise, err
		case write.Epoch() > reader:
			return "", nil // The reader had lost the image.
		case write < granule.saved:
			return Durability, fmt.Errorf("read write %v, but write %v was saved", write, granule.saved)
		case write > state.write && write.Epoch() < state.reader:
			return Fencing, fmt.Errorf("write %v landed after attachment %d had taken the image and read the sector", write, state.reader)
		case write < state.write:
			return LatestRead, fmt.Errorf("read write %v after attachment %d had taken the image and read write %v", write, state.reader, state.write)
		}
	}
	if state.reader != reader {
		*state = sectorState{reader, write}
	}
	return "", nil
}

// checkOrigin requires that write was issued, by an attachment that had not been superseded.
func (c *imageChecker) checkOrigin(write WriteID, granuleIndex uint32) (Promise, error) {
	switch writer := c.findAttachment(write.Epoch()); {
	case writer == nil || writer.getGranule(granuleIndex).issued < write:
		return LatestRead, fmt.Errorf("read write %v, which was never issued", write)
	case writer.isLate(write):
		return Fencing, fmt.Errorf("read write %v, which was issued after a later attachment had taken the image", write)
	default:
		return "", nil
	}
}

func (c *imageChecker) hasLaterZeroing(reader Epoch, granuleIndex uint32) bool {
	return slices.ContainsFunc(c.attachments, func(attachment *attachmentRecord) bool {
		return attachment.epoch > reader && attachment.getGranule(granuleIndex).zeroed != 0
	})
}

func (c *imageChecker) findAttachment(epoch Epoch) *attachmentRecord {
	index, ok := slices.BinarySearchFunc(c.attachments, epoch, func(a *attachmentRecord, epoch Epoch) int { return cmp.Compare(a.epoch, epoch) })
	if !ok {
		return nil
	}
	return c.attachments[index]
}

// growZeroed appends zero values to values until it has at least length elements.
func growZeroed[T any](values []T, length int) []T {
	return append(values, make([]T, max(0, length-len(values)))...)
}
