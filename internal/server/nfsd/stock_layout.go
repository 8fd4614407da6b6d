package nfsd

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/coordinator"
)

// maxPageSize is the largest page of any Linux architecture.
const maxPageSize = 256 << 10

// adjustStockRequest fits a stock client's LAYOUTGET to the behaviour of Linux.
func (c *compound) adjustStockRequest(state *metadata.State, file metadata.File, command *metadata.GetLayout) error {
	if !c.client.Stock {
		return nil
	}
	command.PageSize = c.getPageSize(*command)
	command.Required = extentio.AlignOutward(command.Required.Intersect(base.FileRange{End: metadata.MaxFileSize}), base.FileOffset(command.PageSize))
	// It splits an O_DIRECT read at the end of a layout, but not at the end of an
	// extent. A read that is not page-aligned would run on into the adjacent blocks.
	if command.Required.Length() <= command.PageSize {
		command.MaxExtents = 1
	}
	// It asks only for the range of the current I/O, so each random write would cost a LAYOUTGET.
	isForeign := func(open metadata.Open) bool { return open.Client != c.client.ID }
	if !slices.ContainsFunc(state.ListOpens(file.ID), isForeign) {
		command.Range.End = base.WholeFile().End
	}
	// Under a layout, its O_DIRECT read from beyond the end of the file returns data.
	command.Range.End = min(command.Range.End, base.FileOffset(file.Size))
	if command.Required.IsEmpty() || uint64(command.Required.End) > file.Size {
		return fmt.Errorf("%w: offset %d is beyond the last whole page", metadata.ErrBadLayout, command.Required.Start)
	}
	return nil
}

// restrictLayoutToInode keeps two inodes of a stock client from sharing a layout. Linux has an inode of a file
// in each superblock, and a recall reaches only one. An inode without a layout presents an open or lock
// stateid, so an existing layout is recalled first. If that takes too long, command fails with ErrBadLayout.
//
// It must precede noteLayoutRequest, because Linux delays a recall that refers to a pending request.
func (c *compound) restrictLayoutToInode(presented metadata.StateInfo, command *metadata.GetLayout) {
	if !c.client.Stock {
		return
	}
	var isRefused bool
	var layout metadata.Layout
	c.coordinator.View(func(state *metadata.State) {
		err := state.CheckGetLayout(*command)
		isRefused = errors.Is(err, metadata.ErrBadLayout) || errors.Is(err, metadata.ErrLayoutUnavailable)
		layout, _ = state.FindLayout(c.client.ID, command.File)
	})
	if presented.Kind == metadata.KindLayout {
		command.ExpectedLayout = new(presented.Current.Number)
		return
	}
	command.ExpectedLayout = new(metadata.StateNumber)
	if layout.StateID.Number == 0 || isRefused || !c.coordinator.StartLayoutRecall(layout) {
		return
	}
	ctx, cancel := context.WithTimeout(c.session.lifetime, callbackTimeout)
	defer cancel()
	pollUntil(ctx.Done(), returnPollInterval, func() bool {
		return c.findLayout(c.client.ID, command.File).StateID.Number != layout.StateID.Number
	})
}

// renewStockKey gives a new key to a stock client that lost neither a layout nor a lock with its last one.
func (c *compound) renewStockKey() (err error) {
	var isRenewable bool
	c.coordinator.View(func(state *metadata.State) {
		isRenewable = c.client.Stock && c.client.Key == 0 && state.MayRenewKey(c.client)
	})
	if isRenewable {
		_, err = coordinator.Propose(c.coordinator, metadata.RequestID{}, metadata.RenewKey{Client: c.client.ID})
	}
	return err
}

// getPageSize returns the client's page size, which Linux sends as loga_minlength. For a
// read it cuts that value at the file size that it has cached, so the size of its
// callback buffer, which is one page, counts too. An overestimate costs only direct I/O.
func (c *compound) getPageSize(command metadata.GetLayout) uint64 {
	candidates := []uint64{command.Required.Length()}
	if command.Mode == base.IOModeRead {
		candidates = append(candidates, uint64(c.session.backChannel.limits.MaxRequestSize))
	}
	candidates = slices.DeleteFunc(candidates, func(size uint64) bool { return size > maxPageSize || bits.OnesCount64(size) != 1 })
	return slices.Max(append(candidates, base.BlockSize))
}

// isFatalToLinux reports whether a LAYOUTGET that fails with err makes Linux abandon
// the I/O that needed it. An O_DIRECT read or write then returns 0 bytes and no error.
func isFatalToLinux(err error) bool {
	switch getStatus(err) {
	case nfsv4.NFS4ERR_ACCESS, nfsv4.NFS4ERR_DQUOT, nfsv4.NFS4ERR_FBIG, nfsv4.NFS4ERR_IO, nfsv4.NFS4ERR_NOSPC, nfsv4.NFS4ERR_ROFS, nfsv4.NFS4ERR_STALE:
		return !errors.Is(err, coordinator.ErrTermEnded) // That request gets no reply.
	default:
		return false
	}
}
