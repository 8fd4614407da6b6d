package companiond

import (
	"context"
	"errors"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/nfs/companion"
	"github.com/fencefs/fencefs/internal/server/units"
)

func (s *service) CompanionV1RecordReceipts(_ context.Context, arguments *companion.ReceiptsArguments) (*companion.StatusResult, error) {
	return s.serveStatus(arguments.Client, func(c caller) error {
		if c.GetClusterVersion() < base.ClusterVersion7 {
			return companion.ERR_UNSUPPORTED
		}
		if arguments.EndedKey != 0 && !c.Units.ConfirmRestore(c.client, arguments.GetReceipts()) {
			return companion.ERR_DELAY
		}
		return c.Units.RecordReceipts(s.host, arguments.GetReceipts(), base.Key(arguments.EndedKey))
	})
}

func (s *service) CompanionV1GetStampSlot(_ context.Context, arguments *companion.StampSlotArguments) (*companion.StampSlotResult, error) {
	result, witness := new(companion.StampSlotResult), arguments.Witness
	result.Status = s.serve(arguments.Client, func(c caller) error {
		if err := c.checkKey(arguments.Key); err != nil {
			return err
		}
		if !c.Units.HasStampSlots() {
			return companion.ERR_UNSUPPORTED
		} else if base.UnitID(witness.Unit) == companion.NoStampUnit {
			return nil
		}
		offset, logged, err := c.Units.AssignStampSlot(c.client, base.UnitID(witness.Unit), decodeWitness(witness))
		if errors.Is(err, units.ErrNoStampSlots) {
			return companion.ERR_UNSUPPORTED
		}
		result.Offset, result.FlushCounter, result.FlushSignature = uint64(offset), uint64(logged.Counter), logged.Signature
		return err
	})
	return result, nil
}

func decodeWitness(witness companion.FlushWitness) base.FlushReceipt {
	return base.FlushReceipt{Counter: base.FlushCounter(witness.FlushCounter), Signature: witness.FlushSignature}
}
