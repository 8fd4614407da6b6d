package companiond

import (
	"context"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/nfs/companion"
)

func (s *service) CompanionV1RecordReceipts(_ context.Context, arguments *companion.ReceiptsArguments) (*companion.StatusResult, error) {
	return s.serveStatus(arguments.Client, func(c caller) error {
		if c.GetClusterVersion() < base.ClusterVersion7 {
			return companion.ERR_UNSUPPORTED
		}
		receipts := map[base.UnitID]base.FlushReceipt{}
		for _, witness := range arguments.Witnesses {
			receipts[base.UnitID(witness.Unit)] = base.FlushReceipt{Counter: base.FlushCounter(witness.FlushCounter), Signature: witness.FlushSignature}
		}
		return c.Units.RecordReceipts(s.host, receipts, base.Key(arguments.EndedKey))
	})
}

func (s *service) CompanionV1PresentSavedWrites(_ context.Context, arguments *companion.SavedWritesArguments) (*companion.StatusResult, error) {
	return s.serveStatus(arguments.Client, func(c caller) error {
		if err := c.checkKey(arguments.Key); err != nil {
			return err
		}
		var presented []base.SavedWrites
		for _, file := range arguments.Files {
			writes := base.SavedWrites{Key: base.Key(file.Key), File: base.FileID(file.File), IsEarlier: file.IsEarlier}
			for _, sector := range file.Sectors {
				if sector.Offset%base.SectorSize != 0 || sector.Offset >= metadata.MaxUnitSize {
					return companion.ERR_INVALID
				}
				writes.Sectors = append(writes.Sectors, base.SavedSector{Unit: base.UnitID(sector.Unit), Offset: base.DeviceOffset(sector.Offset), Checksum: sector.Checksum})
			}
			presented = append(presented, writes)
		}
		return c.Units.VerifySavedWrites(c.client, presented)
	})
}
