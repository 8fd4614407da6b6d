package companion

import (
	"context"

	"github.com/fencefs/fencefs/internal/base"
)

const (
	procedurePresentSavedWrites = 59
	procedureRecordReceipts     = 69
)

// RecordReceipts returns once the servers' log has witnesses. It does nothing before cluster version 7, when no unit waits for them.
func (c Client) RecordReceipts(ctx context.Context, client base.ClientID, endedKey base.Key, witnesses []FlushWitness) error {
	err := c.callForStatus(ctx, procedureRecordReceipts, &ReceiptsArguments{uint64(client), uint64(endedKey), witnesses})
	if isUnsupported(err) {
		return nil
	}
	return err
}

// PresentSavedWrites answers ERR_WRITES_AWAITED with the latest writes that client, whose key is key, has saved on third-party units.
func (c Client) PresentSavedWrites(ctx context.Context, client base.ClientID, key base.Key, presented []base.SavedWrites) error {
	arguments := SavedWritesArguments{Client: uint64(client), Key: uint64(key)}
	for _, writes := range presented {
		file := SavedWrites{Key: uint64(writes.Key), File: uint64(writes.File), IsEarlier: writes.IsEarlier}
		for _, sector := range writes.Sectors {
			file.Sectors = append(file.Sectors, SavedSector{uint32(sector.Unit), uint64(sector.Offset), sector.Checksum})
		}
		arguments.Files = append(arguments.Files, file)
	}
	return c.callForStatus(ctx, procedurePresentSavedWrites, &arguments)
}
