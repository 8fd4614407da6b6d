// Package table provides the ordered, copy-on-write tables that hold the
// metadata state. Iteration order is deterministic, a copy takes constant
// time, and every change is recorded in an UndoLog.
//
// Rows are stored by value and shared between copies, so a slice inside a row
// must be replaced, never modified. A table must not change during iteration.
package table

import (
	"slices"

	"github.com/fencefs/fencefs/internal/metadata/codec"
)

// Table is the part of Map and Grouped that does not depend on the row type.
type Table interface {
	// Init makes the table empty and records its later changes in log.
	Init(log *UndoLog)
	// CopyFrom replaces the rows with those of source, which has the same type.
	// It may overlap reads of source, but neither a write nor another copy.
	CopyFrom(source Table)
	// Len returns the number of rows.
	Len() int
	// Save writes every row in key order.
	Save(writer *codec.Writer) error
	// Load reads the rows that Save wrote into an empty table.
	Load(reader *codec.Reader) error
	// ReplayRows reports every row to the table's observer as inserted. Load and CopyFrom report none.
	ReplayRows()
}

// UndoLog records how to reverse the changes made to a set of tables.
type UndoLog struct {
	actions []func()
}

func (l *UndoLog) record(action func()) { l.actions = append(l.actions, action) }

// Commit makes the recorded changes permanent.
func (l *UndoLog) Commit() {
	clear(l.actions)
	l.actions = l.actions[:0]
}

// Rollback reverses every change since the last Commit or Rollback.
func (l *UndoLog) Rollback() { l.RollbackTo(0) }

// Savepoint is a position in an UndoLog.
type Savepoint int

// GetSavepoint returns the present position.
func (l *UndoLog) GetSavepoint() Savepoint { return Savepoint(len(l.actions)) }

// RollbackTo reverses every change since savepoint.
func (l *UndoLog) RollbackTo(savepoint Savepoint) {
	for _, action := range slices.Backward(l.actions[savepoint:]) {
		action()
	}
	clear(l.actions[savepoint:])
	l.actions = l.actions[:savepoint]
}

func saveRows[Row any](writer *codec.Writer, rowCount int, scan func(func(Row) bool)) error {
	if err := writer.Write(&rowCount); err != nil {
		return err
	}
	var row Row // One variable for the whole loop: it escapes to the heap.
	for row = range scan {
		if err := writer.Write(&row); err != nil {
			return err
		}
	}
	return nil
}

func loadRows[Row any](reader *codec.Reader, insert func(Row)) error {
	var rowCount int
	if err := reader.Read(&rowCount); err != nil {
		return err
	}
	var row Row
	for range rowCount {
		if err := reader.Read(&row); err != nil {
			return err
		}
		insert(row)
	}
	return nil
}
