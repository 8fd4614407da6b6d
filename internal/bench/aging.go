package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/bench/workload"
)

// agingHostName is the host as which the runner allocates extents_per_image. No guest interface can allocate without writing.
const agingHostName = "bench-host-aging"

// ageImages allocates the extents of many images at once, which interleaves them on the units.
func (r *runner) ageImages(ctx context.Context) (err error) {
	if r.Workload.ExtentsPerImage == 0 {
		return nil
	}
	r.logger.Printf("allocating %d extents per image", r.Workload.ExtentsPerImage)
	allocator, err := r.dialAgingHost(ctx)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, allocator.Close(ctx)) }()
	startTime := time.Now()
	return r.forEachImage(func(aged *image) error {
		err := r.allocateExtents(ctx, allocator, aged)
		if err != nil {
			return fmt.Errorf("allocate the extents of image %s: %w", aged.Name, err)
		}
		if (aged.Index+1)%maxConcurrentImages == 0 {
			r.logger.Printf("allocated the extents of about %d images in %v", aged.Index+1, time.Since(startTime).Round(time.Second))
		}
		return nil
	})
}

func (r *runner) dialAgingHost(ctx context.Context) (*client.Client, error) {
	credentials, err := r.issueCredentials(agingHostName)
	if err != nil {
		return nil, err
	}
	path := filepath.Join(r.Machine.Directory, agingHostName+".pem")
	err = os.WriteFile(path, credentials, 0o600)
	if err != nil {
		return nil, err
	}
	tlsConfig, err := client.LoadTLSConfig(path)
	if err != nil {
		return nil, err
	}
	return client.Dial(ctx, client.Config{Servers: r.adminConfig.NFSAddresses, TLS: tlsConfig})
}

func (r *runner) allocateExtents(ctx context.Context, allocator *client.Client, aged *image) error {
	file, err := allocator.Open(ctx, aged.Name, client.OpenOptions{Guest: true})
	if err != nil {
		return err
	}
	for _, offset := range r.Workload.NewGeometry(aged.Index).ListExtentOffsets() {
		err = file.Allocate(ctx, int64(offset), min(workload.ExtentSize, file.Size()-int64(offset)))
		if err != nil {
			break
		}
		r.reportProgress()
	}
	return errors.Join(err, file.Close(ctx))
}
