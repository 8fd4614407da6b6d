package store

import (
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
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
	engineName    = flag.String("engine", "", "Options.Engine")
	spareRatio    = flag.Float64("spare-ratio", 0, "Options.SpareRatio")
)

const skewedRangeSize = 4 << 20

// drawOffset returns a block of a 4 MiB range whose rank has a continuous Zipf distribution.
func drawOffset(size uint64) base.DeviceOffset {
	exponent := 1 - *zipfExponent
	rank := math.Pow(1+rand.Float64()*(math.Pow(float64(size/skewedRangeSize+1), exponent)-1), 1/exponent)
	return base.DeviceOffset((uint64(rank)-1)*skewedRangeSize+rand.Uint64N(skewedRangeSize)) &^ (blockSize - 1)
}

func newRandomData(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

func openFilledStore(b *testing.B, options Options) Store {
	store, err := Open(options)
	require.NoError(b, err)
	data := newRandomData(1 << 20)
	for offset := base.DeviceOffset(0); uint64(offset) < options.Size; offset += 1 << 20 {
		require.NoError(b, store.Write(data, offset))
	}
	syncStore(b, store)
	return store
}

// saveWrites writes and flushes until remainingCount is used up.
func saveWrites(b *testing.B, store Store, remainingCount *atomic.Int64) {
	data, flushes := newRandomData(1<<20), make(chan struct{}, *flushDepth)
	waiter := FlushWaiterFunc(func(base.FlushCounter, error) { <-flushes })
	for remainingCount.Add(-8) >= 0 {
		flushes <- struct{}{}
		for range 8 {
			if err := store.Write(data[rand.IntN(len(data)-blockSize):][:blockSize], drawOffset(store.Size())); err != nil {
				b.Error(err)
			}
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
		cached, err := openFile(filepath.Join(directory, entry.Name()), 0)
		require.NoError(b, err)
		require.NoError(b, unix.Fadvise(cached.descriptor, 0, 0, unix.FADV_DONTNEED))
		require.NoError(b, cached.close())
	}
}

// BenchmarkSteadyState measures aged stores that share a disk. Run it with -benchtime=1x.
func BenchmarkSteadyState(b *testing.B) {
	stores, size, directory := make([]Store, *unitCount), *workingSetMiB<<20, b.TempDir()
	getOptions := func(index int) Options {
		return Options{Directory: filepath.Join(directory, fmt.Sprint(index)), Size: size, Engine: Engine(*engineName), SpareRatio: *spareRatio}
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
	sumStatistics := func() (usedBytes, relocatedBytes float64) {
		for _, store := range stores {
			usedBytes += float64(store.Statistics().UsedBytes)
			relocatedBytes += float64(store.Statistics().RelocatedBytes)
		}
		return usedBytes, relocatedBytes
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
	_, earlyRelocatedBytes := sumStatistics()
	b.ReportMetric(measureWriteRate(), "steady-writes/s")
	usedBytes, relocatedBytes := sumStatistics()
	b.ReportMetric((relocatedBytes-earlyRelocatedBytes)/blockSize/blockCount / *passCount, "copies/write")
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

// BenchmarkColdIndex measures the limit of a working set whose index does not fit in
// memory: each request needs a page of it from the disk. Run it with -benchtime=1x.
func BenchmarkColdIndex(b *testing.B) {
	const regionCount, readerCount = 1 << 14, 16
	options, block := Options{Directory: b.TempDir(), Size: regionCount * regionSize, Engine: EngineLog}, newRandomData(blockSize)
	withStore(b, options, func(store Store) {
		index := store.(*logStore).index
		measureRate := func(workerCount int, access func(offset base.DeviceOffset)) float64 {
			require.NoError(b, store.(*logStore).checkpointAll())
			require.NoError(b, errors.Join(unix.Madvise(index.locations.mapping, unix.MADV_DONTNEED), unix.Madvise(index.tagTable.mapping, unix.MADV_DONTNEED)))
			evictPages(b, options.Directory)
			index.recent.reset()
			var workers sync.WaitGroup
			start := time.Now()
			for regions := range slices.Chunk(rand.Perm(regionCount), regionCount/workerCount) {
				workers.Go(func() {
					for _, region := range regions {
						access(base.DeviceOffset(region) * regionSize)
					}
				})
			}
			workers.Wait()
			require.NoError(b, store.(*logStore).checkpointAll())
			return regionCount / time.Since(start).Seconds()
		}
		writeBlock := func(offset base.DeviceOffset) { require.NoError(b, store.Write(block, offset)) }
		b.ReportMetric(measureRate(1, writeBlock), "first-writes/s")
		b.ReportMetric(measureRate(1, writeBlock), "overwrites/s")
		b.ReportMetric(measureRate(readerCount, func(offset base.DeviceOffset) {
			require.NoError(b, store.Read(make([]byte, blockSize), offset))
		}), "reads/s")
	})
}

// BenchmarkOverwrite compares Store.Write with its parts and their alternatives.
func BenchmarkOverwrite(b *testing.B) {
	size := *workingSetMiB << 20
	store := openFilledStore(b, Options{Directory: createMemoryDirectory(b), Size: size, Engine: EngineInPlace}).(*inPlaceStore)
	log := openFilledStore(b, Options{Directory: createMemoryDirectory(b), Size: size, Engine: EngineLog})
	mapping, err := unix.Mmap(store.data.descriptor, 0, int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_POPULATE)
	require.NoError(b, err)
	measure := func(name string, write func([]byte, base.DeviceOffset) error) {
		b.Run(name, func(b *testing.B) {
			b.RunParallel(func(iterations *testing.PB) {
				for block := newRandomData(blockSize); iterations.Next(); {
					if err := write(block, blockNumber(rand.Uint64N(size/blockSize)).offset()); err != nil {
						b.Error(err)
					}
				}
			})
		})
	}
	measure("in-place", store.Write)
	measure("in-place-sector", func(block []byte, offset base.DeviceOffset) error {
		return store.Write(block[:base.SectorSize], offset)
	})
	measure("log", log.Write)
	measure("checksum", func(block []byte, _ base.DeviceOffset) error { computeChecksum(block); return nil })
	measure("pwrite", func(block []byte, offset base.DeviceOffset) error { return store.data.writeAt(block, int64(offset)) })
	measure("mmap", func(block []byte, offset base.DeviceOffset) error { copy(mapping[offset:], block); return nil })
	require.NoError(b, errors.Join(unix.Munmap(mapping), store.Close(), log.Close()))
}
