package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/deployment"
	"github.com/fencefs/fencefs/internal/pki"
	"github.com/fencefs/fencefs/internal/top"
)

const (
	hostName = "fanout-probe"
	// Each image of the probe is likely to be on another unit.
	imageCount    = 8
	imageSize     = 40 << 30
	extentSize    = 4 << 20
	cpuPeriod     = 4 * time.Second
	fenceCount    = 7
	probeInterval = 200 * time.Millisecond
)

type cluster struct {
	directory deployment.Directory
	settings  config.Admin
	admin     *admin.Client
}

func measureCluster(ctx context.Context, directory string, probeDuration time.Duration) (err error) {
	c := &cluster{directory: deployment.Directory(directory)}
	if err = config.Load(c.directory.AdminConfigPath(), &c.settings); err != nil {
		return err
	}
	if c.admin, err = admin.NewClient(c.settings); err != nil {
		return err
	}
	if err = c.reportUsage(ctx); err != nil {
		return err
	}
	return c.runProbe(ctx, probeDuration)
}

// readMetric returns the value of a gauge or counter of the node with the given name and type of configuration.
func (c *cluster) readMetric(ctx context.Context, name string, settings config.File, common *config.Node, metric string) (float64, error) {
	if err := config.Load(c.directory.ConfigPath(name), settings); err != nil {
		return 0, err
	}
	families, err := top.ScrapeMetrics(ctx, common.MetricsAddress)
	if err != nil {
		return 0, err
	}
	sample := families[metric].GetMetric()[0]
	return sample.GetGauge().GetValue() + sample.GetCounter().GetValue(), nil
}

func (c *cluster) reportUsage(ctx context.Context) error {
	status, err := admin.GetStatus.Call(ctx, c.admin, admin.Empty{})
	if err != nil {
		return err
	}
	sessionCount := 0.0
	for _, unit := range status.Units {
		for _, replica := range unit.Replicas {
			settings := config.NewUnit()
			count, err := c.readMetric(ctx, replica.Name, &settings, &settings.Node, "fencefs_unit_sessions")
			if sessionCount += count; err != nil {
				return err
			}
		}
	}
	server := config.NewServer()
	startSeconds, startErr := c.readMetric(ctx, status.Leader, &server, &server.Node, "process_cpu_seconds_total")
	startTime := time.Now()
	time.Sleep(cpuPeriod)
	endSeconds, endErr := c.readMetric(ctx, status.Leader, &server, &server.Node, "process_cpu_seconds_total")
	coreCount := (endSeconds - startSeconds) / time.Since(startTime).Seconds()
	residentBytes, memoryErr := c.readMetric(ctx, status.Leader, &server, &server.Node, "process_resident_memory_bytes")
	fmt.Printf("fanout: %.0f sessions; the leader uses %.2f cores and %.0f MiB\n", sessionCount, coreCount, residentBytes/(1<<20))
	return errors.Join(startErr, endErr, memoryErr)
}

func (c *cluster) dialProbe(ctx context.Context) (*client.Client, error) {
	if err := c.directory.IssueCredentials(pki.Identity{Name: hostName, Role: pki.RoleHost}, time.Hour); err != nil {
		return nil, err
	}
	tlsConfig, err := client.LoadTLSConfig(c.directory.CredentialsPath(hostName))
	if err != nil {
		return nil, err
	}
	return client.Dial(ctx, client.Config{Servers: c.settings.NFSAddresses, TLS: tlsConfig})
}

func (c *cluster) runProbe(ctx context.Context, duration time.Duration) (err error) {
	probe, err := c.dialProbe(ctx)
	if err != nil {
		return err
	}
	files := make([]*client.File, imageCount)
	for index := range files {
		name := fmt.Sprint(hostName, index)
		if _, err = admin.CreateImage.Call(ctx, c.admin, admin.CreateImageRequest{Name: name, SizeBytes: imageSize}); err != nil {
			return err
		}
		if files[index], err = probe.Open(ctx, name, client.OpenOptions{}); err != nil {
			return err
		}
	}
	err = errors.Join(c.reportFences(ctx, files[0]), reportFirstWrites(ctx, files, duration), probe.Close(ctx))
	for _, file := range files {
		_, deleteErr := admin.DeleteImage.Call(ctx, c.admin, admin.DeleteImageRequest{Name: file.Name(), Force: true})
		err = errors.Join(err, deleteErr)
	}
	return err
}

// reportFences fences the probe while it has a layout, so that every unit's preempt is awaited.
func (c *cluster) reportFences(ctx context.Context, file *client.File) error {
	var durations []time.Duration
	for range fenceCount {
		time.Sleep(probeInterval)
		if err := saveBlock(ctx, file, 0); err != nil {
			return err
		}
		startTime := time.Now()
		if _, err := admin.FenceHost.Call(ctx, c.admin, admin.NameRequest{Name: hostName}); err != nil {
			return err
		}
		durations = append(durations, time.Since(startTime).Round(time.Millisecond))
	}
	slices.Sort(durations)
	fmt.Println("fanout: fences took", durations)
	return nil
}

func reportFirstWrites(ctx context.Context, files []*client.File, duration time.Duration) error {
	var group errgroup.Group
	durationsByFile, endTime := make([][]time.Duration, len(files)), time.Now().Add(duration)
	for index, file := range files {
		group.Go(func() (err error) {
			for offset := int64(extentSize); err == nil && time.Now().Before(endTime); offset += extentSize {
				time.Sleep(probeInterval)
				startTime := time.Now()
				err = saveBlock(ctx, file, offset)
				durationsByFile[index] = append(durationsByFile[index], time.Since(startTime).Round(time.Millisecond))
			}
			return err
		})
	}
	err := group.Wait()
	if durations := slices.Sorted(slices.Values(slices.Concat(durationsByFile...))); len(durations) > 0 {
		fmt.Printf("fanout: first writes took %v at the median, %v at p90 and at most %v\n", durations[len(durations)/2], durations[len(durations)*9/10], slices.Max(durations))
	}
	return err
}

func saveBlock(ctx context.Context, file *client.File, offset int64) error {
	if _, err := file.WriteAt(make([]byte, base.BlockSize), offset); err != nil {
		return err
	}
	return file.Sync(ctx)
}
