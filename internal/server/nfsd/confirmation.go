package nfsd

import (
	"context"
	"errors"
	"time"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/nfs"
	"github.com/fencefs/fencefs/internal/oncrpc"
	"github.com/fencefs/fencefs/internal/server/metastore"
	"github.com/fencefs/fencefs/internal/server/units"
)

// resultPosition locates the result of one operation in compound.results.
type resultPosition struct {
	opcode       nfsv4.NfsOpnum4
	statusOffset int
	resultCount  uint32
}

// recordDescribedFile follows a successful operation. Its reply must not
// outlive a server's revert if it depends on the extents or layouts of the file, or has changed a name or taken a lock.
func (c *compound) recordDescribedFile(result resultPosition) {
	file := c.current.file
	switch result.opcode {
	case nfsv4.OP_READ, nfsv4.OP_SEEK, nfsv4.OP_LAYOUTRETURN:
	case nfsv4.OP_LAYOUTGET, nfsv4.OP_LAYOUTCOMMIT, nfsv4.OP_WRITE, nfsv4.OP_WRITE_SAME, nfsv4.OP_ALLOCATE, nfsv4.OP_DEALLOCATE:
		if c.refusableResult == nil {
			c.refusableResult = new(result)
		}
	case nfsv4.OP_SETATTR, nfsv4.OP_CREATE, nfsv4.OP_LINK, nfsv4.OP_REMOVE, nfsv4.OP_RENAME:
		c.needsArchive = true
	case nfsv4.OP_OPEN, nfsv4.OP_LOCK: // They need witnesses, but must not wait for a unit of the file.
		file, c.needsArchive = metadata.RootID, true
	default:
		return
	}
	c.describedFiles = append(c.describedFiles, file)
}

// confirmReply returns reply once no revert and no restore can undo it (safety rules 15 and 16). While the archive
// rejects writes, a change of data fails although it has taken effect, as any failed write may. So
// does a LAYOUTGET, whose client would take overwrites of an unarchived extent for saved. A read may show such data.
func (c *compound) confirmReply(mark metastore.ReadMark, reply []byte) ([]byte, error) {
	if c.needsArchive {
		return reply, c.coordinator.ConfirmFiles(c.getLifetime(), mark, c.describedFiles...)
	}
	refused, status, rejectionTime := c.refusableResult, nfsv4.NFS4ERR_LAYOUTUNAVAILABLE, time.Time{}
	if refused != nil && refused.opcode != nfsv4.OP_LAYOUTGET {
		status, rejectionTime = nfsv4.NFS4ERR_NOSPC, time.Now() // An earlier rejection may have ended.
	}
	err := c.coordinator.ConfirmUnlessRejected(c.getLifetime(), mark, rejectionTime, c.describedFiles...)
	switch {
	case !errors.Is(err, units.ErrArchiveRejects):
		return reply, err
	case refused == nil:
		return reply, nil
	}
	c.results = c.results[:refused.statusOffset]
	c.results.PutUint32(uint32(status))
	c.fillWord(0, uint32(status))
	c.fillWord(c.countOffset, refused.resultCount)
	return c.results, nil
}

// getLifetime returns a context that ends when nobody waits for the reply.
func (c *compound) getLifetime() context.Context {
	if c.session == nil {
		return c.coordinator.Context()
	}
	return c.session.lifetime
}

// pingClient calls CB_NULL (RFC 8881 §19.1). Any reply, even a refusal, shows that the client still has conn.
func pingClient(conn *oncrpc.Conn) error {
	_, _ = conn.Call(context.Background(), oncrpc.Procedure{Program: nfs.CallbackProgramNumber, Version: nfs.CallbackProgramVersion}, nil)
	return conn.Err()
}
