package unit_test

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/scsi"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/unit/control"
	"github.com/fencefs/fencefs/internal/unit/unittest"
)

var pairSeedCount = flag.Uint64("pair-seeds", 8, "number of seeds of TestPairMatchesItsModel")

const modelBlockCount = 384

type modelBlock struct {
	// values has the last saved value, and then those of later writes. 0 is a hole.
	values []byte
	// isShared says that both replicas have saved the last value, and no later one.
	isShared bool
	// mayBeLost says that no intact copy of the last value has to exist.
	mayBeLost bool
}

type storeTable struct {
	fileName  string
	entrySize int
}

// pairModel applies random requests and faults to a pair, and knows what each read may return.
type pairModel struct {
	t      *testing.T
	random *rand.Rand
	unit   *unittest.Unit
	host   session
	blocks [modelBlockCount]modelBlock
	// damagedTables has the one table of each replica that is ever damaged.
	damagedTables [2]storeTable
	oldTables     [2][]byte
	// damagesBothTables makes the model damage both copies of the ring's table, and no data.
	damagesBothTables bool
	// switchesProtocol makes the leader permit records at random to each process that starts.
	switchesProtocol bool
	// permitsRecords has that choice by replica.
	permitsRecords [2]bool
	lastValue      byte
}

func TestPairMatchesItsModel(t *testing.T) {
	for seed := range *pairSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := &pairModel{t: t, random: rand.New(rand.NewPCG(seed, 0)), unit: unittest.StartUnit(t, 2)}
			skipWithInPlaceEngine(t, getPrimary(m.unit))
			m.switchesProtocol, m.permitsRecords = isRingSelected() && seed%4 >= 2, [2]bool{true, true}
			m.unit.PermitsRecords = func(index int) bool { return m.permitsRecords[index] }
			reserveUnit(t, m.unit)
			m.host = registerKey(t, m.unit, 1)
			for index := range m.blocks {
				m.blocks[index].values = []byte{0}
			}
			for index := range m.damagedTables {
				m.damagedTables[index] = []storeTable{{"index", 8}, {"tags", 2}, {"copies.v1", 8}}[m.random.IntN(3)]
			}
			m.changeRange(0, modelBlockCount-32, false)
			m.flushChanges()
			damageData := m.damageData
			if m.damagesBothTables = isRingSelected() && seed%2 == 1; m.damagesBothTables {
				damageData = m.damageTable
			}
			steps := []func(){
				m.changeBlocks, m.changeBlocks, m.changeBlocks, m.flushChanges, m.verifyBlocks, m.fenceHost, m.damageTable, m.damageTable, m.damageTable,
				damageData, m.breakStream, m.fillSecondary, m.stopPrimary, m.stopSecondary, m.startSecondary,
			}
			if isRingSelected() {
				m.host.destageFirstBlock(t, getPrimary(m.unit), m.lastValue)
				steps = append(steps, func() { m.host.ageLog() })
			}
			for range 60 {
				index := m.random.IntN(len(steps))
				t.Logf("step %d with replica set %+v", index, m.unit.Record)
				steps[index]()
			}
			for range m.unit.Processes { // Each replica alone must have every block.
				m.startSecondary()
				m.stopPrimary()
			}
		})
	}
}

func (m *pairModel) getSecondary() *unittest.Process {
	return m.unit.Processes[m.unit.Record.GetSecondaryIndex()]
}

func (m *pairModel) convergePair() {
	m.unit.Converge()
	m.host = logIn(m.t, m.unit, m.host.key)
	expected := isRingSelected() && m.permitsRecords[m.unit.Record.PrimaryIndex]
	if m.unit.Record.IsRedundant() && m.unit.GetStatus(m.unit.Record.PrimaryIndex).Mirror.SendsRecords != expected {
		m.t.Fatalf("SendsRecords is %t, expected %t", !expected, expected)
	}
}

func (m *pairModel) waitUntilBlocked() {
	testcluster.WaitUntil(m.t, "the primary has no stream", func() bool {
		return m.unit.GetStatus(m.unit.Record.PrimaryIndex).Mirror.State != control.MirrorSynchronized
	})
}

