package agent_test

import (
	"bytes"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/nbd"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

func TestUncontendedNBDWritesToASharedImageSurviveAgentRestarts(t *testing.T) {
	const writerCount, writeSize = 8, 24 << 10
	cluster := startClusterWithSharedImage(t)
	agent := cluster.Agents[0]
	guest, err := nbd.Dial(t.Context(), nbd.ClientConfig{Network: "unix", Address: agent.NBDSocket, ExportName: imageName, ReconnectTimeout: time.Minute})
	require.NoError(t, err)
	runCommand := func(command nbd.Command, offset int64, data []byte) error {
		result := make(chan error, 1)
		guest.Submit(nbd.Call{Command: command, Offset: offset, Length: writeSize, Data: data, OnComplete: func(err error) { result <- err }})
		return <-result
	}
	var writers sync.WaitGroup
	var writeCount atomic.Int64
	var isStopping atomic.Bool
	for writer := range int64(writerCount) {
		writers.Go(func() {
			for index := 0; !isStopping.Load(); index++ { // Each new write equals the one before the last.
				data, actual := bytes.Repeat(fmt.Appendf(nil, "%8d", index%2), writeSize/8), make([]byte, writeSize)
				writeError := runCommand(nbd.CommandWrite, writer*writeSize, data)
				readError := runCommand(nbd.CommandRead, writer*writeSize, actual)
				if writeError != nil || readError != nil || !bytes.Equal(actual, data) {
					t.Errorf("writer %d: write error %v, read error %v, equal %v", writer, writeError, readError, bytes.Equal(actual, data))
				}
				writeCount.Add(1)
			}
		})
	}
	waitForWrites := func() {
		expectedCount := writeCount.Load() + 200
		testcluster.WaitUntil(t, "the guest writes", func() bool { return writeCount.Load() > expectedCount })
	}
	for _, stopAgent := range []func(){agent.Kill, agent.Stop, agent.Kill} {
		waitForWrites()
		stopAgent()
		cluster.StartNode(agent)
	}
	waitForWrites()
	isStopping.Store(true)
	writers.Wait()
	require.NoError(t, guest.Close(t.Context()))
}
