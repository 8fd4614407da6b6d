// Package load generates the I/O of one host, measures it, and records it for the promise checker.
package load

import (
	"context"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/nbd"
)

// Device is an open image. A request may complete before submit returns.
type Device interface {
	submit(*request)
	Close(context.Context) error
}

// FileDevice drives an image through the client package.
type FileDevice struct{ *client.File }

func (d FileDevice) submit(r *request) { d.Submit(&r.Request) }

// NBDDevice drives an image through an agent or any other NBD server.
type NBDDevice struct{ *nbd.Client }

var nbdCommands = [...]nbd.Command{
	client.OperationRead:        nbd.CommandRead,
	client.OperationWrite:       nbd.CommandWrite,
	client.OperationSync:        nbd.CommandFlush,
	client.OperationDiscard:     nbd.CommandTrim,
	client.OperationWriteZeroes: nbd.CommandWriteZeroes,
}

func (d NBDDevice) submit(r *request) {
	d.Submit(nbd.Call{Command: nbdCommands[r.Operation], Offset: r.Offset, Length: r.Length, Data: r.Data, OnComplete: r.complete})
}
