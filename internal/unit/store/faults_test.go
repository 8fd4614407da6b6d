package store

import (
	"bytes"
	"errors"
	"syscall"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

func TestCutPowerLosesOnlyUnflushedChanges(t *testing.T) {
	runOnEachEngine(t, 4<<20, func(t *testing.T, options Options) {
		m, lostCount := newModel(t, 1, base.DeviceRange{End: 4 << 20}), 0
		m.tearLimit = 2 << 20
		for seed := range uint64(4) {
			withStore(t, options, func(store Store) {
				lostCount += m.verifyAfterCrash(store)
				injector := NewFaultInjector(store)
				injector.SetFaults(Faults{TrackUnflushed: true})
				m.applyChanges(injector, 10)
				m.syncChanges(injector)
				injector.SetFaults(Faults{TrackUnflushed: true, HoldFlushes: true})
				m.applyChanges(injector, 10)
				result := make(chan error, 1)
				injector.Flush(FlushWaiterFunc(func(_ base.FlushCounter, err error) { result <- err }))
				require.NoError(t, injector.CutPower(seed, m.tearLimit))
				if err := <-result; !errors.Is(err, ErrFailed) || !errors.Is(injector.Write(zeroBlock[:], 0), ErrFailed) {
					t.Errorf("the held flush returned %v; expected it and a later Write to give ErrFailed", err)
				}
			})
		}
		if lostCount == 0 {
			t.Error("no unflushed sector was lost")
		}
	})
}

func TestInjectedErrors(t *testing.T) {
	withStore(t, Options{Directory: createMemoryDirectory(t), Size: blockSize}, func(store Store) {
		injector, buffer := NewFaultInjector(store), make([]byte, blockSize)
		for faults, expected := range map[Faults][3]error{
			{}:                  {},
			{FailReads: true}:   {syscall.EIO, nil, nil},
			{FailWrites: true}:  {nil, syscall.EIO, nil},
			{NoSpace: true}:     {nil, ErrNoSpace, nil},
			{FailFlushes: true}: {nil, nil, syscall.EIO},
		} {
			injector.SetFaults(faults)
			_, flushError := Sync(injector)
			for index, err := range []error{injector.Read(buffer, 0), injector.Write(buffer, 0), flushError} {
				if !errors.Is(err, expected[index]) {
					t.Errorf("with %+v, operation %d returned %v, expected %v", faults, index, err, expected[index])
				}
			}
		}
	})
}

func TestHoldWithADataPrefixLetsOtherChangesPass(t *testing.T) {
	withStore(t, Options{Directory: createMemoryDirectory(t), Size: blockSize}, func(store Store) {
		injector, result := NewFaultInjector(store), make(chan error)
		injector.SetFaults(Faults{HoldWrites: true, HeldDataPrefix: "AA"})
		require.NoError(t, errors.Join(injector.Write(bytes.Repeat([]byte("AB"), blockSize/2), 0), injector.Deallocate(base.DeviceRange{End: blockSize})))
		go func() { result <- injector.Write(bytes.Repeat([]byte("A"), blockSize), 0) }()
		testcluster.WaitUntil(t, "one write is held", func() bool { return injector.CountHeldWrites() == 1 })
		injector.SetFaults(Faults{})
		require.NoError(t, <-result)
	})
}
