package ring

import (
	"log/slog"
	"testing"

	"github.com/fencefs/fencefs/internal/require"
)

func TestStoreKeepsItsDirectoryLayout(t *testing.T) {
	t.Parallel()
	for layout, newStore := range map[directoryLayout]func(*testing.T) *simulatedStore{shortLayout: newShortLayoutStore, fullLayout: newSimulatedStore} {
		s := newStore(t)
		s.capacity = 5 * regionsPerGroup * regionSize
		s = s.reopen(s.disk.KillProcess())
		blocks := []BlockNumber{0, (regionsPerGroup + 1) * BlocksPerRegion, (4*regionsPerGroup + 9) * BlocksPerRegion}
		for _, block := range blocks {
			s.saveChange(ChangeWrite, block, 1)
		}
		s.destageAll()
		for _, mode := range []recoveryMode{recoverExactly, recoverWithoutCheckpoint, recoverExactly} {
			s.disk = s.disk.KillProcess()
			e, err := openEngine(Options{Size: s.capacity, Logger: slog.New(slog.DiscardHandler)}, s.disk, mode)
			require.NoError(t, err)
			require.Equal(t, e.home.layout, layout)
			for index, block := range blocks {
				data := make([]byte, blockSize)
				require.NoError(t, e.Read(data, block.Offset()))
				require.Equal(t, string(data), string(fillSectors(make([]byte, blockSize), block.Offset(), uint32(index+1))))
			}
			require.NoError(t, e.Close())
		}
	}
}
