package companion

import (
	"context"

	"github.com/fencefs/fencefs/internal/base"
)

const (
	procedureGetStampSlot   = 58
	procedureRecordReceipts = 69
)

// RecordReceipts returns once the servers' log has witnesses. It does nothing before cluster version 7, when no unit waits for them.
func (c Client) RecordReceipts(ctx context.Context, client base.ClientID, endedKey base.Key, witnesses []FlushWitness) error {
	err := c.callForStatus(ctx, procedureRecordReceipts, &ReceiptsArguments{uint64(client), uint64(endedKey), witnesses})
	if isUnsupported(err) {
		return nil
	}
	return err
}

// NoStampUnit makes GetStampSlot assign nothing, and only report whether the upgrade has ended.
const NoStampUnit base.UnitID = 0

// GetStampSlot returns the block in which key stamps its flushes of a third-party unit, and a receipt from which to continue.
// latest is the client's own. It fails with ERR_UNSUPPORTED until the cluster's upgrade has ended.
func (c Client) GetStampSlot(ctx context.Context, client base.ClientID, key base.Key, unit base.UnitID, latest base.FlushReceipt) (base.DeviceOffset, base.FlushReceipt, error) {
	var result StampSlotResult
	witness := FlushWitness{Unit: uint32(unit), FlushCounter: uint64(latest.Counter), FlushSignature: latest.Signature}
	err := c.call(ctx, procedureGetStampSlot, &StampSlotArguments{uint64(client), uint64(key), witness}, &result, &result.Status)
	if isUnsupported(err) {
		err = ERR_UNSUPPORTED
	}
	return base.DeviceOffset(result.Offset), base.FlushReceipt{Counter: base.FlushCounter(result.FlushCounter), Signature: result.FlushSignature}, err
}

// GetReceipts returns the witnesses by unit.
func (m *ReceiptsArguments) GetReceipts() map[base.UnitID]base.FlushReceipt {
	receipts := make(map[base.UnitID]base.FlushReceipt, len(m.Witnesses))
	for _, witness := range m.Witnesses {
		receipts[base.UnitID(witness.Unit)] = base.FlushReceipt{Counter: base.FlushCounter(witness.FlushCounter), Signature: witness.FlushSignature}
	}
	return receipts
}
