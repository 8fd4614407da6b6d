package store

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/unit/lineage"
	"github.com/fencefs/fencefs/internal/unit/store/ring"
)

// A change outside the stream, such as a write under another protocol, must not pass for one of the primary's records.
func TestOwnChangeOfAFollowerForksDurably(t *testing.T) {
	primary := Position{lineage.Lineage{}.Fork(1, 0), 100}
	options := Options{Size: 64 << 20, Engine: EngineRing, SimulatedDisk: ring.NewSimulatedDisk()}
	for name, change := range map[string]func(Store) error{
		"write":        func(s Store) error { return s.Write(make([]byte, base.BlockSize), 0) },
		"invalidation": func(s Store) error { return s.InvalidateBlock(0, UnknownChecksum) },
	} {
		var followedHead ring.Sequence
		withStore(t, options, func(s Store) {
			log := s.GetRecordLog()
			position, err := log.Follow(primary)
			followedHead = position.Head + 10
			require.NoError(t, errors.Join(err, log.AppendRecord(ring.Record{Head: ring.Head{Sequence: followedHead}}), log.SaveProgress(0, true), change(s)))
			if err := log.AppendRecord(ring.Record{}); !errors.Is(err, errNotFollowing) {
				t.Errorf("after its own %s, the store answered a record with %v", name, err)
			}
			syncStore(t, s)
			options.SimulatedDisk = options.SimulatedDisk.CutPower(rand.New(rand.NewPCG(1, 1)))
		})
		withStore(t, options, func(s Store) {
			position, err := s.GetRecordLog().Follow(primary)
			require.NoError(t, err)
			if expected := []lineage.StaleRange{{Since: followedHead}}; position.Head <= followedHead || !slices.Equal(position.StaleRanges, expected) {
				t.Errorf("after its own %s, the store has position %+v, expected the stale ranges %v", name, position, expected)
			}
		})
	}
}
