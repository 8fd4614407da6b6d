package load

import (
	"context"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/scsi"
)

// ISCSISession is a host's session with any iSCSI target. Requests that are
// submitted before its sending goroutine runs share one socket write.
type ISCSISession struct {
	session *initiator.Session
	pending chan struct{}
}

// NewISCSISession sends on session for the life of the process.
func NewISCSISession(session *initiator.Session) *ISCSISession {
	s := &ISCSISession{session, make(chan struct{}, 1)}
	go func() {
		for range s.pending {
			session.Send()
		}
	}()
	return s
}

// ISCSIDevice drives an image that is a slice of a logical unit.
type ISCSIDevice struct {
	Session *ISCSISession
	Start   base.DeviceOffset
}

var zeroSector [base.SectorSize]byte

func (d ISCSIDevice) submit(r *request) {
	if r.command == nil {
		r.command = &initiator.Command{Completer: initiator.CompleterFunc(func(_ *initiator.Command, err error) { r.complete(err) })}
	}
	command, address, sectorCount := r.command, (d.Start + base.DeviceOffset(r.Offset)).LBA(), uint32(r.Length/base.SectorSize)
	command.Input, command.Output = nil, nil
	switch r.Operation {
	case client.OperationRead:
		command.CDB, command.Input = scsi.NewRead(address, sectorCount), r.Data
	case client.OperationWrite:
		command.CDB, command.Output = scsi.NewWrite(address, sectorCount), r.Data
	case client.OperationSync:
		command.CDB = scsi.NewSynchronizeCache()
	default:
		command.CDB, command.Output = scsi.NewWriteZeroes(address, sectorCount), zeroSector[:]
	}
	d.Session.session.Enqueue(command)
	select {
	case d.Session.pending <- struct{}{}:
	default:
	}
}

// Close leaves the session to the host's other images.
func (ISCSIDevice) Close(context.Context) error { return nil }
