package transfer

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"slices"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/base"
)

// ErrDifferent is the result of CheckEqual for different contents.
var ErrDifferent = errors.New("contents differ")

// VisitChanges calls visit with consecutive batches of the regions in which image may differ from older, or from zeros if that is nil.
func VisitChanges(ctx context.Context, image, older *client.File, visit func(changes []client.Region, end int64) error) error {
	for offset, size := int64(0), image.Size(); offset < size; {
		changes, end, err := image.ListChanges(ctx, older, offset, size-offset)
		switch {
		case err != nil:
			return err
		case end == offset:
			return io.ErrUnexpectedEOF
		}
		if err := visit(changes, end); err != nil {
			return err
		}
		offset = end
	}
	return nil
}

// ExportDiff writes the difference stream from older, which may be nil, to image. FinishDiff must follow.
func ExportDiff(ctx context.Context, destination io.Writer, header DiffHeader, image, older *client.File, reportProgress ProgressFunc) error {
	writer := newDiffWriter(destination, header)
	writeRun := func(offset, length int64, data []byte) error {
		if data == nil && older == nil {
			return nil
		}
		return writer.writeRecord(offset, length, data)
	}
	err := VisitChanges(ctx, image, older, func(changes []client.Region, end int64) error {
		defer reportProgress(end, header.Size)
		return readInOrder(ctx, image, changes, func(region client.Region, data []byte) error {
			return splitAtZeros(region.Offset, region.Length, data, writeRun)
		})
	})
	if err != nil {
		return err
	}
	return writer.output.Flush()
}

// splitAtZeros calls visit for each run of a range, with nil for zero blocks. If data is nil, the range is one such run.
func splitAtZeros(offset, length int64, data []byte, visit func(offset, length int64, data []byte) error) (err error) {
	if data == nil {
		return visit(offset, length, nil)
	}
	for start := 0; start < len(data) && err == nil; {
		var run []byte
		end := skipBlocks(data, start, true)
		if end == start {
			end = skipBlocks(data, start, false)
			run = data[start:end]
		}
		err = visit(offset+int64(start), int64(end-start), run)
		start = end
	}
	return err
}

// ImportDiff applies the records of stream to image, which must have the stream's size, and syncs image.
func ImportDiff(ctx context.Context, image *client.File, stream *DiffReader, reportProgress ProgressFunc) error {
	applyRun := func(offset, length int64, data []byte) error {
		if data == nil {
			return image.Discard(ctx, offset, length)
		}
		_, err := image.WriteAt(data, offset)
		return err
	}
	err := stream.readRecords(func(offset, length int64, data []byte) error {
		reportProgress(offset+length, stream.Size)
		return splitAtZeros(offset, length, data, applyRun)
	})
	if err != nil {
		return err
	}
	return image.Sync(ctx)
}

// CheckEqual fails with ErrDifferent unless image has the content of older, followed by zeros. older may be nil.
// It reads only the blocks that may differ.
func CheckEqual(ctx context.Context, image, older *client.File) error {
	expected := make([]byte, chunkBytes)
	return VisitChanges(ctx, image, older, func(changes []client.Region, _ int64) error {
		for index := range changes {
			changes[index].IsHole = false
		}
		return readInOrder(ctx, image, changes, func(region client.Region, data []byte) (err error) {
			count := 0
			if older != nil {
				count, err = older.ReadAt(expected[:len(data)], region.Offset)
			}
			clear(expected[count:len(data)])
			if errors.Is(err, io.EOF) {
				err = nil
			}
			if err == nil && !bytes.Equal(data, expected[:len(data)]) {
				return ErrDifferent
			}
			return err
		})
	})
}

// ComputeContentID returns an id that depends only on the offsets and data of the blocks of image that are not zero.
func ComputeContentID(ctx context.Context, image *client.File) (base.ContentID, error) {
	digest := sha256.New()
	err := VisitChanges(ctx, image, nil, func(changes []client.Region, _ int64) error {
		return readInOrder(ctx, image, changes, func(region client.Region, data []byte) error {
			for block := range slices.Chunk(data, base.BlockSize) {
				if !bytes.Equal(block, zeroBlock[:len(block)]) {
					digest.Write(littleEndian.AppendUint64(nil, uint64(region.Offset)))
					digest.Write(block)
					digest.Write(zeroBlock[len(block):base.BlockSize])
				}
				region.Offset += base.BlockSize
			}
			return nil
		})
	})
	return base.NewDataContentID(littleEndian.Uint64(digest.Sum(nil))), err
}
