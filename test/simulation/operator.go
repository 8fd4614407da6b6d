package simulation

import (
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
)

const operatorInterval = 150 * time.Millisecond

// runOperator creates and deletes files, drains a unit, expires clients, and
// does the background work that follows. What fails is tried again in a later round.
func (l *leader) runOperator(t *task) {
	for ; ; t.sleep(operatorInterval) {
		for _, name := range fileNames {
			_ = l.createOrDelete(t, name)
		}
		for _, id := range l.state.ListDeletedFiles() {
			release := l.holdFile(t, id)
			if submit(l, t, metadata.ReclaimFile{File: id}) == nil {
				l.record("file reclaimed", id)
			}
			release()
		}
		if clients := l.state.ListClients(); len(clients) > 0 && l.drawDisruption(0.015) {
			_ = submit(l, t, metadata.ExpireClient{Client: drawElement(l.simulation, clients).ID, Cause: "lease expired"})
		}
		if holders := l.state.ListKeyHolders(); len(holders) > 0 && l.drawDisruption(0.06) {
			_ = submit(l, t, metadata.BeginFence{Key: drawElement(l.simulation, holders).Key, Cause: "operator"})
		}
		drained := l.state.ListUnits()[0]
		if l.drawDisruption(0.015) {
			_ = submit(l, t, metadata.DrainUnit{Unit: drained.ID, Draining: !drained.Draining})
		} else if files := l.state.ListUnitFiles(drained.ID); drained.Draining && len(files) > 0 {
			_ = l.relocate(t, files[0], drained.ID)
		}
	}
}

func (l *leader) drawDisruption(probability float64) bool {
	return !l.isStopping && l.drawChance(probability)
}

func (l *leader) createOrDelete(t *task, name string) error {
	_, err := l.state.Lookup(metadata.RootID, name)
	switch exists := err == nil; {
	case exists && (l.haveHostsFinished() || l.drawDisruption(0.015)):
		return submit(l, t, metadata.Remove{Directory: metadata.RootID, Name: name, Force: true})
	case !exists && !l.haveHostsFinished():
		return submit(l, t, metadata.CreateImage{
			Directory: metadata.RootID, Name: name, Size: blocksPerFile * base.BlockSize, Shared: name == "shared",
			Placement: metadata.Placement{ExtentSize: 2 * base.BlockSize, Striped: l.drawChance(0.3)},
		})
	default:
		return nil
	}
}

func (l *leader) relocate(t *task, file base.FileID, source base.UnitID) error {
	defer l.holdFile(t, file)()
	relocation, err := propose(l, t, metadata.RequestID{}, metadata.BeginRelocation{File: file, Unit: source, MaxBytes: 3 * base.BlockSize})
	if err != nil {
		return err
	}
	return submit(l, t, metadata.EndRelocation{File: file, Commit: l.copyMoves(t, relocation.Moves) == nil})
}

func (l *leader) copyMoves(t *task, moves []metadata.Move) error {
	for _, move := range moves {
		for offset := move.Source.Range.Start; offset < move.Source.Range.End; offset += base.BlockSize {
			block := base.NewRange(offset, base.BlockSize)
			data, err := l.getManager(move.Source.Unit).initiator.readBlock(t, move.Source.Clip(block).Storage)
			if err != nil {
				return err
			}
			if err := l.getManager(move.Target.Unit).writeAndSettle(t, move.Target.Clip(block).StorageRange(), data); err != nil {
				return err
			}
			l.record("block relocated")
		}
	}
	return nil
}
