package mirror

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"sync/atomic"

	"github.com/fencefs/fencefs/internal/base"
)

// ComputeDigest returns the sum, over the sectors that are not all zeros, of
// a hash of their offset and content. A sum of CRCs would miss swapped sectors.
func (v *Volume) ComputeDigest(ctx context.Context) (uint32, error) {
	var digest atomic.Uint32
	walk := chunkWalk{
		volume:         v,
		bytesPerSecond: math.MaxUint64,
		visitHole:      func(base.DeviceRange) {},
		visitChunk: func(chunk base.DeviceRange, buffer []byte) error {
			if err := v.store.ReadUncached(buffer, chunk.Start); err != nil {
				return err
			}
			var input [8 + base.SectorSize]byte
			for offset := chunk.Start; offset < chunk.End; offset += base.SectorSize {
				if sector := (*[base.SectorSize]byte)(buffer[offset-chunk.Start:]); *sector != [base.SectorSize]byte{} {
					hash := sha256.Sum256(append(binary.BigEndian.AppendUint64(input[:0], uint64(offset)), sector[:]...))
					digest.Add(binary.BigEndian.Uint32(hash[:]))
				}
			}
			return nil
		},
	}
	err := walk.run(ctx, v.getBounds())
	return digest.Load(), err
}
