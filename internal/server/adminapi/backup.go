package adminapi

import (
	"context"
	"net/http"
	"slices"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
)

func (c Config) serveBackup(writer http.ResponseWriter, request *http.Request) {
	l, err := c.confirmLeadership(request.Context())
	if err == nil {
		err = l.captureBackup(request.Context())
	}
	if err != nil {
		writeError(writer, request, err)
		return
	}
	c.writeBackup(writer, l.state)
}

// captureBackup replaces l.state with the state to save, once no reverted server can undo it (safety rule 15).
func (l *leader) captureBackup(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, admin.OperationTimeout)
	defer cancel()
	start := l.BeginRead()
	err := l.recordBackup()
	if err != nil {
		return err
	}
	l.state.MarkBackupConfirmed()
	return l.Units.ConfirmUnits(ctx, start, convertSlice(l.state.ListUnits(), func(unit metadata.Unit) base.UnitID { return unit.ID }))
}

func (l leader) protectBackup(context.Context, admin.Empty) error { return l.recordBackup() }

// recordBackup makes the reuse logs keep what the backup needs, and replaces l.state with the state to save.
func (l *leader) recordBackup() error {
	for isDone := false; !isDone; {
		err := propose(*l, metadata.RecordBackup{})
		if err != nil {
			return err
		}
		l.state = l.Clone()
		isDone = !slices.ContainsFunc(l.state.ListUnits(), metadata.Unit.HasUndatedRecords)
	}
	return nil
}

func (c Config) writeBackup(writer http.ResponseWriter, state *metadata.State) {
	err := state.WriteSnapshot(writer)
	if err != nil {
		c.Logger.Warn("backup failed", "error", err)
		panic(http.ErrAbortHandler) // Breaks the connection, so the client cannot take the response as complete.
	}
}
