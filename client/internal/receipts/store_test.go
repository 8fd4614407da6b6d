package receipts

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/bootid"
	"github.com/fencefs/fencefs/internal/nfs/companion"
	"github.com/fencefs/fencefs/internal/require"
)

func TestNextProcessInheritsTheReceipts(t *testing.T) {
	bootID, latest := bootid.ID{1}, []companion.FlushWitness{{Unit: 3, FlushCounter: 9, FlushSignature: 90}}
	for name, test := range map[string]struct {
		change            func(*Store)
		nextBootID        bootid.ID
		expectedKey       base.Key
		expectedWitnesses []companion.FlushWitness
	}{
		"restart": {func(*Store) {}, bootID, 7, latest},
		"reboot":  {func(*Store) {}, bootid.ID{2}, 0, nil},
		"restore": {(*Store).EndHistory, bootID, 7, latest},
		"login after a restore": {func(s *Store) {
			s.EndHistory()
			s.GetUnit(3).RaiseReceipt(base.FlushReceipt{Counter: 2, Signature: 20})
		}, bootID, 7, []companion.FlushWitness{{Unit: 3, FlushCounter: 2, FlushSignature: 20}}},
		"unknown history": {(*Store).Clear, bootID, 0, nil},
		"too many units": {func(s *Store) {
			for id := range base.UnitID(companion.MAX_UNIT_COUNT) {
				s.GetUnit(id + 4)
			}
		}, bootID, 0, nil},
	} {
		t.Run(name, func(t *testing.T) {
			var first, next Store
			path := filepath.Join(t.TempDir(), "receipts")
			require.NoError(t, first.MapFile(path, bootID))
			first.SetKey(7)
			unit := first.GetUnit(3)
			for _, counter := range []base.FlushCounter{5, 9, 8} {
				unit.RaiseReceipt(base.FlushReceipt{Counter: counter, Signature: 10 * uint64(counter)})
			}
			test.change(&first)
			require.NoError(t, first.Close())
			unit.RaiseReceipt(base.FlushReceipt{Counter: 11}) // A session can outlast the store.

			require.NoError(t, next.MapFile(path, test.nextBootID))
			if key, witnesses := next.GetKey(), next.ListWitnesses(); key != test.expectedKey || !slices.Equal(witnesses, test.expectedWitnesses) {
				t.Errorf("key %v and witnesses %v, expected %v and %v", key, witnesses, test.expectedKey, test.expectedWitnesses)
			}
			require.NoError(t, next.Close())
		})
	}
}
