package client_test

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

func (f testFile) readAll() []byte {
	data := make([]byte, 4*blockSize)
	byteCount, _ := f.ReadAt(data, 0) // It ends with io.EOF.
	return data[:byteCount]
}

// Each request has landed, and lost only its reply. The other host's change then removes its effect.
func TestInterruptedMutationUndoesNoLaterChange(t *testing.T) {
	cluster := startOneUnit(t)
	for requestName, request := range map[string]client.Request{
		"overwrite":         newWrite(blockSize, secondData),
		"partial overwrite": newWrite(blockSize+512, secondData[:512]),
		"append":            newWrite(2*blockSize, secondData[:1024]),
		"zeroing":           {Operation: client.OperationWriteZeroes, Offset: blockSize, Length: blockSize},
	} {
		for changeName, change := range map[string]func(testFile) error{
			"truncation":            func(f testFile) error { return f.Truncate(newContext(t), 0) },
			"truncation in a block": func(f testFile) error { return f.Truncate(newContext(t), request.Offset+10) },
			"discard":               func(f testFile) error { return f.Discard(newContext(t), 0, 2*mebibyte) },
			"zeroing":               func(f testFile) error { return f.WriteZeroes(newContext(t), request.Offset, 50) },
			"write":                 func(f testFile) error { return f.tryWrite(request.Offset, thirdData[:50]) },
		} {
			t.Run(requestName+" and "+changeName, func(t *testing.T) {
				host, dropsUnitReplies := startHost(t, cluster, client.Config{}), new(atomic.Bool)
				host.config.DialUnit = func(ctx context.Context, network, address string) (net.Conn, error) {
					conn, err := host.dial(ctx, network, address)
					return replyDroppingConn{conn, dropsUnitReplies}, err
				}
				dropsServerReplies := reconnectWithReplyFilter(t, host)
				file := host.openFile(host.createFile(client.CreateOptions{Shared: true}))
				other := startHost(t, cluster, client.Config{DisableDirectIO: true}).openFile(file.Name())
				require.NoError(t, file.Allocate(newContext(t), 0, 3*blockSize))
				file.write(0, slices.Concat(firstData, firstData))
				initial := other.readAll()

				dropsServerReplies.Store(true)
				dropsUnitReplies.Store(requestName != "append") // An append is visible only after its layout commit.
				wait := file.start(request)
				testcluster.WaitUntil(t, "the request has landed", func() bool { return !slices.Equal(other.readAll(), initial) })
				host.fence()
				require.NoError(t, change(other))
				expected := other.readAll()
				dropsServerReplies.Store(false)
				dropsUnitReplies.Store(false)
				host.dropConnections()
				if err := wait(); err != nil || requestName != "append" { // The server may still have the reply to the commit.
					require.ErrorIs(t, err, client.ErrOutcomeUnknown)
				}
				requireEqualBytes(t, 0, other.readAll(), expected)
				requireEqualBytes(t, 0, file.readAll(), expected)
			})
		}
	}
}
