package coordinator

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
)

func TestMediatedIOMatchesModel(t *testing.T) {
	const maxOffset, maxLength = 200 << 10, 20 << 10
	f := newDefaultFixture(t)
	source := rand.NewChaCha8([32]byte{1})
	random := rand.New(source)
	file := apply(f, metadata.Create{Directory: metadata.RootID, Name: "file", Type: metadata.TypeRegular}).File.ID
	requester := Requester{Requester: f.addHost("host").Requester}
	model, size := make([]byte, maxOffset+maxLength), base.FileOffset(0)
	drawRange := func() base.FileRange {
		return base.NewRange(base.FileOffset(random.IntN(maxOffset)), 1+random.Uint64N(maxLength>>random.IntN(10)))
	}
	for range 200 {
		switch r := drawRange(); random.IntN(6) {
		case 0:
			f.check(f.DeallocateRange(t.Context(), requester, file, r))
			clear(model[r.Start:r.End])
		case 1:
			_, err := f.SetAttributes(t.Context(), requester, file, metadata.Attributes{Size: new(uint64(r.Start))})
			f.check(err)
			clear(model[r.Start:])
			size = r.Start
		case 2:
			f.check(f.AllocateRange(t.Context(), requester, file, r))
			size = max(size, r.End)
		default:
			var segments []Segment
			for range 1 + random.IntN(16) {
				r = drawRange()
				_, err := source.Read(model[r.Start:r.End])
				f.check(err)
				segments, size = append(segments, Segment{r.Start, slices.Clone(model[r.Start:r.End])}), max(size, r.End)
			}
			f.check(f.WriteFile(t.Context(), requester, file, segments))
		}
		f.requireContents(file, 0, model[:size])
		part := drawRange()
		byteCount, isAtEnd, err := f.ReadFile(t.Context(), file, part.Start, make([]byte, part.Length()))
		if f.check(err); isAtEnd != (part.End >= size) || uint64(byteCount) != part.Intersect(base.FileRange{End: size}).Length() {
			t.Fatalf("reading %v of %d bytes gave %d bytes and end of file %t", part, size, byteCount, isAtEnd)
		}
	}
}

func TestOffsetsBeyondMaxFileSize(t *testing.T) {
	f := newDefaultFixture(t)
	file, writer := f.createFile("file"), f.addHost("writer")
	requester := Requester{Requester: writer.Requester}
	for _, offset := range []base.FileOffset{metadata.MaxFileSize - 1, metadata.MaxFileSize + 1, 1<<64 - 2, 1<<64 - 1} {
		f.requireError(writer.writeMediated(file, Segment{offset, newBlock(1)}), metadata.ErrFileTooLarge)
		f.requireError(f.AllocateRange(t.Context(), requester, file, base.NewRange(offset, 2)), metadata.ErrFileTooLarge)
		if byteCount, isAtEnd, err := f.ReadFile(t.Context(), file, offset, newBlock(1)); byteCount != 0 || !isAtEnd || err != nil {
			t.Fatalf("reading at %d gave %d bytes, end of file %t, error %v", offset, byteCount, isAtEnd, err)
		}
	}
	_, err := f.SetAttributes(t.Context(), requester, file, metadata.Attributes{Size: new(uint64(1<<64 - 1))})
	f.requireError(err, metadata.ErrFileTooLarge)
}

func TestTakeoverWaitsForMediatedWrite(t *testing.T) {
	f := newDefaultFixture(t)
	image := f.createImage()
	source, destination := f.addHost("source").attachImage(image), f.addHost("destination").attachImage(image)
	var write <-chan error
	release := f.holdQueue(func() {
		write = startAsync(func() error { return source.writeMediated(image, Segment{32 << 20, newBlock(1)}) })
	})
	takeover := destination.startLayoutRequest(image, firstBlock)
	f.waitForReason(image, "layout request is in progress")
	if _, isGranted := f.findLayout(destination.Client, image); isGranted {
		t.Fatal("the image was granted while a mediated write of its previous writer was queued in the unit")
	}
	release()
	f.check(<-write)
	f.check(<-takeover)
}

