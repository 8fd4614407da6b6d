package metadata

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/fencefs/fencefs/internal/base"
)

const modelBlockCount = 48

func drawInterval(t *rapid.T) (first, end int) {
	first = rapid.IntRange(0, modelBlockCount-1).Draw(t, "first")
	return first, rapid.IntRange(first+1, min(first+12, modelBlockCount)).Draw(t, "end")
}

func TestRangeSetMatchesBitmap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var set RangeSet
		var bitmap [modelBlockCount]bool
		f := &fixture{t: t}
		for range 30 {
			first, end := drawInterval(t)
			r := newBlockRange(first, end)
			requireEqual(f, "Overlaps", set.Overlaps(r), slices.Contains(bitmap[first:end], true))
			requireEqual(f, "Covers", set.Covers(r), !slices.Contains(bitmap[first:end], false))
			requireEqual(f, "Intersect matches", slices.Equal(set.Intersect(r), convertBitmap(bitmap[:end], first)), true)

			isAdded := rapid.Bool().Draw(t, "isAdded")
			if isAdded {
				set = set.Add(r)
			} else {
				set = set.Subtract(r)
			}
			copy(bitmap[first:end], slices.Repeat([]bool{isAdded}, end-first))
			requireEqual(f, "set matches", slices.Equal(set, convertBitmap(bitmap[:], 0)), true)
		}
	})
}

func convertBitmap(bitmap []bool, first int) (set RangeSet) {
	for block := first; block < len(bitmap); block++ {
		switch {
		case !bitmap[block]:
		case block > first && bitmap[block-1]:
			set[len(set)-1].End += base.BlockSize
		default:
			set = append(set, newBlockRange(block, block+1))
		}
	}
	return set
}

// storageModel is the reference model of the extent maps, the allocator and the
// write layouts: one record per block of one file, shared by two clients.
type storageModel struct {
	*fixture
	file     base.FileID
	clients  []base.ClientID
	blocks   [modelBlockCount]modelBlock
	isZeroed map[modelAddress]bool // Has every free block.
}

type modelAddress struct {
	unit   base.UnitID
	offset base.DeviceOffset
}

type modelBlock struct {
	address     modelAddress // Zero for a hole.
	isCommitted bool
	writer      base.ClientID
}

func (b modelBlock) isOrphan() bool { return !b.isHole() && !b.isCommitted && b.writer == 0 }

func (b modelBlock) isHole() bool { return b.address.unit == 0 }

func TestStorageMatchesBlockModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := &storageModel{fixture: newFixture(t, 0), isZeroed: make(map[modelAddress]bool)}
		m.last.ClusterVersion = rapid.SampledFrom([]base.ClusterVersion{base.ClusterVersion6, base.NewestClusterVersion}).Draw(t, "version")
		for range 2 {
			blockCount := rapid.IntRange(4, modelBlockCount).Draw(t, "unitBlockCount")
			unit := m.addUnit(uint64(blockCount) * base.BlockSize)
			for block := range blockCount {
				m.isZeroed[modelAddress{unit, base.DeviceOffset(block) * base.BlockSize}] = false
			}
			m.clients = append(m.clients, m.connectNative(fmt.Sprint("host", unit)).ID)
		}
		placement := Placement{ExtentSize: base.BlockSize, Striped: rapid.Bool().Draw(t, "striped")}
		m.file = mustApply(m.fixture, CreateImage{Directory: RootID, Name: "file", Shared: true, Placement: placement}).ID
		t.Repeat(map[string]func(*rapid.T){
			"grant":      func(t *rapid.T) { m.allocateBlocks(t, false) },
			"write":      func(t *rapid.T) { m.allocateBlocks(t, true) },
			"commit":     m.commitBlocks,
			"return":     m.returnBlocks,
			"deallocate": m.deallocateBlocks,
			"fence":      m.fenceWriter,
			"zero":       m.zeroBlocks,
			"":           m.compareBlocks,
		})
	})
}

func (m *storageModel) drawClient(t *rapid.T) Client {
	client, _ := m.GetClient(rapid.SampledFrom(m.clients).Draw(t, "client"))
	return client
}

// checkOutcome verifies that err is a conflict exactly if another client writes some of blocks.
func (m *storageModel) checkOutcome(client Client, blocks []modelBlock, err error) {
	hasOtherWriter := slices.ContainsFunc(blocks, func(block modelBlock) bool { return block.writer != 0 && block.writer != client.ID })
	requireEqual(m.fixture, "conflict", errors.As(err, new(*ConflictError)), hasOtherWriter)
}

