package nfsd

import (
	"context"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/nfs"
	"github.com/fencefs/fencefs/internal/oncrpc"
)

// recordDescribedFile follows a successful operation. Its reply must not
// outlive a server's revert if it depends on the extents or layouts of the file, or has changed a name or taken a lock.
func (c *compound) recordDescribedFile(opcode nfsv4.NfsOpnum4) {
	switch opcode {
	case nfsv4.OP_LAYOUTGET, nfsv4.OP_LAYOUTCOMMIT, nfsv4.OP_LAYOUTRETURN,
		nfsv4.OP_READ, nfsv4.OP_WRITE, nfsv4.OP_WRITE_SAME, nfsv4.OP_SEEK, nfsv4.OP_ALLOCATE, nfsv4.OP_DEALLOCATE, nfsv4.OP_SETATTR,
		nfsv4.OP_CREATE, nfsv4.OP_LINK, nfsv4.OP_REMOVE, nfsv4.OP_RENAME:
		c.describedFiles = append(c.describedFiles, c.current.file)
	case nfsv4.OP_OPEN, nfsv4.OP_LOCK: // They need witnesses, but must not wait for a unit of the file.
		c.describedFiles = append(c.describedFiles, metadata.RootID)
	}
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
