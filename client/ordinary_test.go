package client_test

import (
	"os"
	"slices"
	"testing"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/iscsi"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/retention"
	"github.com/fencefs/fencefs/internal/scsi"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/unit/control"
)

func (f testFile) startWrite(offset int64, data []byte) (wait func() error) {
	return f.start(client.Request{Operation: client.OperationWrite, Offset: offset, Data: data})
}

func TestCompletedWriteToAnOrdinaryFileNeedsNoReplay(t *testing.T) {
	cluster := startOneUnit(t)
	host := startHost(t, cluster, holdingConfig)
	file := host.openFile(host.createFile(client.CreateOptions{Shared: true}))
	setUnitFaults(t, cluster, control.Faults{IsCacheVolatile: true})
	file.write(0, slices.Concat(firstData, firstData, firstData[:700]))
	require.NoError(t, file.WriteZeroes(newContext(t), blockSize, blockSize))
	host.crash()
	require.NoError(t, control.FaultClient{MetricsURL: cluster.Units[0].MetricsURL}.CutPower(newContext(t), 1))
	cluster.Units[0].Kill()
	cluster.StartNode(cluster.Units[0])
	host.fence()
	startHost(t, cluster, client.Config{}).openFile(file.Name()).requireData(0, slices.Concat(firstData, make([]byte, blockSize), firstData[:700]))
}

// The other host's partial write gets a layout of the block, and leaves the first sector unchanged.
func TestWriteAccessOfAnotherHostDropsNoCompletedWrite(t *testing.T) {
	cluster := startOneUnit(t)
	host := startHost(t, cluster, holdingConfig)
	file := host.openFile(host.createFile(sharedOptions))
	file.write(0, firstData[:512])
	host.isolate()
	host.fence()
	other := startHost(t, cluster, client.Config{}).openFile(file.Name())
	other.write(512, secondData[:512])
	host.reconnect()
	file.sync()
	file.requireData(0, slices.Concat(firstData[:512], secondData[:512]))
}

func TestInterruptedWriteIsRepeatedOnlyWhereNobodyHasWritten(t *testing.T) {
	const blockCount = 8
	cluster := startOneUnit(t)
	host, other := startHost(t, cluster, client.Config{}), startHost(t, cluster, client.Config{})
	for _, overwrittenBlocks := range [][]int{{}, {0}, {7}, {1, 3, 4}, {0, 2, 5, 6, 7}} {
		file := host.openFile(host.createFile(sharedOptions))
		successor, expected := other.openFile(file.Name()), slices.Repeat(firstData, blockCount)
		file.write(0, slices.Repeat(thirdData, blockCount))
		host.isolate()
		waits := []func() error{file.startWrite(0, slices.Repeat(firstData, 4))}
		for block := 4; block < blockCount; block++ {
			waits = append(waits, file.startWrite(int64(block*blockSize), firstData))
		}
		waitForSync := file.start(client.Request{Operation: client.OperationSync})
		host.fence()
		expectedErrors := make([]error, len(waits))
		for _, block := range overwrittenBlocks {
			successor.write(int64(block*blockSize), secondData)
			copy(expected[block*blockSize:], secondData)
			expectedErrors[max(0, block-3)] = client.ErrOutcomeUnknown
		}
		host.reconnect()
		for index, wait := range waits {
			require.ErrorIs(t, wait(), expectedErrors[index])
		}
		require.NoError(t, waitForSync())
		successor.requireData(0, expected)
		file.write(0, thirdData)
		successor.requireData(0, thirdData)
	}
}

func TestInterruptedWriteThatExceedsTheLogFailsAsAWhole(t *testing.T) {
	cluster := startOneUnit(t)
	host := startHost(t, cluster, client.Config{MaxRetainedBytes: 4 * mebibyte})
	file := host.openFile(host.createFile(sharedOptions))
	file.write(0, make([]byte, 16*mebibyte))
	host.isolate()
	wait := file.startWrite(0, newRandomBytes(1, 16*mebibyte))
	host.fence()
	successor := startHost(t, cluster, client.Config{}).openFile(file.Name())
	successor.write(0, secondData)
	host.reconnect()
	require.ErrorIs(t, wait(), client.ErrOutcomeUnknown)
	file.sync()
	file.requireData(0, secondData)
}

func TestRejectedWriteToAnOrdinaryFileNeverLandsLater(t *testing.T) {
	cluster := startOneUnit(t)
	for _, isFenced := range []bool{false, true} {
		host := startHost(t, cluster, client.Config{})
		file := host.openFile(host.createFile(client.CreateOptions{Shared: true}))
		saved := slices.Concat(firstData, firstData[:1000])
		file.write(0, slices.Concat(firstData, firstData, firstData))
		require.NoError(t, file.Truncate(newContext(t), int64(len(saved))))
		require.NoError(t, file.Allocate(newContext(t), 0, 3*blockSize))
		file.write(0, saved)
		host.isolate()
		waits := []func() error{file.startWrite(0, secondData), file.startWrite(2*blockSize, thirdData)}
		if setUnitFaults(t, cluster, control.Faults{IsDiskFull: true}); isFenced {
			host.fence()
		}
		host.reconnect()
		for _, wait := range waits {
			require.ErrorIs(t, wait(), client.ErrNoSpace)
		}
		file.sync()
		if file.Size() != int64(len(saved)) {
			t.Errorf("the size is %d after a failed append, expected %d", file.Size(), len(saved))
		}
		setUnitFaults(t, cluster, control.Faults{})
		file.write(3*blockSize, secondData)
		require.NoError(t, file.Close(newContext(t)))
		host.openFile(file.Name()).requireData(0, slices.Concat(saved, make([]byte, 3*blockSize-len(saved)), secondData))
	}
}

