package simulation

import (
	"cmp"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
)

const operatorInterval = 150 * time.Millisecond

// runOperator creates and deletes files, drains a unit, relocates, replaces replicas, backs up,
// expires clients, and does the background work that follows. What fails is tried again in a later round.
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
			_ = l.relocate(t, metadata.BeginRelocation{File: files[0], Unit: drained.ID})
		}
		if file, err := l.state.Lookup(metadata.RootID, drawElement(l.simulation, fileNames)); err == nil && l.drawDisruption(0.2) {
			_ = l.relocate(t, metadata.BeginRelocation{File: file.ID, Destination: drawElement(l.simulation, l.units).id})
		}
		if u := drawElement(l.simulation, l.units); u.kind == mirroredUnit && l.drawDisruption(0.08) {
			_ = l.changeReplicas(t, u)
		}
		if l.drawDisruption(0.1) {
			l.schedule(l.drawDuration(operatorInterval), l.checker.scheduleRestore)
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

func (l *leader) relocate(t *task, command metadata.BeginRelocation) error {
	defer l.holdFile(t, command.File)()
	command.MaxBytes = 3 * base.BlockSize
	relocation, err := propose(l, t, metadata.RequestID{}, command)
	if err != nil || len(relocation.Moves) == 0 {
		return err
	}
	id := metadata.RelocationID{Term: l.term, Number: relocation.Number}
	contents, copyErr := l.copyMoves(t, relocation.Moves)
	if copyErr == nil {
		copyErr = l.recordMoves(t, id, relocation, contents)
	}
	l.injectFaultSoon(0.05)
	err = submit(l, t, metadata.EndRelocation{File: command.File, Commit: copyErr == nil})
	err = cmp.Or(copyErr, err)
	if err != nil {
		return err
	}
	return l.getManager(relocation.Moves[0].Target.Unit).appendRecord(t, metadata.ReuseRecord{Commits: []metadata.RelocationID{id}})
}

// copyMoves returns the blocks of each move.
func (l *leader) copyMoves(t *task, moves []metadata.Move) ([][]*write, error) {
	contents := make([][]*write, len(moves))
	for index, move := range moves {
		for offset := move.Source.Range.Start; offset < move.Source.Range.End; offset += base.BlockSize {
			block := base.NewRange(offset, base.BlockSize)
			data, err := l.getManager(move.Source.Unit).initiator.readBlock(t, move.Source.Clip(block).Storage)
			if err == nil {
				err = l.getManager(move.Target.Unit).writeAndSettle(t, move.Target.Clip(block).StorageRange(), data)
			}
			if err != nil {
				return nil, err
			}
			contents[index] = append(contents[index], data)
			l.record("block relocated")
		}
	}
	return contents, nil
}
