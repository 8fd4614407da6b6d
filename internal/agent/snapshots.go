package agent

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/nbd"
)

// resolveName is parseName that gives a snapshot the read-only role. An image from an earlier release
// can have a snapshot's separator in its name. Its client reconnects without a server, as any other does.
func (c *connection) resolveName(ctx context.Context, name string) (attachmentKey, error) {
	key, err := c.parseName(name)
	if err != nil || !strings.Contains(key.Image, admin.SnapshotSeparator) || c.server.attachments.findAttachment(key) != nil {
		return key, err
	}
	snapshotKey := key
	snapshotKey.Tag = RoleReadOnly.applyTo(key.Tag)
	if snapshotKey == key {
		return key, nil
	}
	_, isSnapshot, err := c.server.attachments.cluster.ListSnapshots(ctx, key.Image)
	if isSnapshot {
		key = snapshotKey
	}
	return key, explainMissingImage(key.Image, err)
}

// ListBitmaps implements nbd.BitmapExports. A snapshot has a bitmap for each other snapshot of its image.
func (c *connection) ListBitmaps(ctx context.Context, export string) ([]string, error) {
	key, err := c.parseName(export)
	if err != nil || !strings.Contains(key.Image, admin.SnapshotSeparator) {
		return nil, nil //nolint:nilerr // Selecting the export reports an invalid name.
	}
	names, isSnapshot, err := c.server.attachments.cluster.ListSnapshots(ctx, key.Image)
	if err == nil {
		err = c.checkSocketImage(ctx) // It follows the listing, which could be of a later image.
	}
	if !isSnapshot || err != nil {
		names = nil
	}
	return names, explainMissingImage(key.Image, err)
}

// OpenBitmap implements nbd.BitmapExports. An open snapshot keeps its name, so OpenDevice finds the same one.
func (c *connection) OpenBitmap(ctx context.Context, export, name string) (nbd.Bitmap, error) {
	key, err := c.parseName(export)
	if err != nil {
		return nil, err
	}
	cluster := c.server.attachments.cluster
	if _, isSnapshot, err := cluster.ListSnapshots(ctx, key.Image); err != nil {
		return nil, explainMissingImage(key.Image, err)
	} else if !isSnapshot {
		return nil, fmt.Errorf("export %q is not a snapshot", key.Image)
	}
	image, _ := admin.SplitSnapshotName(key.Image)
	bitmap := &snapshotBitmap{server: c.server}
	if bitmap.newer, err = cluster.Open(ctx, key.Image, client.OpenOptions{ReadOnly: true}); err != nil {
		return nil, err
	}
	if err = c.checkSocketImage(ctx); err == nil {
		bitmap.older, err = cluster.Open(ctx, admin.JoinSnapshotName(image, name), client.OpenOptions{ReadOnly: true})
	}
	if err != nil {
		return nil, errors.Join(err, bitmap.newer.Close(ctx))
	}
	return bitmap, nil
}

// snapshotBitmap implements nbd.Bitmap with the changes between two snapshots.
type snapshotBitmap struct {
	server       *server
	newer, older *client.File
}

func (b *snapshotBitmap) ListRuns(ctx context.Context, offset, length int64) (runs []nbd.Run, _ nbd.Errno) {
	changes, end, err := b.newer.ListChanges(ctx, b.older, offset, length)
	if err != nil {
		b.server.logger.Warn("cannot compare snapshots", "older", b.older.Name(), "error", err)
		return nil, nbd.EIO
	}
	addRun := func(runEnd int64, isDirty bool) {
		if last := len(runs) - 1; last >= 0 && runs[last].IsDirty == isDirty {
			runs[last].Length += runEnd - offset
		} else if runEnd > offset {
			runs = append(runs, nbd.Run{Length: runEnd - offset, IsDirty: isDirty})
		}
		offset = runEnd
	}
	for _, change := range changes {
		addRun(change.Offset, false)
		addRun(change.Offset+change.Length, true)
	}
	addRun(end, false)
	return runs, nbd.Success
}

func (b *snapshotBitmap) GetIdentity() string {
	return fmt.Sprintf("%d-%d", b.older.ID(), b.newer.ID())
}

// Close does not wait for a server, and a read-only file has nothing to save.
func (b *snapshotBitmap) Close() {
	go func() { _, _ = b.newer.Close(b.server.ctx), b.older.Close(b.server.ctx) }()
}
