package virtio

import (
	"encoding/binary"
	"testing"

	"pgregory.net/rapid"
)

func TestSharedFieldStoreKeepsItsNeighbor(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		memory := make([]byte, 16)
		var expected [2]uint16
		for range 20 {
			index, value := rapid.IntRange(0, 1).Draw(t, "index"), rapid.Uint16().Draw(t, "value")
			newSharedUint16(&memory[2*index]).Store(value)
			expected[index] = value
			actual := [2]uint16{binary.LittleEndian.Uint16(memory), newSharedUint16(&memory[2]).Load()}
			if actual != expected {
				t.Fatalf("the fields are %v, expected %v", actual, expected)
			}
		}
	})
}

func TestNeedsNotificationMatchesEnumeration(t *testing.T) {
	for _, oldIndex := range []uint16{0, 100, 65533} {
		for advance := range uint16(6) {
			for distance := -4; distance < 10; distance++ {
				expected := distance >= 0 && distance < int(advance)
				if NeedsNotification(oldIndex+uint16(distance), oldIndex, oldIndex+advance) != expected {
					t.Errorf("old index %d, advance %d, event distance %d: expected %v", oldIndex, advance, distance, expected)
				}
			}
		}
	}
}

func TestBlockConfigHasTheSpecifiedSize(t *testing.T) {
	if size := binary.Size(BlockConfig{}); size != 60 {
		t.Fatalf("the configuration has %d bytes, expected 60", size)
	}
}
