package companiond

import (
	"context"

	"github.com/fencefs/fencefs/internal/base"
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
