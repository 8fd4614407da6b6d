// Package transfer copies between local files and images, in time proportional
// to the data: holes are not read, and zeros are not written.
package transfer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/base"
)

const (
	chunkBytes          = 4 << 20
	maxConcurrentChunks = 8
)

var (
	zeroBlock [base.BlockSize]byte
	// Go aligns an allocation of this size to a page, as O_DIRECT requires.
	chunkBuffers = sync.Pool{New: func() any { return new([chunkBytes]byte) }}
)

// UnknownTotal is the totalBytes of a stream.
const UnknownTotal = -1

// ProgressFunc receives the bytes copied so far and the bytes to copy. Calls do not overlap.
type ProgressFunc func(completedBytes, totalBytes int64)

// Import copies source to image, which must be at least as large and read as zeros, and syncs image.
// It fails if source is written meanwhile.
func Import(ctx context.Context, image *client.File, source *Source, reportProgress ProgressFunc) error {
	err := source.copyConsistently(ctx, image, reportProgress)
	if err != nil {
		return err
	}
	return image.Sync(ctx)
}

// Export copies image to destination, which must be empty.
func Export(ctx context.Context, destination *os.File, image *client.File, reportProgress ProgressFunc) error {
	size := image.Size()
	if err := destination.Truncate(size); err != nil {
		return err
	}
	regions, err := listImageRegions(ctx, image, size)
	if err != nil {
		return err
	}
	var ranges []base.FileRange
	for _, region := range regions {
		if !region.IsHole {
			ranges = append(ranges, base.NewRange(base.FileOffset(region.Offset), uint64(region.Length)))
		}
	}
	return copyRanges(ctx, destination, image, ranges, reportProgress)
}

func listFileData(file *os.File, size int64) (ranges []base.FileRange, err error) {
	for end := int64(0); end < size; {
		start, err := file.Seek(end, unix.SEEK_DATA)
		if err == nil {
			end, err = file.Seek(start, unix.SEEK_HOLE)
		}
		switch {
		case errors.Is(err, unix.ENXIO): // Only a hole remains.
			return ranges, nil
		case errors.Is(err, unix.EINVAL): // A block device reports no holes.
			return []base.FileRange{{End: base.FileOffset(size)}}, nil
		case err != nil:
			return nil, err
		}
		ranges = append(ranges, base.FileRange{Start: base.FileOffset(start), End: base.FileOffset(min(end, size))})
	}
	return ranges, nil
}

func listImageRegions(ctx context.Context, image *client.File, size int64) (regions []client.Region, err error) {
	for offset := int64(0); offset < size; {
		batch, err := image.ListRegions(ctx, offset, size-offset)
		if err != nil {
			return nil, err
		}
		if len(batch) == 0 {
			return nil, io.ErrUnexpectedEOF
		}
		last := batch[len(batch)-1]
		regions, offset = append(regions, batch...), last.Offset+last.Length
	}
	return regions, nil
}

func copyRanges(ctx context.Context, destination io.WriterAt, source io.ReaderAt, ranges []base.FileRange, reportProgress ProgressFunc) error {
	var progressMutex sync.Mutex
	var completedBytes, totalBytes int64
	for _, r := range ranges {
		totalBytes += int64(r.Length())
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentChunks)
	for _, r := range ranges {
		for start := r.Start; start < r.End && groupContext.Err() == nil; start += chunkBytes {
			chunk := base.NewRange(start, chunkBytes).Intersect(r)
			group.Go(func() error {
				err := copyChunk(destination, source, chunk)
				progressMutex.Lock()
				defer progressMutex.Unlock()
				completedBytes += int64(chunk.Length())
				reportProgress(completedBytes, totalBytes)
				return err
			})
		}
	}
	err := group.Wait()
	return cmp.Or(context.Cause(ctx), err)
}

func copyChunk(destination io.WriterAt, source io.ReaderAt, chunk base.FileRange) error {
	buffer := chunkBuffers.Get().(*[chunkBytes]byte)
	defer chunkBuffers.Put(buffer)
	data := buffer[:chunk.Length()]
	if count, err := source.ReadAt(data, int64(chunk.Start)); count < len(data) {
		return err
	}
	for start := skipBlocks(data, 0, true); start < len(data); {
		end := skipBlocks(data, start, false)
		if _, err := destination.WriteAt(data[start:end], int64(chunk.Start)+int64(start)); err != nil {
			return err
		}
		start = skipBlocks(data, end, true)
	}
	return nil
}

// skipBlocks returns the end of the run of zero blocks, or of non-zero blocks, that starts at offset.
func skipBlocks(data []byte, offset int, isZero bool) int {
	for offset < len(data) {
		block := data[offset:min(offset+base.BlockSize, len(data))]
		if bytes.Equal(block, zeroBlock[:len(block)]) != isZero {
			break
		}
		offset += len(block)
	}
	return offset
}
