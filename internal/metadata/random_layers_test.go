package metadata

import (
	"slices"

	"github.com/fencefs/fencefs/internal/base"
)

// listLayerCommands draws the steps of snapshots, clones, rollbacks and cleanups, also in orders that no leader takes.
func (g *commandGenerator) listLayerCommands(file File) []weightedCommand {
	if g.GetClusterVersion() < base.ClusterVersion7 {
		return nil
	}
	snapshot := drawElement(g, slices.DeleteFunc(g.files.Values(), func(other File) bool { return !other.IsSnapshot() })...)
	head, name := g.GetLayer(drawElement(g, g.preparedLayers.Keys()...)), g.drawName("snapshot", 4)
	cleaned := drawElement(g, g.ListLayerCleanups()...)
	removable, _ := g.FindRemovableLayer(cleaned)
	var zeros []base.FileRange
	for _, copied := range g.ListHomeCopies(cleaned, allBlocks) {
		zeros = append(zeros, copied.Range)
	}
	return []weightedCommand{
		weighCommand(g, 30, PrepareSnapshots{Specs: []SnapshotSpec{{Image: file.ID, Name: name}}}),
		weighCommand(g, 80, CommitSnapshots{Snapshots: []PreparedSnapshot{{SnapshotSpec{Image: head.File, Name: name}, head.Parent, head.ID}}}),
		weighCommand(g, 10, AbandonLayers{Layers: g.preparedLayers.Keys()}),
		weighCommand(g, 15, PrepareClones{Snapshot: snapshot.ID, Specs: []CloneSpec{{Name: g.drawName("file", 8)}}}),
		weighCommand(g, 60, CreateClones{Snapshot: g.GetLayer(head.Parent).Snapshot, Clones: []PreparedClone{{CloneSpec{Name: g.drawName("file", 8)}, head.ID}}}),
		weighCommand(g, 10, DeleteSnapshot{File: snapshot.ID, Force: g.isDrawn(2)}),
		weighCommand(g, 3, RenameSnapshot{File: snapshot.ID, Name: name}),
		weighCommand(g, 8, Remove{Directory: RootID, Name: drawElement(g, g.drawName("file", 8), snapshot.Image.Name), Force: true}),
		weighCommand(g, 20, ReclaimFile{File: drawElement(g, g.deletedFiles.Keys()...)}),
		weighCommand(g, 10, BeginRollback{Snapshot: snapshot.ID, Force: g.isDrawn(2)}),
		weighCommand(g, 15, AdvanceRollback{File: file.ID, Head: file.Layering.Layer, Zeroed: allBlocks}),
		weighCommand(g, 40, FinishRollback{File: file.ID, Head: file.Layering.Layer}),
		weighCommand(g, 30, BeginLayerRemoval{Layer: removable.ID}),
		weighCommand(g, 30, ForgetLayer{Layer: removable.ID}),
		weighCommand(g, 5, FreeZeroExtents{File: cleaned, Ranges: zeros[:min(len(zeros), 1)]}),
		weighCommand(g, 30, MakeExtentsPlain{File: cleaned, Ranges: zeros, Zeros: zeros[:len(zeros)/2]}),
		weighCommand(g, 20, FinishLayerCleanup{File: cleaned, Number: g.GetCleanupNumber(cleaned)}),
		weighCommand(g, 40, BeginRelocation{File: file.ID, MaxBytes: mebibyte, Destination: drawElement(g, 0, drawElement(g, g.units.Keys()...)), CopiesLayers: true, Flattens: g.isDrawn(2)}),
		weighCommand(g, 30, FinishLayerTransfer{File: drawElement(g, g.ListLayerTransfers()...)}),
		weighCommand(g, 3, RecordLayerBytes{Unit: drawElement(g, g.units.Keys()...), ByteCount: uint64(g.drawOffset())}),
	}
}
