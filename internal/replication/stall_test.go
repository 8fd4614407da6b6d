package replication

import (
	"testing"
)

// The writer reports completions through the event queue, so a Core that waited for the writer could deadlock.
func TestFullWriteQueueDoesNotBlockTheCore(t *testing.T) {
	t.Parallel()
	n := &Node{writes: make(chan []*Write, 1)}
	for range 3 {
		n.heldWrites = append(n.heldWrites, &Write{})
		n.releaseWrites()
	}
	firstBatch := <-n.writes
	n.releaseWrites()
	if secondBatch := <-n.writes; len(firstBatch) != 1 || len(secondBatch) != 2 {
		t.Errorf("the writer received %d and %d writes, expected 1 and 2", len(firstBatch), len(secondBatch))
	}
}
