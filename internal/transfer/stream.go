package transfer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"golang.org/x/sync/errgroup"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/base"
)

// windowBytes is the part of a stream for which its image grows at once. Each growth is a sync and a change of the metadata.
const windowBytes = 2 * maxConcurrentChunks * chunkBytes

// GetImageSize returns the size of an image for byteCount bytes. Guests address whole sectors.
func GetImageSize(byteCount int64) int64 {
	return (byteCount + base.SectorSize - 1) &^ (base.SectorSize - 1)
}

// ImportStream copies source to an empty image, which it extends and syncs. It returns the length of source.
func ImportStream(ctx context.Context, image *client.File, source io.Reader, reportProgress ProgressFunc) (length int64, err error) {
	var writer errgroup.Group // It writes one window while the other is read.
	defer func() { err = cmp.Or(err, writer.Wait()) }()
	window, spare := make([]byte, windowBytes), make([]byte, windowBytes)
	for isLast := false; !isLast; window, spare = spare, window {
		count, err := io.ReadFull(source, window)
		if isLast = errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF); isLast {
			err = nil
		}
		if err := cmp.Or(writer.Wait(), err); err != nil {
			return length, err
		}
		data, offset := window[:count], length
		length += int64(count)
		reportProgress(length, UnknownTotal)
		if isLast || skipBlocks(data, 0, true) < count {
			writer.Go(func() error { return appendWindow(ctx, image, data, offset) })
		}
	}
	if err := writer.Wait(); err != nil {
		return length, err
	}
	return length, image.Sync(ctx)
}

func appendWindow(ctx context.Context, image *client.File, data []byte, offset int64) error {
	size := GetImageSize(offset + int64(len(data)))
	if err := image.Truncate(ctx, size); errors.Is(err, fs.ErrInvalid) {
		return fmt.Errorf("%w: size %d must be a multiple of the image's sector size", err, size)
	} else if err != nil {
		return err
	}
	whole := []base.FileRange{{End: base.FileOffset(len(data))}}
	return copyRanges(ctx, offsetWriter{image, offset}, bytes.NewReader(data), whole, func(int64, int64) {})
}

type offsetWriter struct {
	next   io.WriterAt
	offset int64
}

func (w offsetWriter) WriteAt(data []byte, offset int64) (int, error) {
	return w.next.WriteAt(data, w.offset+offset)
}

// ExportStream writes every byte of image to destination.
func ExportStream(ctx context.Context, destination io.Writer, image *client.File, reportProgress ProgressFunc) error {
	size := image.Size()
	regions, err := listImageRegions(ctx, image, size)
	if err != nil {
		return err
	}
	zeros := make([]byte, chunkBytes)
	return readInOrder(ctx, image, regions, func(region client.Region, data []byte) (err error) {
		for remaining := region.Length; remaining > 0 && err == nil; remaining -= chunkBytes {
			if region.IsHole {
				data = zeros[:min(remaining, chunkBytes)]
			}
			_, err = destination.Write(data)
			err = cmp.Or(err, context.Cause(ctx))
		}
		reportProgress(region.Offset+region.Length, size)
		return err
	})
}

// pendingChunk is a hole, or a read whose result will be in done.
type pendingChunk struct {
	client.Region
	buffer *[chunkBytes]byte
	done   chan error
}

// readInOrder passes regions to consume, with nil for a hole. It splits data into chunks, and reads ahead.
func readInOrder(ctx context.Context, source io.ReaderAt, regions []client.Region, consume func(client.Region, []byte) error) error {
	group, ctx := errgroup.WithContext(ctx)
	queue := make(chan pendingChunk, maxConcurrentChunks)
	group.Go(func() error {
		defer close(queue)
		for _, region := range regions {
			for end := region.Offset + region.Length; region.Offset < end; region.Offset += region.Length {
				if !region.IsHole {
					region.Length = min(chunkBytes, end-region.Offset)
				}
				select {
				case queue <- startChunk(source, region):
				case <-ctx.Done():
					return context.Cause(ctx)
				}
			}
		}
		return nil
	})
	group.Go(func() error {
		for chunk := range queue {
			if err := chunk.passTo(consume); err != nil {
				return err
			}
		}
		return nil
	})
	return group.Wait()
}

func startChunk(source io.ReaderAt, region client.Region) pendingChunk {
	if region.IsHole {
		return pendingChunk{Region: region}
	}
	chunk := pendingChunk{region, chunkBuffers.Get().(*[chunkBytes]byte), make(chan error, 1)}
	go func() {
		_, err := source.ReadAt(chunk.buffer[:region.Length], region.Offset)
		chunk.done <- err
	}()
	return chunk
}

func (c pendingChunk) passTo(consume func(client.Region, []byte) error) error {
	if c.IsHole {
		return consume(c.Region, nil)
	}
	defer chunkBuffers.Put(c.buffer)
	if err := <-c.done; err != nil {
		return err
	}
	return consume(c.Region, c.buffer[:c.Length])
}
