package store

import (
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/require"
)

// These benchmarks give the sizing table of docs/performance.md. Run each with -benchtime=1x. They take -engine.

const (
	mebibyte = 1 << 20
	gibibyte = 1 << 30
	// idleDuration lets a store finish its background work.
	idleDuration = 30 * time.Second
	// crashDirectoryVariable makes BenchmarkStartAfterCrash the process that crashes.
	crashDirectoryVariable = "FENCEFS_TEST_CRASH_DIRECTORY"
)

func writeSequentially(b *testing.B, store Store, size uint64) {
	data := newRandomData(mebibyte)
	for offset := range base.DeviceOffset(size / mebibyte) {
		require.NoError(b, store.Write(data, offset*mebibyte))
	}
	syncStore(b, store)
}

// writeBlocks writes count blocks at the results of getBlock, and flushes them in groups.
func writeBlocks(b *testing.B, store Store, count int, getBlock func(index int) int) {
	data := newRandomData(blockSize)
	for index := range count {
		require.NoError(b, store.Write(data, base.DeviceOffset(getBlock(index))*blockSize))
		if index%1024 == 1023 {
			syncStore(b, store)
		}
	}
	syncStore(b, store)
}

// evictFiles drops the files of directory from the page cache, as a reboot does.
func evictFiles(b *testing.B, directory string) {
	require.NoError(b, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error {
		file, err := os.Open(path)
		require.NoError(b, err)
		require.NoError(b, file.Sync())
		require.NoError(b, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
		return file.Close()
	}))
}

func measureHeap() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}

func reportStart(b *testing.B, options Options) {
	evictFiles(b, options.Directory)
	heapBefore, startTime := measureHeap(), time.Now()
	withStore(b, options, func(store Store) {
		b.ReportMetric(time.Since(startTime).Seconds(), "start-s")
		b.ReportMetric((measureHeap()-heapBefore)/mebibyte, "heap-MiB")
		b.ReportMetric(float64(store.Statistics().UsedBytes)/mebibyte, "used-MiB")
	})
}

func reportExtentCount(b *testing.B, directory, pattern, unit string) {
	paths, err := filepath.Glob(filepath.Join(directory, pattern))
	require.NoError(b, err)
	output, err := exec.Command("filefrag", paths...).Output()
	require.NoError(b, err)
	var total float64
	for _, match := range regexp.MustCompile(`(\d+) extents? found`).FindAllSubmatch(output, -1) {
		count, _ := strconv.ParseFloat(string(match[1]), 64)
		total += count
	}
	b.ReportMetric(total, unit)
}

// BenchmarkStartAfterCrash kills a process whose overwrites have grown the log to about 6 GiB.
func BenchmarkStartAfterCrash(b *testing.B) {
	const liveSize = gibibyte
	options := Options{Directory: os.Getenv(crashDirectoryVariable), Size: 1 << 40, Engine: Engine(*engineName), SpaceLimit: 13 * gibibyte}
	if options.Directory != "" {
		withStore(b, options, func(store Store) {
			writeSequentially(b, store, liveSize)
			writeBlocks(b, store, 9*liveSize/blockSize, func(int) int { return rand.N(liveSize / blockSize) })
			require.NoError(b, syscall.Kill(os.Getpid(), syscall.SIGKILL))
		})
	}
	options.Directory = b.TempDir()
	child := exec.Command(os.Args[0], "-test.run=^$", "-test.bench=^BenchmarkStartAfterCrash$", "-engine="+*engineName)
	child.Env = append(child.Environ(), crashDirectoryVariable+"="+options.Directory)
	if output, _ := child.CombinedOutput(); child.ProcessState.ExitCode() != -1 {
		b.Fatalf("the writer was not killed:\n%s", output)
	}
	reportStart(b, options)
}

