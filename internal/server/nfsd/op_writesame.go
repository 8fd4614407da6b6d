package nfsd

import (
	"bytes"
	"math"
	"math/bits"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/nfs"
)

// writeSame is WRITE_SAME (RFC 7862 §15.12), for blocks of zeros only. It changes
// neither the allocation nor the size, so a range past the end is a short write.
func (c *compound) writeSame(arguments *nfsv4.WriteSame4args) error {
	blocks := &arguments.WsaAdb
	if hasBlockNumbers := blocks.AdbReloffBlocknum != math.MaxUint64; hasBlockNumbers || len(bytes.TrimLeft(blocks.AdbPattern, "\x00")) > 0 {
		return nfs.Error(nfsv4.NFS4ERR_NOTSUPP)
	}
	overflow, length := bits.Mul64(blocks.AdbBlockSize, blocks.AdbBlockCount)
	if overflow != 0 {
		return nfs.Error(nfsv4.NFS4ERR_INVAL)
	}
	fileRange, err := parseRange(blocks.AdbOffset, length)
	if err != nil {
		return err
	}
	requester, err := c.authorizeIO(arguments.WsaStateid, metadata.ShareWrite)
	if err != nil {
		return wrongTypeStatuses.translate(err)
	}
	byteCount, err := c.coordinator.ZeroRange(c.session.lifetime, requester, c.current.file, fileRange)
	if err != nil {
		return err
	}
	c.results.PutUint32(0) // No callback stateid: the operation is synchronous.
	c.results.PutUint64(byteCount)
	c.results.PutUint32(uint32(nfsv4.FILE_SYNC4))
	c.results.PutUint64(writeVerifier)
	return nil
}
