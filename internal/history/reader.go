package history

import (
	"fmt"

	"github.com/fencefs/fencefs/internal/base"
)

// Checkpoint is what the owner of an image had saved at some time.
type Checkpoint struct {
	Owner Epoch
	// SavedWrites holds its last saved write to each granule.
	SavedWrites []WriteID
	// LastIssued is at least every write that it had begun, and below all that it began later.
	LastIssued WriteID
}

// NewEmptyCheckpoint returns the checkpoint of an owner that has issued nothing.
func NewEmptyCheckpoint(owner Epoch) Checkpoint {
	return Checkpoint{Owner: owner, LastIssued: owner.firstWrite()}
}

// TakeCheckpoint returns what an attachment has saved so far. Its process may be running, paused or dead.
func (j *Journal) TakeCheckpoint(handle Handle) Checkpoint {
	size := int(castBytes[recordHeader](j.memory[handle-wordSize:]).wordCount) * wordSize
	owner := parseAttachment(j.memory[handle:][:size])
	checkpoint := Checkpoint{Owner: owner.epoch, LastIssued: WriteID(owner.lastIssued.Load())}
	for index := range owner.granules {
		checkpoint.SavedWrites = append(checkpoint.SavedWrites, owner.granules[index].saved)
	}
	return checkpoint
}

// FollowOwner declares that r is a reader: it reads beside a running owner, whose image
// it never takes. Its reads must return the writes of checkpoint, or later ones.
func (r *Recorder) FollowOwner(checkpoint Checkpoint) {
	for index, saved := range checkpoint.SavedWrites {
		r.granules[index].saved = saved
	}
	r.followedOwner = checkpoint.Owner
}

// ExcludeWritesAfter declares that a reader reads a snapshot, which was complete when newest was the last issued write. Zero excludes none.
func (r *Recorder) ExcludeWritesAfter(newest WriteID) { r.newestAllowed = newest }

// RecordViolation records a breach that the caller has observed.
func (r *Recorder) RecordViolation(promise Promise, err error) {
	r.recordFailure(promise, &r.violationCount, err)
}

func (h *attachmentHeader) isReader() bool { return h.followedOwner != 0 }

// checkReaderObservation reports at most one violation. A reader may see an
// unsynced write that is lost later, so its observations bind no other attachment.
func (c *imageChecker) checkReaderObservation(reader *attachmentRecord, observed *observation) {
	end := observed.firstSector + observed.sectorCount
	for index := observed.firstSector; index < end; index = (index/reader.sectorsPerGranule + 1) * reader.sectorsPerGranule {
		promise, err := c.checkReaderGranule(reader, observed.write, index/reader.sectorsPerGranule)
		if err != nil {
			offset := observed.offset + base.FileOffset(index-observed.firstSector)*base.SectorSize
			c.report.addViolation(promise, "image %v, reader %d: offset %d: %v", reader.image, reader.epoch, offset, err)
			return
		}
	}
}

func (c *imageChecker) checkReaderGranule(reader *attachmentRecord, write WriteID, granuleIndex uint32) (Promise, error) {
	saved, zeroed := reader.getGranule(granuleIndex).saved, WriteID(0)
	for _, attachment := range c.attachments {
		granule := attachment.getGranule(granuleIndex)
		zeroed = max(zeroed, granule.zeroed)
		if attachment.epoch < reader.followedOwner {
			saved = max(saved, granule.saved)
		}
	}
	switch {
	case write == 0 && zeroed < saved:
		return LatestRead, fmt.Errorf("read zeros, but write %v was saved", saved)
	case write == 0:
		return "", nil
	case write < saved:
		return LatestRead, fmt.Errorf("read write %v, but write %v was saved", write, saved)
	case reader.newestAllowed != 0 && write > reader.newestAllowed:
		return LatestRead, fmt.Errorf("read write %v, which was issued after the snapshot had been taken", write)
	default:
		return c.checkOrigin(write, granuleIndex)
	}
}
