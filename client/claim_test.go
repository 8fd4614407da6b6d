package client_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/unit/control"
)

func TestMutationWithoutEffectDropsNoWriteOfAnotherHost(t *testing.T) {
	for name, test := range map[string]struct {
		request  client.Request
		expected error
	}{
		"write":            {client.Request{Operation: client.OperationWrite, Data: thirdData}, client.ErrNoSpace},
		"zeroing":          {client.Request{Operation: client.OperationWriteZeroes, Length: 100}, client.ErrNoSpace},
		"zeroing of zeros": {client.Request{Operation: client.OperationWriteZeroes, Offset: 2000, Length: 100}, client.ErrNoSpace},
		"discard":          {client.Request{Operation: client.OperationDiscard, Length: 100}, client.ErrNoSpace},
		"allocation":       {client.Request{Operation: client.OperationAllocate, Length: mebibyte}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startOneUnit(t)
			host := startHost(t, cluster, client.Config{})
			file := host.openFile(host.createFile(sharedOptions))
			other := startHost(t, cluster, client.Config{DisableDirectIO: true}).openFile(file.Name())
			file.save(0, firstData[:1000])
			setUnitFaults(t, cluster, control.Faults{IsDiskFull: true})
			file.write(0, secondData)
			require.ErrorIs(t, file.Sync(newContext(t)), client.ErrWriteRejected)
			require.ErrorIs(t, other.start(test.request)(), test.expected)
			file.requireData(0, secondData)
			setUnitFaults(t, cluster, control.Faults{})
			file.sync()
			other.requireData(0, secondData)
		})
	}
}

func TestDroppingAFailedWriteFailsNoFile(t *testing.T) {
	for name, test := range map[string]struct{ isRestarted, hasCompletedWrite bool }{
		"alone":                    {},
		"restart":                  {isRestarted: true},
		"behind a completed write": {hasCompletedWrite: true},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startOneUnit(t)
			config := newAgentConfig(t, new(atomic.Bool))
			config.HoldTimeout = time.Hour
			host := startHost(t, cluster, config)
			file := host.openFileAs(host.createFile(sharedOptions), "vm")
			other := startHost(t, cluster, client.Config{}).openFile(file.Name())
			setUnitFaults(t, cluster, control.Faults{IsDiskFull: true})
			var expected error
			if test.hasCompletedWrite {
				file.write(2*blockSize, secondData)
				expected = client.ErrDataLost
			}
			require.ErrorIs(t, file.tryWrite(0, firstData[:1000]), client.ErrNoSpace)
			if test.isRestarted {
				host.crash()
				host.connect()
				file = host.openWithOptions(file.Name(), resumeOptions)
			}
			require.NoError(t, other.Discard(newContext(t), 0, 3*blockSize))
			setUnitFaults(t, cluster, control.Faults{})
			require.ErrorIs(t, file.Sync(newContext(t)), expected)
			other.requireData(0, make([]byte, 3*blockSize))
		})
	}
}

func TestRejectedAppendStaysReadableAfterAFence(t *testing.T) {
	cluster := startOneUnit(t)
	host := startHost(t, cluster, client.Config{HoldTimeout: time.Hour})
	appender := host.openFile(host.createFile(client.CreateOptions{Shared: true}))
	overwriter, other := host.openFile(appender.Name()), startHost(t, cluster, client.Config{}).openFile(appender.Name())
	overwriter.save(0, firstData)
	appender.save(blockSize, firstData[:1000])
	overwriter.write(0, secondData)
	appender.write(2*blockSize, thirdData)
	setUnitFaults(t, cluster, control.Faults{IsDiskFull: true})
	host.fence()
	require.ErrorIs(t, appender.Sync(newContext(t)), client.ErrRegrantRejected)
	overwriter.requireData(0, secondData)
	require.NoError(t, other.Discard(newContext(t), 0, blockSize))
	appender.requireData(0, slices.Concat(make([]byte, blockSize), firstData[:1000], make([]byte, blockSize-1000), thirdData))
	require.ErrorIs(t, overwriter.tryRead(), client.ErrDataLost)
	setUnitFaults(t, cluster, control.Faults{})
	appender.sync()
	other.requireData(2*blockSize, thirdData)
}

func TestReplayDropsOnlyOverwrittenBlocks(t *testing.T) {
	const blockCount = 8
	cluster := startOneUnit(t)
	host, other := startHost(t, cluster, client.Config{HoldTimeout: time.Hour}), startHost(t, cluster, client.Config{})
	for _, overwrittenBlocks := range [][]int{{0}, {7}, {1, 3, 4}, {0, 2, 5, 6, 7}} {
		file := host.openFile(host.createFile(sharedOptions))
		successor, expected := other.openFile(file.Name()), slices.Repeat(firstData, blockCount)
		file.write(0, expected[:4*blockSize])
		file.write(5*blockSize, expected[5*blockSize:])
		clear(expected[4*blockSize : 5*blockSize])
		host.isolate()
		host.fence()
		for _, block := range overwrittenBlocks {
			successor.save(int64(block*blockSize), secondData)
			copy(expected[block*blockSize:], secondData)
		}
		host.reconnect()
		require.ErrorIs(t, file.Sync(newContext(t)), client.ErrDataLost)
		successor.requireData(0, expected)
	}
}

func TestRewriteHidesNoLossFromAnotherFile(t *testing.T) {
	cluster := startOneUnit(t)
	host := startHost(t, cluster, client.Config{HoldTimeout: time.Hour})
	first := host.openFile(host.createFile(sharedOptions))
	second := host.openFile(first.Name())
	first.save(0, firstData)
	second.save(0, firstData)
	setUnitFaults(t, cluster, control.Faults{IsDiskFull: true})
	first.write(0, secondData)
	second.write(0, slices.Repeat(thirdData, 2))
	require.ErrorIs(t, second.Sync(newContext(t)), client.ErrWriteRejected)
	require.NoError(t, second.Discard(newContext(t), blockSize, blockSize))
	cluster.RunCLI("image", "delete", first.Name(), "--force")
	if first.Sync(newContext(t)) == nil {
		t.Error("a sync succeeded, although neither its write nor a later one was saved")
	}
}
