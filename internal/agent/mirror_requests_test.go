package agent

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fencefs/fencefs/internal/block"
)

func TestCopyOfAChunkThatTheGuestKeepsWritingStartsAJob(t *testing.T) {
	image := make([]byte, mirrorChunkSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(image) // It cannot fail.
	inspector := requestInspector{func(offset, length int64) []byte { return image[offset:][:length] }}
	for changedSize, expected := range map[int]bool{0: true, 4096: true, mirrorChunkSize / 2: false, mirrorChunkSize: false} {
		data := slices.Clone(image)
		clear(data[:changedSize])
		write := &block.Request{Operation: block.Write, Length: mirrorChunkSize, Buffers: [][]byte{data}}
		if isJobStart := inspector.isJobStart(write, inspector.findDiskStart()); isJobStart != expected {
			t.Errorf("a write that changes %d bytes starts a job: %t, expected %t", changedSize, isJobStart, expected)
		}
	}
}
