package nfsd

import (
	"cmp"
	"fmt"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/nfs"
	"github.com/fencefs/fencefs/internal/oncrpc"
)

func (c *compound) requireCurrentFile() error {
	if c.current.file == 0 {
		return nfs.Error(nfsv4.NFS4ERR_NOFILEHANDLE)
	}
	return nil
}

// putFilehandle is PUTFH (RFC 8881 §18.19). The operation that uses the
// filehandle of a deleted file reports it stale, which lets a retransmitted CLOSE of an unlinked
// file reach its stored result.
func (c *compound) putFilehandle(arguments *nfsv4.Putfh4args) error {
	file, err := nfs.DecodeFilehandle(arguments.Object)
	if err != nil {
		return err
	}
	return c.view(func(state *metadata.State) error {
		file, err = state.ResolveHandleID(file, c.client.Stock)
		c.current = fileContext{file: file}
		return err
	})
}

// encodeFilehandle returns the filehandle by which a client knows file.
func encodeFilehandle(state *metadata.State, file base.FileID, isStock bool) []byte {
	if isStock {
		file = state.GetStockHandleID(file)
	}
	return nfs.EncodeFilehandle(file)
}

// putRootFilehandle is PUTROOTFH and PUTPUBFH (RFC 8881 §18.21 and §18.20).
func (c *compound) putRootFilehandle() error {
	c.current = fileContext{file: metadata.RootID}
	return nil
}

// getFilehandle is GETFH (RFC 8881 §18.8).
func (c *compound) getFilehandle() error {
	c.coordinator.View(func(state *metadata.State) {
		c.results.PutOpaque(encodeFilehandle(state, c.current.file, c.client.Stock))
	})
	return nil
}

// saveFilehandle is SAVEFH (RFC 8881 §18.28).
func (c *compound) saveFilehandle() error {
	c.saved = c.current
	return nil
}

// restoreFilehandle is RESTOREFH (RFC 8881 §18.27).
func (c *compound) restoreFilehandle() error {
	c.current = c.saved
	return c.requireCurrentFile()
}

// lookUpName is LOOKUP (RFC 8881 §18.13).
func (c *compound) lookUpName(arguments *nfsv4.Lookup4args) error {
	return c.view(func(state *metadata.State) error {
		if _, err := c.user.getDirectory(state, c.current.file, mayExecute); err != nil {
			return reportSymlink(err)
		}
		file, err := state.Lookup(c.current.file, arguments.Objname)
		c.current = fileContext{file: file.ID}
		return err
	})
}

// lookUpParent is LOOKUPP (RFC 8881 §18.14).
func (c *compound) lookUpParent() error {
	if c.current.file == metadata.RootID {
		return fmt.Errorf("parent of the root: %w", metadata.ErrNotFound)
	}
	return c.view(func(state *metadata.State) error {
		directory, err := c.user.getDirectory(state, c.current.file, mayExecute)
		c.current = fileContext{file: directory.Parent}
		return reportSymlink(err)
	})
}

// getSecurityByName is SECINFO (RFC 8881 §18.29).
func (c *compound) getSecurityByName(arguments *nfsv4.Secinfo4args) error {
	err := c.lookUpName(&nfsv4.Lookup4args{Objname: arguments.Name})
	c.listFlavors()
	return statusTable{{metadata.ErrIsSymlink, nfsv4.NFS4ERR_NOTDIR}}.translate(err)
}

// getSecurity is SECINFO_NO_NAME (RFC 8881 §18.45).
func (c *compound) getSecurity() (err error) {
	switch style := nfsv4.SecinfoStyle4(c.arguments.Uint32()); style {
	case nfsv4.SECINFO_STYLE4_CURRENT_FH:
	case nfsv4.SECINFO_STYLE4_PARENT:
		err = c.lookUpParent()
	default:
		err = fmt.Errorf("%w: secinfo style %d", metadata.ErrInvalid, style)
	}
	c.listFlavors()
	return cmp.Or(c.arguments.Err(), err)
}

// listFlavors appends SECINFO4resok, and consumes the current filehandle (RFC 8881 §2.6.3.1.1.8).
func (c *compound) listFlavors() {
	c.results.PutUint32s([]uint32{uint32(oncrpc.AuthSys), uint32(oncrpc.AuthNone)})
	c.current = fileContext{}
}
