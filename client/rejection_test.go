package client_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/scsi"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/unit/control"
)

func startOneUnit(t *testing.T) *testcluster.Cluster {
	t.Parallel()
	return testcluster.Start(t, testcluster.Options{ServerCount: 1, UnitCount: 1, ConfigureServer: preventFences})
}

// rejectPartialWrite saves the first block of file, corrupts it, and leaves a rejected write of its second sector.
func rejectPartialWrite(t *testing.T, host *testHost, tap *commandTap, file testFile) {
	file.save(0, firstData)
	writes := tap.listCommands(scsi.OpWrite16)
	address, _ := writes[len(writes)-1].CDB().AddressAndLength()
	block := base.NewRange(base.DeviceOffset(address*base.SectorSize), blockSize)
	require.NoError(t, control.FaultClient{MetricsURL: host.cluster.Units[0].MetricsURL}.Corrupt(newContext(t), block))
	file.write(blockSize, secondData)
	file.write(512, secondData[:512])
	file.write(2*blockSize, thirdData)
	require.ErrorIs(t, file.Sync(newContext(t)), client.ErrWriteRejected)
}

func TestWriteToACorruptBlockFailsSyncsUntilItIsReplaced(t *testing.T) {
	cluster := startOneUnit(t)
	host, tap := startTappedHost(t, cluster, client.Config{Instance: "agent", RetentionDirectory: t.TempDir()})
	file, neighbor := host.openFile(host.createFile(imageOptions)), host.openFile(host.createFile(imageOptions))
	neighbor.save(0, firstData)
	loginCount := tap.getLoginCount()
	rejectPartialWrite(t, host, tap, file)

	neighbor.save(0, secondData)
	file.write(3*blockSize, firstData)
	file.write(blockSize+512, thirdData[:512])
	expected := slices.Concat(secondData[:512], thirdData[:512], secondData[1024:], thirdData, firstData)
	file.requireData(blockSize, expected)
	if file.tryWrite(1024, thirdData[:512]) == nil {
		t.Error("a further write to a part of the corrupt block succeeded")
	}
	if count := tap.getLoginCount() - loginCount; count != 0 {
		t.Errorf("the rejection cost the host's other files %d new sessions", count)
	}
	host.fence()
	require.ErrorIs(t, file.Sync(newContext(t)), client.ErrWriteRejected)

	file.save(0, thirdData)
	mediatedBytes := host.Statistics().MediatedWriteBytes
	file.save(4*blockSize, firstData)
	if host.Statistics().MediatedWriteBytes != mediatedBytes {
		t.Error("writes still go through the server")
	}
	startHost(t, cluster, client.Config{}).openFile(file.Name()).requireData(0, slices.Concat(thirdData, expected, firstData))
}

func TestClosingAClientWithRejectedWritesReportsTheirLoss(t *testing.T) {
	host, tap := startTappedHost(t, startOneUnit(t), client.Config{})
	file := host.openFile(host.createFile(imageOptions))
	rejectPartialWrite(t, host, tap, file)
	require.ErrorIs(t, file.Close(newContext(t)), client.ErrWriteRejected)
	require.ErrorIs(t, host.Close(newContext(t)), client.ErrDataLost)
}

func TestRejectedWriteToACorruptBlockIsReadable(t *testing.T) {
	host, tap := startTappedHost(t, startOneUnit(t), client.Config{})
	file := host.openFile(host.createFile(imageOptions))
	rejectPartialWrite(t, host, tap, file)
	file.requireData(512, secondData[:512])
}

func TestRejectedWritesNeverLandAfterATakeover(t *testing.T) {
	cluster := startOneUnit(t)
	host, tap := startTappedHost(t, cluster, client.Config{})
	source := host.openFile(host.createFile(imageOptions))
	rejectPartialWrite(t, host, tap, source)
	destination := startHost(t, cluster, client.Config{}).openWithOptions(source.Name(), client.OpenOptions{Incoming: true})
	require.ErrorIs(t, source.Sync(newContext(t)), client.ErrWriteRejected) // A migration ends here.

	expected := slices.Repeat(firstData, 3)
	destination.save(0, expected)
	require.ErrorIs(t, source.Sync(newContext(t)), client.ErrOwnershipLost)
	destination.requireData(0, expected)
}

