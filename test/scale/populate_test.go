package scale

import (
	"context"
	"fmt"
	"log/slog"
	"net"

	"golang.org/x/sync/errgroup"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/nfs/companion"
	"github.com/fencefs/fencefs/internal/nfs/nfsclient"
)

const (
	extentsPerLayout = 256
	loaderCount      = 8
	loaderName       = "loader"
)

// loader allocates and commits extents without writing data. It stripes the
// images, so that no two neighbouring extents merge.
type loader struct {
	admin   *admin.Client
	session *nfsclient.Session
	key     base.Key
}

// ignoringHandler suits a client that returns every layout by itself.
type ignoringHandler struct{}

func (ignoringHandler) RecallLayout(nfsclient.Recall)                     {}
func (ignoringHandler) DescribeKey() (base.Key, []companion.FlushWitness) { return 0, nil }
func (ignoringHandler) RevokeKey(base.Key, error)                         {}

func (c *scaleCluster) populate() {
	group, ctx := errgroup.WithContext(c.b.Context())
	group.SetLimit(loaderCount)
	connection, err := nfsclient.Dial(ctx, nfsclient.Config{
		Servers: c.AdminConfig.NFSAddresses, TLS: c.NewHostTLSConfig(loaderName), Owner: loaderName,
		Dial: new(net.Dialer).DialContext, Handler: ignoringHandler{}, Logger: slog.Default(),
	})
	c.require(err)
	defer connection.Close()
	l := loader{admin: c.Admin}
	l.session, err = connection.GetSession(ctx)
	c.require(err)
	c.require(l.session.Companion.SetRetentionID(ctx, l.session.ClientID, 1))
	l.key, err = l.session.Companion.IssueKey(ctx, l.session.ClientID)
	c.require(err)

	c.require(l.createFullImage(ctx, agedImageName, agedImageSize, metadata.DefaultExtentSize))
	for index := range *imageCount {
		group.Go(func() error {
			return l.createFullImage(ctx, fmt.Sprint("image", index), uint64(*extentCount / *imageCount)*base.BlockSize, base.BlockSize)
		})
	}
	c.require(group.Wait())
}

func (l loader) createFullImage(ctx context.Context, name string, size, extentSize uint64) error {
	request := admin.CreateImageRequest{Name: name, SizeBytes: size, IsStriped: true, ExtentSizeBytes: extentSize}
	if _, err := admin.CreateImage.Call(ctx, l.admin, request); err != nil {
		return err
	}
	file, open, err := l.takeImage(ctx, name)
	if err != nil {
		return err
	}
	var layout nfsclient.Layout
	for offset := uint64(0); offset < size; offset += extentsPerLayout * extentSize {
		window := base.NewRange(base.FileOffset(offset), min(size-offset, extentsPerLayout*extentSize))
		layout, err = l.session.GetLayout(ctx, file, open, nfsclient.LayoutRequest{Mode: base.IOModeReadWrite, Range: window, MinLength: window.Length()})
		if err != nil {
			return err
		}
		if err := l.session.CommitLayout(ctx, file, layout.StateID, []base.FileRange{window}, 0); err != nil {
			return err
		}
	}
	if _, err := l.session.ReturnLayout(ctx, file, layout.StateID, base.WholeFile()); err != nil {
		return err
	}
	return l.session.Close(ctx, file, open)
}

func (l loader) takeImage(ctx context.Context, name string) (file base.FileID, open nfsclient.StateID, err error) {
	attributes, err := l.session.Lookup(ctx, metadata.RootID, name)
	if err != nil {
		return 0, open, err
	}
	file = attributes.File
	if open, err = l.session.Open(ctx, file, loaderName, false); err != nil {
		return 0, open, err
	}
	opened, err := l.session.Companion.OpenAttachment(ctx, l.session.ClientID, file, []byte(loaderName), companion.Intent{})
	if err != nil {
		return 0, open, err
	}
	reference := companion.AttachmentReference{Client: uint64(l.session.ClientID), Key: uint64(l.key), File: uint64(file), Attachment: opened.Attachment}
	_, err = l.session.Companion.TakeAttachment(ctx, reference, companion.TAKE_FOR_WRITE)
	return file, open, err
}