// BenchmarkSparseAddresses writes a block to each region of 256 GiB, in random order. The directory is then as large as that of a full store.
func BenchmarkSparseAddresses(b *testing.B) {
	options := Options{Directory: b.TempDir(), Size: 256 * gibibyte, Engine: Engine(*engineName), SpaceLimit: 8 * gibibyte}
	regions := rand.Perm(int(options.Size / regionSize))
	withStore(b, options, func(store Store) {
		writeBlocks(b, store, len(regions), func(index int) int { return regions[index] * regionSize / blockSize })
		time.Sleep(2 * idleDuration)
	})
	reportExtentCount(b, options.Directory, "home-*", "home-extents")
	reportExtentCount(b, options.Directory, "table-*", "table-extents")
	reportStart(b, options)
}

func measureSequentialRead(b *testing.B, store Store, directory string, size uint64) (mebibytesPerSecond float64) {
	evictFiles(b, directory)
	buffer, startTime := make([]byte, mebibyte), time.Now()
	for offset := range base.DeviceOffset(size / mebibyte) {
		require.NoError(b, store.Read(buffer, offset*mebibyte))
	}
	return float64(size/mebibyte) / time.Since(startTime).Seconds()
}

// BenchmarkSequentialRead reads 512 MiB when it is fresh, after random overwrites of each block, and once the store has been idle.
func BenchmarkSequentialRead(b *testing.B) {
	const size = 512 * mebibyte
	options, blocks := Options{Directory: b.TempDir(), Size: 1 << 40, Engine: Engine(*engineName)}, rand.Perm(size/blockSize)
	withStore(b, options, func(store Store) {
		writeSequentially(b, store, size)
		time.Sleep(idleDuration)
		b.ReportMetric(measureSequentialRead(b, store, options.Directory, size), "fresh-MiB/s")
		writeBlocks(b, store, len(blocks), func(index int) int { return blocks[index] })
		b.ReportMetric(measureSequentialRead(b, store, options.Directory, size), "rewritten-MiB/s")
		time.Sleep(idleDuration)
		b.ReportMetric(measureSequentialRead(b, store, options.Directory, size), "idle-MiB/s")
	})
}

// BenchmarkRandomFill writes each block of 2 GiB once, in random order.
func BenchmarkRandomFill(b *testing.B) {
	options, blocks := Options{Directory: b.TempDir(), Size: 1 << 40, Engine: Engine(*engineName)}, rand.Perm(2*gibibyte/blockSize)
	withStore(b, options, func(store Store) {
		writeBlocks(b, store, len(blocks), func(index int) int { return blocks[index] })
		time.Sleep(2 * idleDuration)
		b.ReportMetric(measureSequentialRead(b, store, options.Directory, 2*gibibyte), "read-MiB/s")
	})
	reportExtentCount(b, options.Directory, "home-*", "home-extents")
}

// BenchmarkNearlyFullDisk overwrites 1 GiB uniformly in 1.25 GiB of space, and reports the rates of twelve periods of 5 s.
func BenchmarkNearlyFullDisk(b *testing.B) {
	const liveSize, batchSize, period = gibibyte, 1024, 5 * time.Second
	withStore(b, Options{Directory: b.TempDir(), Size: 1 << 40, Engine: Engine(*engineName), SpaceLimit: liveSize * 5 / 4}, func(store Store) {
		writeSequentially(b, store, liveSize)
		rates, maxUsedBytes := make([]float64, 12), uint64(0)
		for index := range rates {
			count, startTime := 0, time.Now()
			for ; time.Since(startTime) < period; count += batchSize {
				writeBlocks(b, store, batchSize, func(int) int { return rand.N(liveSize / blockSize) })
			}
			rates[index], maxUsedBytes = float64(count)/time.Since(startTime).Seconds(), max(maxUsedBytes, store.Statistics().UsedBytes)
		}
		b.Logf("writes per second: %.0f", rates)
		b.ReportMetric(slices.Min(rates), "min-writes/s")
		b.ReportMetric(slices.Max(rates), "max-writes/s")
		b.ReportMetric(float64(maxUsedBytes)/liveSize, "space-ratio")
	})
}
