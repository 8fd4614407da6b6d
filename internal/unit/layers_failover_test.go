package unit_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/unit/unittest"
)

// layeredImage is an image with snapshots, and what each of its layers must contain. Its blocks are spread over 8 regions.
type layeredImage struct {
	t            *testing.T
	unit         *unittest.Unit
	leader, host session
	random       *rand.Rand
	head         base.LayerHandle
	values       map[base.LayerHandle][layeredBlockCount]byte
}

const layeredBlockCount, layeredBlockStride = 64, 64

var layeredRanges = []base.DeviceRange{{End: layeredBlockCount * layeredBlockStride * base.BlockSize}}

func (m *layeredImage) setLayer(handle, parent base.LayerHandle, state base.LayerState) {
	require.NoError(m.t, m.leader.SetLayers(m.t.Context(), []base.LayerRow{{Handle: handle, Parent: parent, File: 1, Generation: uint64(handle), State: state}}))
	require.NoError(m.t, m.leader.runCommand(newFlush()))
}

func (m *layeredImage) takeSnapshot() {
	m.setLayer(m.head+1, m.head, base.LayerLive)
	m.values[m.head+1] = m.values[m.head]
	m.head++
}

func (m *layeredImage) deleteOldestSnapshot() {
	oldest := slices.Min(slices.Collect(maps.Keys(m.values)))
	m.setLayer(oldest, base.PlainHandle, base.LayerDeleted)
	require.NoError(m.t, m.leader.RemoveLayer(m.t.Context(), oldest, layeredRanges))
	m.setLayer(oldest, base.PlainHandle, base.LayerAbsent)
	delete(m.values, oldest)
}

// writeUntilPowerLoss cuts the primary's power beside writes and flushes. It returns the values that no flush has covered.
func (m *layeredImage) writeUntilPowerLoss() (unsaved map[int]byte) {
	unsaved = map[int]byte{}
	cutStep, seed, result := 20+m.random.IntN(40), m.random.Uint64(), make(chan error, 1)
	for step, err := 0, error(nil); err == nil; step++ {
		if step == cutStep {
			go func() { result <- getPrimary(m.unit).Faults.CutPower(m.t.Context(), seed) }()
		}
		index := m.random.IntN(layeredBlockCount)
		if _, isUnsaved := unsaved[index]; !isUnsaved && m.random.IntN(6) > 0 {
			unsaved[index] = byte(m.random.IntN(8))
			err = m.host.runCommand(newWrite(getLayerBlock(m.head, index*layeredBlockStride), 1, unsaved[index]))
		} else if err = m.host.runCommand(newFlush()); err == nil {
			m.recordValues(unsaved)
			clear(unsaved)
		}
		if err != nil && step < cutStep {
			m.t.Fatalf("step %d failed before the power loss: %v", step, err)
		}
	}
	require.NoError(m.t, <-result)
	return unsaved
}

func (m *layeredImage) recordValues(written map[int]byte) {
	values := m.values[m.head]
	for index, value := range written {
		values[index] = value
	}
	m.values[m.head] = values
}

// verifyLayers accepts either value in an unsaved block, and then repeats its write, as a host does.
func (m *layeredImage) verifyLayers(unsaved map[int]byte) {
	for index, value := range unsaved {
		blockIndex, saved := getLayerBlock(m.head, index*layeredBlockStride), m.values[m.head][index]
		read := newRead(blockIndex, 1)
		require.NoError(m.t, m.host.runCommand(read))
		if slices.ContainsFunc(read.Input, func(actual byte) bool { return actual != value && actual != saved }) {
			m.t.Fatalf("block %d has a value other than %d and %d", index, saved, value)
		}
		m.host.saveBlocks(blockIndex, 1, value)
		m.recordValues(map[int]byte{index: value})
	}
	for handle, values := range m.values {
		for index, expected := range values {
			m.host.requireBlocks(getLayerBlock(handle, index*layeredBlockStride), 1, expected)
		}
	}
	report, err := m.leader.CheckLayers(m.t.Context())
	require.NoError(m.t, err)
	require.Equal(m.t, report, "")
}

// In a pair, each power loss is followed by a promotion and by the resynchronization of the former primary.
func TestSnapshotsSurvivePowerLossesUnderLoad(t *testing.T) {
	for _, replicaCount := range []int{1, 2} {
		t.Run(fmt.Sprint("replicas=", replicaCount), func(t *testing.T) {
			u := unittest.StartUnit(t, replicaCount)
			m := &layeredImage{
				t: t, unit: u, leader: reserveUnit(t, u), host: registerKey(t, u, 1), random: rand.New(rand.NewPCG(1, 0)),
				values: map[base.LayerHandle][layeredBlockCount]byte{},
			}
			m.takeSnapshot()
			for round := range 6 {
				m.takeSnapshot()
				if round >= 2 {
					m.deleteOldestSnapshot()
					require.NoError(t, m.leader.CopyHome(t.Context(), m.head-2, layeredRanges)) // The guest's flushes cover it.
				}
				unsaved, stopped := m.writeUntilPowerLoss(), getPrimary(u)
				if stopped.Stop(); replicaCount == 2 {
					u.Converge()
				}
				stopped.Start()
				u.Converge()
				require.Equal(t, getPrimary(u) != stopped, replicaCount == 2)
				m.leader, m.host = logIn(t, u, m.leader.key), logIn(t, u, 1)
				m.verifyLayers(unsaved)
			}

			m.deleteOldestSnapshot()
			m.deleteOldestSnapshot()
			require.NoError(t, m.leader.CopyHome(t.Context(), m.head, layeredRanges))
			m.values[base.PlainHandle] = m.values[m.head]
			m.setLayer(m.head, base.PlainHandle, base.LayerDeleted)
			require.NoError(t, m.leader.RemoveLayer(t.Context(), m.head, layeredRanges))
			delete(m.values, m.head)
			m.verifyLayers(nil)
			usage, _, err := m.leader.GetLayers(t.Context())
			require.NoError(t, err)
			require.Equal(t, usage.UsedBytes, 0)
		})
	}
}