func TestRepeatedDeallocationIsAppliedOnce(t *testing.T) {
	f := newDefaultFixture(t)
	file, writer := f.createFile("file"), f.addHost("writer")
	requester := Requester{Requester: writer.Requester, Request: metadata.RequestID{Session: writer.session, Sequence: 1}}
	partialBlock := base.FileRange{Start: 10, End: 20}
	f.check(f.DeallocateRange(t.Context(), requester, file, partialBlock))
	f.check(writer.writeMediated(file, Segment{0, newBlock(1)}))
	f.failOver()
	f.check(f.DeallocateRange(t.Context(), requester, file, partialBlock))
	f.requireContents(file, 0, newBlock(1))
}

func TestDelayedCopyOfAStockWriteIsNotWrittenAgain(t *testing.T) {
	f := newDefaultFixture(t)
	file, writer := f.createFile("file"), f.addStockHost("writer")
	requester := Requester{Requester: writer.Requester, Request: metadata.RequestID{Session: writer.session, Sequence: 1}}
	f.check(f.WriteFile(t.Context(), requester, file, []Segment{{0, newBlock(1)}}))
	f.check(writer.writeMediated(file, Segment{0, newBlock(2)}))
	f.failOver()
	f.check(f.WriteFile(t.Context(), requester, file, []Segment{{0, newBlock(1)}}))
	f.requireContents(file, 0, newBlock(2))
}

func TestOverwriteChangesTheAttributesOnceAStockClientHasConnected(t *testing.T) {
	f := newDefaultFixture(t)
	file, writer := f.createFile("file"), f.addHost("writer")
	f.check(writer.writeMediated(file, Segment{0, newBlock(1)}))
	for _, isChangeExpected := range []bool{false, true} {
		if isChangeExpected { // A kernel that mounts with its host's certificate.
			f.addClient(metadata.ClientIdentity{Host: "writer", Owner: "kernel", Stock: true})
		}
		before, _ := f.getFile(file)
		f.check(writer.writeMediated(file, Segment{0, newBlock(2)}))
		if after, _ := f.getFile(file); (after.ModifyTime != before.ModifyTime) != isChangeExpected {
			t.Errorf("modification time went from %d to %d, expected a change: %t", before.ModifyTime, after.ModifyTime, isChangeExpected)
		}
	}
}

func TestFullPoolRecoversAfterDeletionAndShowsOnlyZeros(t *testing.T) {
	f := newDefaultFixture(t)
	first, second, writer := f.createFile("first"), f.createFile("second"), f.addHost("writer")
	requester, pool := Requester{Requester: writer.Requester}, base.NewRange[base.FileOffset](0, f.Clone().GetPoolSpace().Total)
	f.check(f.AllocateRange(t.Context(), requester, first, pool))
	f.requireContents(first, 0, make([]byte, 4<<20)) // The new unit held residue.
	f.check(writer.writeMediated(first, Segment{0, newBlock(1)}))
	f.requireError(writer.writeMediated(second, Segment{0, newBlock(2)}), metadata.ErrNoSpace)

	reader := f.addHost("reader")
	_, err := reader.requestLayout(first, base.IOModeRead, firstBlock)
	f.check(err)
	apply(f, metadata.Remove{Directory: metadata.RootID, Name: "first"})
	f.failOver() // The next leader finishes the deletion.
	allocation := startAsync(func() error { return f.AllocateRange(t.Context(), requester, second, pool) })
	if reader.waitForRecall(); f.Clone().GetPoolSpace().Free() != 0 {
		t.Fatal("blocks were freed under a read layout")
	}
	reader.answerRecall()
	f.check(<-allocation)
	f.requireContents(second, 0, make([]byte, 4<<20))
}