func (m *storageModel) allocateBlocks(t *rapid.T, isMediated bool) {
	client, before := m.drawClient(t), m.encodeSnapshot()
	first, end := drawInterval(t)
	var grant Grant
	var err error
	if isMediated {
		grant.Extents, err = tryApply(m.fixture, newMediatedWrite(newRequester(client), m.file, first, end))
	} else {
		grant, err = tryApply(m.fixture, newWriteLayout(newRequester(client), m.file, first, end))
	}
	m.checkOutcome(client, m.blocks[first:end], err)
	if !errors.As(err, new(*ConflictError)) {
		needsSpace := func(block modelBlock) bool { return block.isHole() || block.isOrphan() }
		holeCount := end - first - len(slices.DeleteFunc(slices.Clone(m.blocks[first:end]), needsSpace))
		requireEqual(m.fixture, "ErrNoSpace", errors.Is(err, ErrNoSpace), holeCount > len(m.isZeroed))
	}
	if err != nil {
		requireEqual(m.fixture, "state is unchanged", bytes.Equal(before, m.encodeSnapshot()), true)
		return
	}
	for index, address := range listAddresses(grant.Extents) {
		block := &m.blocks[first+index]
		if block.isOrphan() {
			m.freeBlock(block)
		}
		requireEqual(m.fixture, "block is its own or zeroed", block.address == address || block.isHole() && m.isZeroed[address], true)
		delete(m.isZeroed, address)
		if block.address = address; isMediated {
			block.isCommitted = true
		} else {
			block.writer = client.ID
		}
	}
	if isMediated { // It commits whole extents, whose bounds the model does not know.
		m.commitAllBlocks(client)
	}
}

func listAddresses(extents []base.Extent) (addresses []modelAddress) {
	for _, extent := range extents {
		for offset := extent.Storage; offset < extent.StorageRange().End; offset += base.BlockSize {
			if extent.State == base.NoneData {
				addresses = append(addresses, modelAddress{})
			} else {
				addresses = append(addresses, modelAddress{extent.Unit, offset})
			}
		}
	}
	return addresses
}

func (m *storageModel) commitBlocks(t *rapid.T) { m.commitAllBlocks(m.drawClient(t)) }

func (m *storageModel) commitAllBlocks(client Client) {
	for index, block := range m.blocks {
		if block.writer == client.ID && !block.isHole() {
			mustApply(m.fixture, newCommit(client, m.file, index, index+1))
			m.blocks[index].isCommitted = true
		}
	}
}

func (m *storageModel) returnBlocks(t *rapid.T) {
	client := m.drawClient(t)
	first, end := drawInterval(t)
	mustApply(m.fixture, ReturnLayout{Client: client.ID, File: m.file, Range: newBlockRange(first, end), Mode: base.IOModeAny})
	m.releaseBlocks(client, m.blocks[first:end])
}

func (m *storageModel) fenceWriter(t *rapid.T) {
	client := m.drawClient(t)
	mustApply(m.fixture, RenewKey{client.ID, client.Key})
	m.confirmFences()
	mustApply(m.fixture, CleanTail{File: m.file, Tail: m.mustGetFile(m.file).Tail}) // As the leader does before the next grant.
	if m.writesThrough() {
		m.releaseBlocks(client, m.blocks[:])
	}
	for index := range m.blocks {
		if block := &m.blocks[index]; block.writer == client.ID {
			block.writer = 0
		}
	}
}

func (m *storageModel) releaseBlocks(client Client, blocks []modelBlock) {
	for index := range blocks {
		if block := &blocks[index]; block.writer == client.ID {
			if block.writer = 0; !block.isCommitted {
				m.freeBlock(block)
			}
		}
	}
}

func (m *storageModel) freeBlock(block *modelBlock) {
	if !block.isHole() {
		m.isZeroed[block.address] = false
	}
	*block = modelBlock{writer: block.writer}
}

func (m *storageModel) deallocateBlocks(t *rapid.T) {
	client := m.drawClient(t)
	first, end := drawInterval(t)
	_, err := tryApply(m.fixture, Deallocate{newRequester(client), m.file, newBlockRange(first, end)})
	m.checkOutcome(client, m.blocks[first:end], err)
	for index := first; index < end && err == nil; index++ {
		m.freeBlock(&m.blocks[index])
	}
}

func (m *storageModel) zeroBlocks(*rapid.T) {
	m.zeroDirtySpace()
	for address := range m.isZeroed {
		m.isZeroed[address] = true
	}
}

func (m *storageModel) compareBlocks(*rapid.T) {
	m.requireConsistent()
	requireEqual(m.fixture, "free bytes", m.GetPoolSpace().Free(), uint64(len(m.isZeroed))*base.BlockSize)
	expected := make([]modelAddress, modelBlockCount)
	for index, block := range m.blocks {
		if block.isCommitted {
			expected[index] = block.address
		}
	}
	requireEqual(m.fixture, "mapping", listAddresses(m.MapExtents(m.mustGetFile(m.file), newBlockRange(0, modelBlockCount), 0)), expected)
}
