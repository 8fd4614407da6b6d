package client_test

import (
	"context"
	"math/rand/v2"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

// A ring that completes in order stalls behind one request. So each request must complete with no later one to flush it,
// whenever a destination's open or a fence overtakes it.
func TestEveryRequestCompletesWhileDestinationsJoin(t *testing.T) {
	t.Parallel()
	const roundCount, burstSize = 10, 8
	cluster := testcluster.Start(t, testcluster.Options{ConfigureServer: preventFences})
	source, target := startHost(t, cluster, client.Config{}), startHost(t, cluster, client.Config{})
	operations := []client.Operation{client.OperationWrite, client.OperationWrite, client.OperationRead, client.OperationSync, client.OperationDiscard, client.OperationWriteZeroes}
	random := rand.New(rand.NewPCG(1, 2))
	runBurst := func(file testFile) (err error) {
		var waits []func() error
		for range 1 + random.IntN(burstSize) {
			request := client.Request{Operation: operations[random.IntN(len(operations))], Offset: random.Int64N(4096) * blockSize, Length: blockSize << random.IntN(6)}
			if request.Operation == client.OperationWrite || request.Operation == client.OperationRead {
				request.Data = make([]byte, request.Length)
			}
			waits = append(waits, file.start(request))
		}
		for index := 0; index < len(waits) && err == nil; index++ {
			err = waits[index]()
		}
		return err
	}
	for round := range roundCount {
		file := source.openWithOptions(source.createFile(imageOptions), client.OpenOptions{Guest: true})
		file.write(0, firstData)
		ctx, stopLoad := context.WithCancel(t.Context())
		var load errgroup.Group
		load.Go(func() (err error) {
			for err == nil && ctx.Err() == nil {
				err = runBurst(file)
			}
			return err
		})
		destination := target.openDestination(file.Name())
		if round%5 == 0 {
			source.fence()
		}
		stopLoad()
		require.NoError(t, load.Wait())
		for range burstSize {
			require.NoError(t, runBurst(file))
		}
		require.NoError(t, destination.Close(newContext(t)))
		require.NoError(t, file.Close(newContext(t)))
	}
}