func (m *pairModel) changeBlocks() {
	first := m.random.IntN(modelBlockCount)
	m.changeRange(first, min(1+m.random.IntN(64), modelBlockCount-first), m.random.IntN(4) == 0)
}

func (m *pairModel) changeRange(first, count int, isDiscard bool) {
	m.lastValue = m.lastValue%250 + 1
	value, command := m.lastValue, newWrite(first, count, m.lastValue)
	if isDiscard {
		value, command = 0, newDiscard(first, count)
	}
	require.NoError(m.t, m.host.runCommand(command))
	for index := first; index < first+count; index++ {
		m.blocks[index].values, m.blocks[index].isShared = append(m.blocks[index].values, value), false
	}
}

func (m *pairModel) flushChanges() {
	require.NoError(m.t, m.host.runCommand(newFlush()))
	for index, block := range m.blocks {
		last := len(block.values) - 1
		m.blocks[index] = modelBlock{block.values[last:], block.isShared || m.unit.Record.IsRedundant(), block.mayBeLost && (last == 0 || block.values[last] == 0)}
	}
}

// readBlock returns the value of a block, which must be one of expected, or false if it is lost.
func (m *pairModel) readBlock(index int, expected []byte) (value byte, isReadable bool) {
	read := newRead(index, 1)
	err := m.host.runCommand(read)
	if err != nil && m.blocks[index].mayBeLost {
		requireError(m.t, err, scsi.SenseUnrecoveredReadError.Err())
		return 0, false
	}
	if value = read.Input[0]; err != nil || !slices.Contains(expected, value) || bytes.Count(read.Input, []byte{value}) != base.BlockSize {
		m.t.Fatalf("block %d has value %d and error %v, expected one of %v", index, value, err, expected)
	}
	return value, true
}

func (m *pairModel) verifyBlocks() {
	for index, block := range m.blocks {
		m.readBlock(index, block.values[len(block.values)-1:])
	}
}

func (m *pairModel) fenceHost() {
	if key := m.host.key; key < unittest.HostCount {
		require.NoError(m.t, logIn(m.t, m.unit, base.LeaderKey(m.unit.Term)).preemptKey(key))
		requireError(m.t, logIn(m.t, m.unit, key).runCommand(newWrite(0, modelBlockCount, 255)), scsi.ErrReservationConflict)
		m.host = registerKey(m.t, m.unit, key+1)
	}
}

// damageTable zeroes or reverts one sector of a replica, or flips a bit in each of its entries.
func (m *pairModel) damageTable() {
	replicaIndex := m.random.IntN(2)
	if isRingSelected() {
		m.damageRingTable(replicaIndex)
		return
	}
	table := m.damagedTables[replicaIndex]
	file, err := os.OpenFile(filepath.Join(m.unit.Processes[replicaIndex].Settings.DataDirectory, "store", table.fileName), os.O_RDWR, 0)
	require.NoError(m.t, err)
	content, sector := make([]byte, base.BlockSize), make([]byte, base.SectorSize)
	_, err = file.ReadAt(content, base.BlockSize)
	require.NoError(m.t, err)
	offset := m.random.IntN(modelBlockCount) * table.entrySize &^ (base.SectorSize - 1)
	switch old := m.oldTables[replicaIndex]; m.random.IntN(3) {
	case 0:
		copy(sector, content[offset:])
		for entry := range slices.Chunk(sector, table.entrySize) {
			entry[m.random.IntN(len(entry))] ^= 1 << m.random.IntN(8)
		}
	case 1:
		copy(sector, old[min(offset, len(old)):])
	}
	_, err = file.WriteAt(sector, int64(base.BlockSize+offset))
	require.NoError(m.t, errors.Join(err, file.Close()))
	m.oldTables[replicaIndex] = content
	if table.fileName != "copies.v1" || slices.Max(sector) == 0 {
		return
	}
	for index := offset / table.entrySize; index < (offset+base.SectorSize)/table.entrySize; index++ {
		block := &m.blocks[index] // A hole whose copy names data needs the peer's confirmation.
		block.mayBeLost = block.mayBeLost || slices.Contains(block.values, 0)
	}
}

