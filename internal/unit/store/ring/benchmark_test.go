package ring

import (
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/require"
)

// BenchmarkSteadyState stores its files under TMPDIR.
var (
	unitCount     = flag.Int("units", 16, "number of stores in BenchmarkSteadyState")
	workingSetMiB = flag.Uint64("working-set-mib", 256, "live data of each store")
	flushDepth    = flag.Int("flush-depth", 64, "flushes in progress on each store, each after 8 writes")
	passCount     = flag.Float64("passes", 3, "working sets to write before the measurement, and during it")
	zipfExponent  = flag.Float64("zipf", 0.9, "skew across 4 MiB ranges, below 1; 0 is uniform")
	logRatio      = flag.Float64("log-ratio", 0, "Options.LogRatio")
	coldFraction  = flag.Float64("cold", 0, "share of the data that is written only once")
)

// drawOffset returns a block of a 4 MiB range whose rank has a continuous Zipf distribution.
func drawOffset(size uint64) base.DeviceOffset {
	const rangeSize = 4 << 20
	exponent := 1 - *zipfExponent
	rank := math.Pow(1+rand.Float64()*(math.Pow(float64(size/rangeSize+1), exponent)-1), 1/exponent)
	return base.DeviceOffset((uint64(rank)-1)*rangeSize+rand.Uint64N(rangeSize)) &^ (blockSize - 1)
}

func newRandomData(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

func openFilledStore(b *testing.B, options Options) Store {
	options.IsNew = true
	store, err := Open(options)
	require.NoError(b, err)
	data := newRandomData(1 << 20)
	for offset := base.DeviceOffset(0); uint64(offset) < options.Size; offset += 1 << 20 {
		require.NoError(b, NewLocalWriter(store).Write(data, offset))
	}
	syncStore(b, store)
	return store
}

// saveWrites writes and flushes until remainingCount is used up.
func saveWrites(b *testing.B, store Store, remainingCount *atomic.Int64) {
	data, flushes := newRandomData(1<<20), make(chan struct{}, *flushDepth)
	writer, requests, warmSize := NewLocalWriter(store), make([]Request, 8), uint64(float64(store.Size())*(1-*coldFraction))
	waiter := FlushWaiterFunc(func(base.FlushCounter, error) { <-flushes })
	for remainingCount.Add(-8) >= 0 {
		flushes <- struct{}{}
		for index := range requests {
			requests[index] = Request{base.NewRange(drawOffset(warmSize), blockSize), data[rand.IntN(len(data)-blockSize):][:blockSize]}
		}
		if err := writer.Apply(requests); err != nil {
			b.Error(err)
		}
		if _, isComplete := store.Flush(waiter); isComplete {
			<-flushes
		}
	}
	syncStore(b, store)
}

func evictPages(b *testing.B, directory string) {
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		cached, err := os.Open(filepath.Join(directory, entry.Name()))
		require.NoError(b, err)
		require.NoError(b, errors.Join(unix.Fadvise(int(cached.Fd()), 0, 0, unix.FADV_DONTNEED), cached.Close()))
	}
}

// BenchmarkSteadyState measures aged stores that share a disk. Run it with -benchtime=1x.
func BenchmarkSteadyState(b *testing.B) {
	stores, size, directory := make([]Store, *unitCount), *workingSetMiB<<20, b.TempDir()
	getOptions := func(index int) Options {
		return Options{Directory: filepath.Join(directory, fmt.Sprint(index)), Size: size, LogRatio: *logRatio}
	}
	measureSeconds := func(action func(index int)) float64 {
		var group sync.WaitGroup
		start := time.Now()
		for index := range stores {
			group.Go(func() { action(index) })
		}
		group.Wait()
		return time.Since(start).Seconds()
	}
	sumStatistics := func() (usedBytes, writtenBytes float64) {
		for _, store := range stores {
			usedBytes += float64(store.Statistics().UsedBytes)
			writtenBytes += float64(store.Statistics().WrittenBytes)
		}
		return usedBytes, writtenBytes
	}
	blockCount := float64(size/blockSize) * float64(len(stores))
	measureWriteRate := func() float64 {
		var remainingCount atomic.Int64
		remainingCount.Store(int64(*passCount * blockCount))
		return *passCount * blockCount / measureSeconds(func(index int) { saveWrites(b, stores[index], &remainingCount) })
	}
	measureReadRate := func(count, requestSize int) float64 {
		return float64(count*len(stores)) / measureSeconds(func(index int) {
			buffer := make([]byte, requestSize)
			for range count {
				require.NoError(b, stores[index].Read(buffer, base.DeviceOffset(rand.IntN(int(size)/requestSize)*requestSize)))
			}
		})
	}

	b.ReportMetric(blockCount/measureSeconds(func(index int) { stores[index] = openFilledStore(b, getOptions(index)) }), "fill-writes/s")
	b.ReportMetric(measureWriteRate(), "early-writes/s")
	_, earlyWrittenBytes := sumStatistics()
	b.ReportMetric(measureWriteRate(), "steady-writes/s")
	usedBytes, writtenBytes := sumStatistics()
	b.ReportMetric((writtenBytes-earlyWrittenBytes)/blockSize/blockCount / *passCount, "amplification")
	b.ReportMetric(usedBytes/blockSize/blockCount, "used/live")
	measureSeconds(func(index int) {
		require.NoError(b, stores[index].Close())
		evictPages(b, getOptions(index).Directory)
	})
	b.ReportMetric(measureSeconds(func(index int) {
		var err error
		stores[index], err = Open(getOptions(index))
		require.NoError(b, err)
	}), "open-s")
	b.ReportMetric(measureReadRate(2000, blockSize), "4KiB-reads/s")
	b.ReportMetric(measureReadRate(32, 1<<20), "1MiB-reads/s")
	measureSeconds(func(index int) { require.NoError(b, stores[index].Close()) })
}

// BenchmarkOverwrite measures one saved write on tmpfs, with its destaging. Run it with -cpu=1.
func BenchmarkOverwrite(b *testing.B) {
	size, data := *workingSetMiB<<20, newRandomData(64*blockSize)
	store := openFilledStore(b, Options{Directory: createMemoryDirectory(b), Size: size})
	writer := NewLocalWriter(store)
	for _, batchSize := range []int{1, 8, 64} {
		b.Run(fmt.Sprint("batch=", batchSize), func(b *testing.B) {
			var requests []Request
			for b.Loop() {
				requests = append(requests, Request{base.NewRange(drawOffset(size), blockSize), sliceBlock(data, len(requests))})
				if len(requests) == batchSize {
					if err := writer.Apply(requests); err != nil {
						b.Fatal(err)
					}
					store.Flush(nil)
					requests = requests[:0]
				}
			}
		})
	}
	require.NoError(b, store.Close())
}
