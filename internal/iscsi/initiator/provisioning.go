package initiator

import (
	"context"
	"encoding/binary"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/scsi"
)

// ReadProvisioningRun returns the first run of blocks from GET LBA STATUS (SBC-4), or all of them as mapped if the target gives none.
func (s *Session) ReadProvisioningRun(ctx context.Context, blocks base.DeviceRange) (end base.DeviceOffset, isDeallocated bool) {
	const replySize, deallocated = 24, 1
	reply, err := s.Query(ctx, scsi.NewGetLBAStatus(blocks.Start.LBA(), replySize), replySize, replySize)
	if err != nil {
		return blocks.End, false
	}
	run := base.NewRange(base.DeviceOffset(binary.BigEndian.Uint64(reply[8:])*base.SectorSize), uint64(binary.BigEndian.Uint32(reply[16:]))*base.SectorSize)
	if run.Start > blocks.Start || run.End <= blocks.Start {
		return blocks.End, false
	}
	return min(run.End, blocks.End), reply[20]&0x0f == deallocated
}
