package ring

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"testing/synctest"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/require"
)

// An empty file stands in for a full or failing file system: all raise SIGBUS.
func TestInaccessibleMappingIsAnError(t *testing.T) {
	file, err := selectDevice(createMemoryDirectory(t)).openFile("empty", os.O_CREATE, blockSize)
	require.NoError(t, err)
	if err := file.writeAt(zeroBlock[:], 0); !strings.Contains(fmt.Sprint(err), "access mapping") {
		t.Errorf("writeAt returned %v, expected a mapping error", err)
	}
	require.NoError(t, file.close())
}

func TestExhaustedQuotaCountsAsAFullFileSystem(t *testing.T) {
	require.ErrorIs(t, osFile{}.wrapError("fallocate", unix.EDQUOT), ErrNoSpace)
}

func TestBatchesShareAContextIfTheMachineHasNoMore(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var setUpError error = unix.EAGAIN
		pool := &aioPool{setUp: func(*uintptr) error { return setUpError }, idle: make(chan *aioContext, aioContextCount)}
		require.ErrorIs(t, pool.reserveContext(), unix.EAGAIN)
		setUpError = nil
		require.NoError(t, pool.reserveContext())
		setUpError = unix.EAGAIN
		require.NoError(t, pool.reserveContext())
		only, taken := pool.takeContext(), make(chan *aioContext, 1)
		go func() { taken <- pool.takeContext() }()
		synctest.Wait()
		require.Equal(t, len(taken), 0)
		pool.idle <- only
		require.Equal(t, <-taken, only)
	})
}

func TestLastBlockOfTheLargestStoreSurvivesARestart(t *testing.T) {
	t.Parallel()
	options, buffer := Options{Directory: t.TempDir(), Size: MaxSize, IsNew: true}, make([]byte, blockSize)
	expected := fillSectors(make([]byte, blockSize), MaxSize-blockSize, 1)
	for round := range 3 { // It is written, read from the log, and read from home.
		store, err := Open(options)
		require.NoError(t, err)
		if options.IsNew = false; round == 0 {
			require.NoError(t, store.Write(expected, MaxSize-blockSize))
		}
		if err := store.Read(buffer, MaxSize-blockSize); err != nil || string(buffer) != string(expected) {
			t.Errorf("round %d read other data or error %v", round, err)
		}
		if round == 1 {
			drainLog(t, store.(*engine))
		}
		require.NoError(t, store.Close())
	}
}
