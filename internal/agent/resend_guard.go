package agent

import (
	"slices"
	"syscall"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/agent/resend"
	"github.com/fencefs/fencefs/internal/block"
)

// resendGuard is a device that keeps a resent modification of a shared image from replacing another writer's data.
// Each write must be in one buffer, since a progress describes one client request.
type resendGuard struct {
	*device
	sender *resend.Connection
}

func newResendGuard(d *device, c *connection) resendGuard {
	return resendGuard{d, &resend.Connection{IsOpen: c.isOpen}}
}

func (g resendGuard) Submit(requests []*block.Request) {
	table := g.attachment.resendTable.Load()
	if table == nil {
		g.device.Submit(requests)
		return
	}
	recorded := make([]*block.Request, 0, len(requests))
	for _, source := range requests {
		if !isModifying(source) {
			recorded = append(recorded, source)
			continue
		}
		entry, overwrites, err := table.Add(g.sender, source)
		if err != nil {
			source.Completer.Complete(g.convertError(err))
			continue
		}
		// Release 0.4.0 identified overwrites by a CRC. Only after its orderly stop, which answers every request, may that let a write through.
		if !g.attachment.table.wasSynced {
			overwrites = slices.DeleteFunc(overwrites, func(m client.Mutation) bool { return !m.IsZeroing && m.ChecksumKey == 0 })
		}
		m := &recordedModification{Request: *source, source: source, table: table, entry: entry}
		m.Completer, m.DeviceState = m, nil
		operation := &g.getTask(&m.Request).operation
		operation.Progress, operation.OwnMutations = entry.GetProgress(), overwrites
		recorded = append(recorded, &m.Request)
	}
	g.device.Submit(recorded)
}

// recordedModification stands in for source at the device.
type recordedModification struct {
	block.Request
	source *block.Request
	table  *resend.Table
	entry  *resend.Entry
}

// Complete implements block.Completer.
func (m *recordedModification) Complete(errno syscall.Errno) {
	m.table.Complete(m.entry)
	m.source.Completer.Complete(errno)
}