func TestRejectedWritesSurviveARestart(t *testing.T) {
	cluster := startOneUnit(t)
	host, tap := startTappedHost(t, cluster, client.Config{Instance: "agent", RetentionDirectory: t.TempDir()})
	file := host.openFileAs(host.createFile(imageOptions), "vm")
	rejectPartialWrite(t, host, tap, file)
	file.write(blockSize, firstData) // It rewrites the log.
	closeHost := func() { require.ErrorIs(t, host.Close(newContext(t)), client.ErrWriteRejected) }
	for _, stopHost := range []func(){host.crash, closeHost} {
		stopHost()
		host.connect()
		file = host.openFileAs(file.Name(), "vm")
		require.ErrorIs(t, file.Sync(newContext(t)), client.ErrWriteRejected)
		file.requireData(blockSize, slices.Concat(firstData, thirdData))
	}
	file.save(0, secondData)
	startHost(t, cluster, client.Config{}).openFile(file.Name()).requireData(0, slices.Concat(secondData, firstData, thirdData))
}

func TestFullDiskKeepsCompletedWrites(t *testing.T) {
	cluster := startOneUnit(t)
	for _, isMediated := range []bool{false, true} {
		host := startHost(t, cluster, client.Config{DisableDirectIO: isMediated, HoldTimeout: time.Hour})
		file := host.openFile(host.createFile(imageOptions))
		file.save(0, slices.Concat(firstData, firstData, firstData))
		file.save(8*mebibyte, firstData)
		setUnitFaults(t, cluster, control.Faults{IsDiskFull: true})
		file.write(0, slices.Concat(secondData, thirdData))
		for range 2 { // A guest that pauses at ENOSPC repeats its flush.
			err := file.Sync(newContext(t))
			require.ErrorIs(t, err, client.ErrNoSpace)
			require.ErrorIs(t, err, client.ErrWriteRejected)
		}
		require.ErrorIs(t, file.tryWrite(0, thirdData), client.ErrNoSpace)
		require.NoError(t, file.Discard(newContext(t), 8*mebibyte, mebibyte))
		require.NoError(t, file.Discard(newContext(t), 0, blockSize))
		expected := slices.Concat(make([]byte, blockSize), thirdData, firstData)
		file.requireData(0, expected)
		file.requireData(8*mebibyte, make([]byte, blockSize))

		setUnitFaults(t, cluster, control.Faults{})
		file.sync()
		startHost(t, cluster, client.Config{}).openFile(file.Name()).requireData(0, expected)
	}
}

func TestRecallKeepsTheRejectedWritesOfAnImage(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ServerCount: 1, ConfigureServer: preventFences})
	host := startHost(t, cluster, client.Config{})
	file := host.openFile(host.createFile(imageOptions))
	file.save(0, firstData)
	full, spare := cluster.Units[0], cluster.Units[1]
	if testcluster.CallAdmin(cluster, admin.GetImage, admin.NameRequest{Name: file.Name()}).HomeUnit != full.Name {
		full, spare = spare, full
	}
	require.NoError(t, control.FaultClient{MetricsURL: full.MetricsURL}.SetFaults(newContext(t), control.Faults{IsDiskFull: true}))
	file.write(0, secondData)
	require.ErrorIs(t, file.Sync(newContext(t)), client.ErrNoSpace)
	_, _ = cluster.TryCLI("image", "relocate", file.Name(), "--to", spare.Name) // It recalls, and then needs a block of the full disk.
	if host.Statistics().RecallCount == 0 {
		t.Error("the relocation recalled nothing")
	}
	setUnitFaults(t, cluster, control.Faults{})
	cluster.RunCLI("image", "relocate", file.Name(), "--to", spare.Name)
	file.sync()
	startHost(t, cluster, client.Config{}).openFile(file.Name()).requireData(0, secondData)
}

