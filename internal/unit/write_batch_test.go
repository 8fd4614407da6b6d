package unit_test

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/scsi"
	"github.com/fencefs/fencefs/internal/unit/control"
	"github.com/fencefs/fencefs/internal/unit/unittest"
)

// runBatch sends commands in one write to the socket, and returns their results.
func (s session) runBatch(commands ...*initiator.Command) (results []error) {
	var channels []chan error
	for _, command := range commands {
		result := make(chan error, 1)
		command.Completer, channels = initiator.CompleterFunc(func(_ *initiator.Command, err error) { result <- err }), append(channels, result)
	}
	s.Enqueue(commands...)
	s.Send()
	for _, result := range channels {
		results = append(results, <-result)
	}
	return results
}

func TestBatchedWritesKeepTheirOrderAmongOtherCommands(t *testing.T) {
	t.Parallel()
	const blockCount = 8
	u, random := unittest.StartUnit(t, 2), rand.New(rand.NewPCG(1, 1))
	var commands []*initiator.Command
	model, expectedByRead := make([]byte, blockCount*base.BlockSize), make(map[*initiator.Command][]byte)
	for index := range 200 {
		command := newWrite(0, 1+random.IntN(blockCount), byte(index))
		switch random.IntN(8) {
		case 0:
			command = newRead(0, blockCount)
			command.Ordered, expectedByRead[command] = true, bytes.Clone(model)
		case 1:
			command = newDiscard(0, 2)
			clear(model[:2*base.BlockSize])
		case 2:
			command.CDB, command.Output = scsi.NewWrite(0, 1), command.Output[:base.SectorSize]
			fallthrough
		default:
			copy(model, command.Output)
		}
		commands = append(commands, command)
	}
	for _, err := range registerKey(t, u, 1).runBatch(append(commands, newFlush())...) {
		require.NoError(t, err)
	}
	failOver(u)
	lastRead := newRead(0, blockCount)
	require.NoError(t, logIn(t, u, 1).runCommand(lastRead))
	expectedByRead[lastRead] = model
	for read, expected := range expectedByRead {
		if !bytes.Equal(read.Input, expected) {
			t.Fatalf("a read differs from the commands before it: it starts with %d, expected %d", read.Input[0], expected[0])
		}
	}
}

func TestEachWriteOfAFailedBatchGetsItsError(t *testing.T) {
	t.Parallel()
	u := unittest.StartUnit(t, 1)
	host := registerKey(t, u, 1)
	require.NoError(t, getPrimary(u).Faults.SetFaults(t.Context(), control.Faults{IsDiskFull: true}))
	for _, err := range host.runBatch(newWrite(0, 1, 1), newWrite(1, 1, 1), newWrite(2, 1, 1)) {
		requireError(t, err, scsi.SenseSpaceAllocationFailed.Err())
	}
	host.requireBlocks(0, 3, 0)
}
