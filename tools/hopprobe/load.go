package main

import (
	"encoding/binary"
	"io"
	"math/rand/v2"
	"net"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fencefs/fencefs/internal/bench/load"
)

type loadSettings struct {
	connectionCount, queueDepth int
	writesPerSecond             float64
	warmup, duration            time.Duration
}

// primaryResult has the requests to one primary that completed in the measured time. A latency counts from the due time.
type primaryResult struct {
	WritesPerSecond float64 `json:"saved_writes_per_s"`
	P50Milliseconds float64 `json:"p50_ms"`
	P99Milliseconds float64 `json:"p99_ms"`
	// BucketCounts has the nonzero buckets of the load.Histogram. Summed over load machines, they give the quantiles of all requests.
	BucketCounts map[int]uint64 `json:"bucket_counts"`
}

// runLoad returns a result for each address, and their sum under "all".
func runLoad(addresses []string, settings loadSettings) (map[string]primaryResult, error) {
	latencies := make([]load.Histogram, len(addresses)*settings.connectionCount)
	var meanInterval time.Duration
	if settings.writesPerSecond > 0 {
		meanInterval = time.Duration(float64(time.Second) * float64(writesPerRequest*len(latencies)) / settings.writesPerSecond)
	}
	var group errgroup.Group
	origin := time.Now().Add(settings.warmup)
	for index := range latencies {
		group.Go(func() error {
			return driveConnection(addresses[index%len(addresses)], settings, origin, meanInterval, &latencies[index])
		})
	}
	err := group.Wait()
	sums := map[string]*load.Histogram{}
	for index := range latencies {
		for _, name := range []string{addresses[index%len(addresses)], "all"} {
			if sums[name] == nil {
				sums[name] = new(load.Histogram)
			}
			sums[name].Add(&latencies[index])
		}
	}
	results := map[string]primaryResult{}
	for name, sum := range sums {
		bucketCounts := map[int]uint64{}
		for index, count := range sum.Buckets {
			if count > 0 {
				bucketCounts[index] = count
			}
		}
		results[name] = primaryResult{
			float64(sum.Count*writesPerRequest) / settings.duration.Seconds(), sum.GetQuantile(0.5).Seconds() * 1000, sum.GetQuantile(0.99).Seconds() * 1000,
			bucketCounts,
		}
	}
	return results, err
}

// driveConnection sends Poisson arrivals, or a closed loop if meanInterval is 0. Each request carries its due time since origin.
func driveConnection(address string, settings loadSettings, origin time.Time, meanInterval time.Duration, latencies *load.Histogram) error {
	conn, err := net.Dial("tcp", address)
	if err != nil {
		return err
	}
	defer conn.Close()
	// The receiver holds one more request than the channel.
	outstanding := make(chan struct{}, settings.queueDepth-1)
	var sender errgroup.Group
	sender.Go(func() error {
		defer close(outstanding)
		data := make([]byte, requestSize)
		for index := range data {
			data[index] = byte(rand.Uint32())
		}
		for dueTime := time.Since(origin); time.Since(origin) < settings.duration; {
			dueTime += time.Duration(rand.ExpFloat64() * float64(meanInterval))
			time.Sleep(dueTime - time.Since(origin))
			if outstanding <- struct{}{}; meanInterval == 0 {
				dueTime = time.Since(origin)
			}
			binary.LittleEndian.PutUint64(data, uint64(dueTime))
			if _, err := conn.Write(data); err != nil {
				return err
			}
		}
		return nil
	})
	reply := make([]byte, replySize)
	for range outstanding {
		if _, err := io.ReadFull(conn, reply); err != nil {
			return err
		}
		if now := time.Since(origin); now >= 0 && now < settings.duration {
			latencies.Record(now - time.Duration(binary.LittleEndian.Uint64(reply)))
		}
	}
	return sender.Wait()
}
