package initiator

import (
	"context"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/scsi"
)

// The calls in this file split their arguments into as many commands as needed. Ranges are whole blocks,
// without a handle. Changes are idempotent, and durable after the next SYNCHRONIZE CACHE on the same session.

func (s *Session) changeLayers(ctx context.Context, command scsi.LayerCommand) error {
	cdb, parameters := command.Encode()
	return s.ExecuteRetrying(ctx, &Command{CDB: cdb, Output: parameters})
}

func (s *Session) queryLayers(ctx context.Context, command scsi.LayerCommand, minLength int) ([]byte, error) {
	cdb, _ := command.Encode()
	return s.Query(ctx, cdb, minLength, scsi.MaxLayerReplySize)
}

// SetLayers applies rows to the unit's layer table in order, so a parent must precede its children.
func (s *Session) SetLayers(ctx context.Context, rows []base.LayerRow) error {
	for batch := range slices.Chunk(rows, scsi.MaxLayerRowCount) {
		if err := s.changeLayers(ctx, scsi.LayerCommand{Action: scsi.ActionSetLayers, Rows: batch}); err != nil {
			return err
		}
	}
	return nil
}

// GetLayers returns the usage of the pool, and the rows that are not absent in ascending order of handle.
func (s *Session) GetLayers(ctx context.Context) (base.PoolUsage, []base.LayerRow, error) {
	var rows []base.LayerRow
	for first := base.PlainHandle; ; first = rows[len(rows)-1].Handle + 1 {
		usage, batch, err := s.GetLayersFrom(ctx, first)
		rows = append(rows, batch...)
		if err != nil || len(batch) < scsi.MaxLayerRowCount || rows[len(rows)-1].Handle == base.MaxLayerHandle {
			return usage, rows, err
		}
	}
}

// GetLayersFrom is one GET LAYERS: it returns at most scsi.MaxLayerRowCount rows, from handle first on.
func (s *Session) GetLayersFrom(ctx context.Context, first base.LayerHandle) (base.PoolUsage, []base.LayerRow, error) {
	data, err := s.queryLayers(ctx, scsi.LayerCommand{Action: scsi.ActionGetLayers, Handle: first}, 0)
	if err != nil {
		return base.PoolUsage{}, nil, err
	}
	return scsi.ParseLayerTable(data)
}

// RemoveLayer merges a deleted layer into its only child, or drops it if it has
// none, in every region that ranges touch. It needs no space and copies no data.
func (s *Session) RemoveLayer(ctx context.Context, handle base.LayerHandle, ranges []base.DeviceRange) error {
	for _, batch := range scsi.BatchLayerRanges(ranges) {
		if err := s.changeLayers(ctx, scsi.LayerCommand{Action: scsi.ActionRemoveLayer, Handle: handle, Ranges: batch}); err != nil {
			return err
		}
	}
	return nil
}

// CopyHome moves a layer's content of ranges to home, where its later writes go too. Every layer
// through which ranges are still read must be that one or its descendant. A lack of space
// or a corrupt block fails the call only after all ranges were attempted.
func (s *Session) CopyHome(ctx context.Context, handle base.LayerHandle, ranges []base.DeviceRange) error {
	return s.copyBlocks(ctx, scsi.ActionCopyHome, handle, ranges)
}

// CopyChanges is CopyHome for only the blocks that the layer has changed. It needs no map page.
func (s *Session) CopyChanges(ctx context.Context, handle base.LayerHandle, ranges []base.DeviceRange) error {
	return s.copyBlocks(ctx, scsi.ActionCopyChanges, handle, ranges)
}

func (s *Session) copyBlocks(ctx context.Context, action scsi.LayerAction, handle base.LayerHandle, ranges []base.DeviceRange) (postponedErr error) {
	for _, batch := range scsi.BatchLayerRanges(ranges) {
		err := s.changeLayers(ctx, scsi.LayerCommand{Action: action, Handle: handle, Ranges: batch})
		if sense := scsi.GetSense(err); sense == scsi.SenseSpaceAllocationFailed || sense.Key == scsi.MediumError {
			postponedErr = err
		} else if err != nil {
			return err
		}
	}
	return postponedErr
}

// CompareLayers returns the runs of extent that two layers read from different blocks. Either may be base.PlainHandle.
func (s *Session) CompareLayers(ctx context.Context, a, b base.LayerHandle, extent base.DeviceRange) ([]base.DeviceRange, error) {
	return s.queryRuns(ctx, scsi.LayerCommand{Action: scsi.ActionCompareLayers, Handle: a, OtherHandle: b}, extent)
}

// FindZeros returns the runs of extent that have no data at home or in any layer.
func (s *Session) FindZeros(ctx context.Context, extent base.DeviceRange) ([]base.DeviceRange, error) {
	return s.queryRuns(ctx, scsi.LayerCommand{Action: scsi.ActionFindZeros}, extent)
}

func (s *Session) queryRuns(ctx context.Context, command scsi.LayerCommand, extent base.DeviceRange) (runs []base.DeviceRange, err error) {
	for _, command.Ranges = range scsi.BatchLayerRanges([]base.DeviceRange{extent}) {
		bitmap, err := s.queryLayers(ctx, command, scsi.GetBlockBitmapSize(command.Ranges[0]))
		if err != nil {
			return nil, err
		}
		runs = append(runs, scsi.ParseBlockBitmap(command.Ranges[0], bitmap)...)
	}
	return base.MergeRanges(runs), nil
}

// CheckLayers verifies that each pool block has one owner. It returns one line for each inconsistency, or "".
// It reads every map page of the unit.
func (s *Session) CheckLayers(ctx context.Context) (string, error) {
	report, err := s.queryLayers(ctx, scsi.LayerCommand{Action: scsi.ActionCheckLayers}, 0)
	return string(report), err
}