// TestModelWithAFullDisk compares every read with the writes that completed, while the disk fills and empties.
func TestModelWithAFullDisk(t *testing.T) {
	cluster := startOneUnit(t)
	host := startHost(t, cluster, client.Config{MaxRetainedBytes: mebibyte})
	model, file := newFileModel(host, 6, false)
	rejectedCount := 0
	for range 12 {
		model.runRound(file, nil)
		setUnitFaults(t, cluster, control.Faults{IsDiskFull: true})
		for range 12 {
			start, end := model.drawRange()
			start, end = start/blockSize*blockSize, min((end/blockSize+1)*blockSize, start/blockSize*blockSize+64<<10, modelFileSize)
			data := model.payload[model.random.IntN(mebibyte):][:end-start]
			var err error
			if model.random.IntN(3) == 0 {
				data, err = make([]byte, end-start), file.Discard(newContext(t), int64(start), int64(end-start))
			} else {
				err = file.tryWrite(int64(start), data)
			}
			if err == nil {
				copy(model.contents[start:], data)
			} else if !errors.Is(err, client.ErrNoSpace) {
				t.Fatalf("mutation of bytes %d to %d: %v, expected ErrNoSpace", start, end, err)
			} else {
				model.adoptFailedWrite(file, start, data)
			}
			model.startRequest(file, client.OperationRead)()
		}
		if errors.Is(file.Sync(newContext(t)), client.ErrWriteRejected) {
			rejectedCount++
		}
		setUnitFaults(t, cluster, control.Faults{})
		file.sync()
	}
	if rejectedCount == 0 {
		t.Error("no sync was rejected")
	}
	model.verify(cluster, file)
}

// adoptFailedWrite updates the blocks in which a failed write of data at offset has taken effect.
func (m *fileModel) adoptFailedWrite(file testFile, offset int, data []byte) {
	actual := make([]byte, blockSize)
	for block := range slices.Chunk(data, blockSize) {
		_, err := file.ReadAt(actual, int64(offset))
		require.NoError(m.t, err)
		if slices.Equal(actual, block) {
			copy(m.contents[offset:], block)
		}
		offset += blockSize
	}
}

func requireAllocatedBytes(t *testing.T, cluster *testcluster.Cluster, name string, expected uint64) {
	t.Helper()
	testcluster.WaitUntil(t, fmt.Sprint(expected, " bytes are allocated"), func() bool {
		return testcluster.CallAdmin(cluster, admin.GetImage, admin.NameRequest{Name: name}).AllocatedBytes == expected
	})
}

type writeHookConn struct {
	net.Conn
	beforeWrite func(byteCount int)
}

func (c writeHookConn) Write(data []byte) (int, error) {
	c.beforeWrite(len(data))
	return c.Conn.Write(data)
}

func TestSavedPrefixOfAWriteReplacesRejectedRecords(t *testing.T) {
	host, tap := startTappedHost(t, startOneUnit(t), client.Config{})
	require.NoError(t, host.Close(newContext(t)))
	var sentBytes atomic.Int64
	var isFenced atomic.Bool
	host.config.DialServer = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := host.dial(ctx, network, address)
		return writeHookConn{conn, func(byteCount int) {
			if sentBytes.Add(int64(byteCount)) > 2*mebibyte && !isFenced.Swap(true) {
				host.fence()
			}
		}}, err
	}
	host.connect()
	file, data := host.openFile(host.createFile(imageOptions)), newRandomBytes(1, 4*mebibyte)
	rejectPartialWrite(t, host, tap, file)
	file.save(0, data)
	if !isFenced.Load() {
		t.Fatal("the write did not go through the server")
	}
	file.requireData(0, data)
}