func TestWriteToACorruptBlockOfAnOrdinaryFileFailsAlone(t *testing.T) {
	host, tap := startTappedHost(t, startOneUnit(t), client.Config{})
	file := host.openFile(host.createFile(sharedOptions))
	file.write(0, slices.Repeat(firstData, 3))
	file.write(0, firstData)
	writes := tap.listCommands(scsi.OpWrite16)
	address, _ := writes[len(writes)-1].CDB().AddressAndLength()
	block := base.NewRange(base.DeviceOffset(address*base.SectorSize), blockSize)
	require.NoError(t, control.FaultClient{MetricsURL: host.cluster.Units[0].MetricsURL}.Corrupt(newContext(t), block))

	host.isolate()
	earlier, rejected, later := file.startWrite(blockSize, secondData), file.startWrite(512, secondData[:512]), file.startWrite(2*blockSize, thirdData)
	host.reconnect()
	if rejected() == nil {
		t.Error("a write to a part of the corrupt block succeeded")
	}
	require.NoError(t, earlier())
	require.NoError(t, later())
	file.sync()
	file.write(0, thirdData)
	file.requireData(0, slices.Concat(thirdData, secondData, thirdData))
}

// crashWithPersistentLog leaves the log that release 0.3.0 had after completed writes of firstData to blocks 0 and 1 of an ordinary file.
func crashWithPersistentLog(host *testHost) (name string) {
	name = host.createFile(sharedOptions)
	files := []testFile{host.openFileAs(name, "first"), host.openFileAs(name, "second")}
	files[0].write(0, slices.Repeat(thirdData, 2))
	host.crash()
	require.NoError(host.t, client.LeavePersistentLog([]*client.File{files[0].File, files[1].File}, []retention.Record{
		{Range: base.NewRange[base.FileOffset](0, blockSize), Data: firstData, Writer: 1},
		{Range: base.NewRange[base.FileOffset](blockSize, blockSize), Data: firstData, Writer: 2},
	}))
	return name
}

func TestPersistentLogReportsTheLossToItsWriter(t *testing.T) {
	cluster := startOneUnit(t)
	host := startRetainingHost(t, cluster)
	name := crashWithPersistentLog(host)
	host.fence()
	other := startHost(t, cluster, client.Config{}).openFile(name)
	other.write(0, secondData)

	for round := range 3 { // A further restart must still report the loss, also without its marker.
		if round == 2 {
			require.NoError(t, os.Remove(host.findRetentionFile("*.lost")))
		}
		host.connect()
		_, err := host.Open(newContext(t), name, client.OpenOptions{Owner: "first", ResumeWrites: true})
		require.ErrorIs(t, err, client.ErrDataLost)
		host.openWithOptions(name, client.OpenOptions{Owner: "second", ResumeWrites: true}).sync()
		other.requireData(0, slices.Concat(secondData, firstData))
		host.crash()
	}
}

func TestPersistentLogOutlastsAFullDisk(t *testing.T) {
	cluster := startOneUnit(t)
	host := startRetainingHost(t, cluster)
	name := crashWithPersistentLog(host)
	setUnitFaults(t, cluster, control.Faults{IsDiskFull: true})
	host.connect()
	testcluster.WaitUntil(t, "the replay is repeated", func() bool { return host.Statistics().ReplayCount > 1 })
	setUnitFaults(t, cluster, control.Faults{})
	host.openWithOptions(name, client.OpenOptions{Owner: "first", ResumeWrites: true}).sync()
	startHost(t, cluster, client.Config{}).openFile(name).requireData(0, slices.Repeat(firstData, 2))
}

func TestLandedPartOfARejectedAppendStaysInvisible(t *testing.T) {
	const appendSize = retention.MaxRecordSize + blockSize
	cluster := startOneUnit(t)
	host, tap := startTappedHost(t, cluster, client.Config{})
	file := host.openFile(host.createFile(client.CreateOptions{Shared: true}))
	require.NoError(t, file.Allocate(newContext(t), 0, 2*appendSize))
	file.write(0, firstData)
	waitForPoolZeroing(t, cluster)

	writeCount := getCounters(t, cluster.Units[0]).WriteCount
	tap.mutex.Lock()
	tap.intercept = func(header *iscsi.Header) { // The disk fills before the last block of the append.
		if _, sectorCount := header.CDB().AddressAndLength(); header.CDB().Opcode() == scsi.OpWrite16 && sectorCount == blockSize/base.SectorSize {
			tap.intercept = nil
			testcluster.WaitUntil(t, "a part has landed", func() bool { return getCounters(t, cluster.Units[0]).WriteCount > writeCount })
			setUnitFaults(t, cluster, control.Faults{IsDiskFull: true})
		}
	}
	tap.mutex.Unlock()
	require.ErrorIs(t, file.tryWrite(blockSize, newRandomBytes(1, appendSize)), client.ErrNoSpace)

	setUnitFaults(t, cluster, control.Faults{})
	file.write(blockSize+appendSize, secondData)
	file.requireData(0, slices.Concat(firstData, make([]byte, appendSize), secondData))
}
