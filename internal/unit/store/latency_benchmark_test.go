package store

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/require"
)

// BenchmarkFlushLatency also takes -engine, -units, -working-set-mib, -zipf and -spare-ratio.
var (
	writeRate        = flag.Int("rate", 50000, "writes per second to each store")
	warmupDuration   = flag.Duration("warmup", 10*time.Second, "time before the measurement")
	measuredDuration = flag.Duration("duration", 10*time.Second, "time of the measurement")
	coldMiB          = flag.Uint64("cold-mib", 0, "data that is written only once")
	spaceRatio       = flag.Float64("space-ratio", 0, "Options.SpaceLimit over the live data")
	blockStride      = flag.Uint64("stride", 1, "distance between the blocks of the working set, in blocks")
	skipsPrefill     = flag.Bool("no-prefill", false, "start with an empty working set")
)

func openPrefilledStore(b *testing.B, directory string) Store {
	warmSize, coldSize := *workingSetMiB<<20, *coldMiB<<20
	store, err := Open(Options{
		Directory: directory, Size: warmSize**blockStride + coldSize + 1<<40, Engine: Engine(*engineName),
		SpareRatio: *spareRatio, SpaceLimit: uint64(*spaceRatio * float64(warmSize+coldSize)),
	})
	require.NoError(b, err)
	data := newRandomData(1 << 20)
	for offset := uint64(0); offset < coldSize; offset += 1 << 20 {
		require.NoError(b, store.Write(data, base.DeviceOffset(warmSize**blockStride+offset)))
	}
	for offset := uint64(0); offset < warmSize && !*skipsPrefill; offset += blockSize {
		require.NoError(b, store.Write(data[:blockSize], base.DeviceOffset(offset**blockStride)))
	}
	syncStore(b, store)
	return store
}

// measureFlushes saves 8 writes at a time at a fixed rate, for duration. A latency counts from the time at which the writes were due.
func measureFlushes(b *testing.B, store Store, duration time.Duration) (latencies []time.Duration) {
	var mutex sync.Mutex
	data, interval, start := newRandomData(1<<20), 8*time.Second/time.Duration(*writeRate), time.Now()
	for due := start; time.Since(start) < duration; due = due.Add(interval) {
		time.Sleep(time.Until(due))
		rangeStart := drawOffset(*workingSetMiB<<20) &^ (skewedRangeSize - 1) // The writes of one guest.
		for range 8 {
			offset := (rangeStart + rand.N[base.DeviceOffset](skewedRangeSize)&^(blockSize-1)) * base.DeviceOffset(*blockStride)
			if err := store.Write(data[rand.IntN(len(data)-blockSize):][:blockSize], offset); err != nil {
				b.Error(err)
			}
		}
		dueTime := due
		waiter := FlushWaiterFunc(func(base.FlushCounter, error) {
			mutex.Lock()
			defer mutex.Unlock()
			latencies = append(latencies, time.Since(dueTime))
		})
		if _, isComplete := store.Flush(waiter); isComplete {
			waiter(0, nil)
		}
	}
	syncStore(b, store)
	mutex.Lock()
	defer mutex.Unlock()
	return latencies
}

// BenchmarkFlushLatency offers the same rate to stores that share a disk, as the replicas of a local pair do. Run it with -benchtime=1x.
func BenchmarkFlushLatency(b *testing.B) {
	var prefilled, finished sync.WaitGroup
	var mutex sync.Mutex
	var latencies []time.Duration
	var writtenBytes, usedBytes uint64
	directory := b.TempDir()
	prefilled.Add(*unitCount)
	for index := range *unitCount {
		finished.Go(func() {
			store := openPrefilledStore(b, filepath.Join(directory, fmt.Sprint(index)))
			prefilled.Done()
			prefilled.Wait()
			measureFlushes(b, store, *warmupDuration)
			before := store.Statistics()
			measured, after := measureFlushes(b, store, *measuredDuration), store.Statistics()
			require.NoError(b, store.Close())
			mutex.Lock()
			defer mutex.Unlock()
			latencies, writtenBytes, usedBytes = append(latencies, measured...), writtenBytes+after.WrittenBytes-before.WrittenBytes, max(usedBytes, after.UsedBytes)
		})
	}
	finished.Wait()
	slices.Sort(latencies)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(8*len(latencies) / *unitCount)/measuredDuration.Seconds(), "writes/s")
	for name, quantile := range map[string]float64{"p50-ms": 0.5, "p99-ms": 0.99, "max-ms": 1} {
		b.ReportMetric(latencies[int(quantile*float64(len(latencies)-1))].Seconds()*1000, name)
	}
	b.ReportMetric(float64(writtenBytes)/float64(8*len(latencies)*blockSize), "amplification")
	b.ReportMetric(float64(usedBytes)/float64((*workingSetMiB+*coldMiB)<<20), "used/live")
}
