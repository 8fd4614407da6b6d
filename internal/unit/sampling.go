package unit

import (
	"math/rand/v2"
	"sync/atomic"

	"github.com/fencefs/fencefs/internal/base"
)

// meanSampleDistance is the number of bytes read or written for each sample.
const meanSampleDistance = 512 << 10

// accessSamples is a ring of the offsets of sampled bytes. It shows the leader which images cause a unit's load.
type accessSamples struct {
	count   atomic.Uint64
	offsets [1024]atomic.Uint64
}

func (s *accessSamples) listOffsets() []base.DeviceOffset {
	offsets := make([]base.DeviceOffset, min(s.count.Load(), uint64(len(s.offsets))))
	for index := range offsets {
		offsets[index] = base.DeviceOffset(s.offsets[index].Load())
	}
	return offsets
}

// sampleAccess counts a read or write of extent. The distances are random, so that no period in the traffic biases the sample.
func (n *nexus) sampleAccess(extent base.DeviceRange) {
	for n.bytesUntilSample -= int64(extent.Length()); n.bytesUntilSample < 0; n.bytesUntilSample += drawSampleDistance() {
		s := &n.unit.accessSamples
		s.offsets[(s.count.Add(1)-1)%uint64(len(s.offsets))].Store(uint64(extent.End) - uint64(-n.bytesUntilSample))
	}
}

func drawSampleDistance() int64 { return int64(rand.ExpFloat64() * meanSampleDistance) }