// damageRingTable zeroes the first page of the table, or reverts it.
func (m *pairModel) damageRingTable(replicaIndex int) {
	process, page := m.unit.Processes[replicaIndex], make([]byte, base.BlockSize)
	if m.random.IntN(2) == 0 {
		copy(page, m.oldTables[replicaIndex])
	}
	m.oldTables[replicaIndex] = readFirstPage(m.t, process, ringTableFileNames[0])
	writeFirstPage(m.t, process, ringTableFileNames[0], page)
	if m.damagesBothTables {
		writeFirstPage(m.t, process, ringTableFileNames[1], page)
	}
}

// damageData corrupts blocks on the primary. Those that the secondary has too must be repaired.
func (m *pairModel) damageData() {
	for _, index := range m.random.Perm(modelBlockCount)[:16] {
		if block := &m.blocks[index]; !block.mayBeLost && block.values[len(block.values)-1] != 0 {
			extent := base.NewRange(base.DeviceOffset(index*base.BlockSize), base.BlockSize)
			require.NoError(m.t, getPrimary(m.unit).Faults.Corrupt(m.t.Context(), extent))
			block.mayBeLost = !block.isShared && !m.unit.Record.IsRedundant()
		}
	}
	m.startSecondary()
	m.verifyBlocks()
	for index, block := range m.blocks {
		if block.mayBeLost {
			m.changeRange(index, 1, true)
		}
	}
	m.flushChanges()
	for index := range m.blocks {
		m.blocks[index].mayBeLost = false
	}
}

// breakStream leaves a write on the primary alone, which then stops or continues.
func (m *pairModel) breakStream() {
	primary, secondary := getPrimary(m.unit), m.getSecondary()
	if !m.unit.Record.IsRedundant() {
		return
	}
	secondary.SetMirrorHeld(true)
	primary.SetMirrorHeld(true)
	m.changeBlocks()
	m.damageTable()
	m.waitUntilBlocked()
	for _, process := range m.unit.Processes {
		process.SetMirrorHeld(false)
	}
	if m.random.IntN(2) == 0 {
		m.stopPrimary()
	}
	m.convergePair()
}

func (m *pairModel) fillSecondary() {
	if !m.unit.Record.IsRedundant() {
		return
	}
	require.NoError(m.t, m.getSecondary().Faults.SetFaults(m.t.Context(), control.Faults{IsDiskFull: true}))
	m.changeRange(m.random.IntN(modelBlockCount), 1, false)
	m.waitUntilBlocked()
	m.stopProcess(m.getSecondary())
	m.convergePair()
}

func (m *pairModel) stopProcess(process *unittest.Process) {
	if m.random.IntN(3) > 0 {
		require.NoError(m.t, process.Faults.CutPower(m.t.Context(), m.random.Uint64()))
	}
	process.Stop()
	if m.switchesProtocol {
		m.permitsRecords[slices.Index(m.unit.Processes, process)] = m.random.IntN(3) > 0
	}
}

func (m *pairModel) stopSecondary() {
	if m.unit.Record.IsRedundant() {
		m.stopProcess(m.getSecondary())
		m.convergePair()
	}
}

func (m *pairModel) startSecondary() {
	if !m.unit.Record.IsRedundant() {
		m.getSecondary().Start()
		m.convergePair()
	}
}

// stopPrimary is followed by a promotion or a restart. What the first read then returns is final.
func (m *pairModel) stopPrimary() {
	primary := getPrimary(m.unit)
	if m.random.IntN(2) == 0 {
		m.host.startCommand(newFlush())
	}
	m.stopProcess(primary)
	if !m.unit.Record.IsRedundant() {
		primary.Start()
	}
	m.convergePair()
	for index := range m.blocks {
		block := &m.blocks[index]
		value, isReadable := m.readBlock(index, block.values)
		if block.values = []byte{value}; !isReadable {
			m.host.saveBlocks(index, 1, 254)
			*block = modelBlock{values: []byte{254}}
		}
	}
}
