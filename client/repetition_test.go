package client_test

import (
	"bytes"
	"context"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

// repetitionScenario is a write of secondData over firstData, in the second block of an ordinary file.
type repetitionScenario struct {
	t            *testing.T
	host         *testHost
	file, other  testFile
	request      client.Request
	dropsReplies atomic.Bool
}

func startRepetitionScenario(t *testing.T, cluster *testcluster.Cluster) *repetitionScenario {
	s := &repetitionScenario{t: t, host: startRetainingHost(t, cluster), request: newWrite(blockSize, secondData)}
	s.request.Progress = new(client.Progress)
	s.host.config.DialUnit = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := s.host.dial(ctx, network, address)
		return replyDroppingConn{conn, &s.dropsReplies}, err
	}
	s.other = startHost(t, cluster, client.Config{DisableDirectIO: true}).openFile(s.host.createFile(client.CreateOptions{Shared: true}))
	s.restartHost()
	s.file.write(0, slices.Concat(firstData, firstData))
	return s
}

func (s *repetitionScenario) restartHost() {
	s.host.crash()
	s.dropsReplies.Store(false)
	s.host.connect()
	s.file = s.host.openFile(s.other.Name())
}

// crashBeforeLanding interrupts the write on its way to the unit.
func (s *repetitionScenario) crashBeforeLanding() {
	s.host.isolate()
	s.host.dropConnections()
	s.file.start(s.request)
	s.restartHost()
}

func (s *repetitionScenario) crashAfterLanding() {
	s.dropsReplies.Store(true)
	s.file.start(s.request)
	testcluster.WaitUntil(s.t, "the write has landed", func() bool { return bytes.Equal(s.other.readAll()[blockSize:], secondData) })
	s.restartHost()
}

func (s *repetitionScenario) crashAfterCompletion() {
	require.NoError(s.t, s.file.start(s.request)())
	s.restartHost()
}

func (s *repetitionScenario) requireRepetition(expectedError error, expected []byte) {
	s.t.Helper()
	require.ErrorIs(s.t, s.file.start(s.request)(), expectedError)
	s.other.requireData(blockSize, expected)
	s.file.requireData(blockSize, expected)
}

func TestRepetitionReplacesNoLaterWrite(t *testing.T) {
	cluster := startOneUnit(t)
	for crashName, crash := range map[string]func(*repetitionScenario){
		"landed": (*repetitionScenario).crashAfterLanding, "completed": (*repetitionScenario).crashAfterCompletion,
	} {
		for changeName, change := range map[string]func(*repetitionScenario){
			"another host": func(s *repetitionScenario) { s.other.write(blockSize, thirdData) },
			"another host, and a new layout": func(s *repetitionScenario) {
				s.other.write(blockSize, thirdData)
				s.file.write(0, thirdData)
			},
			"another host, and a new claim by a fence": func(s *repetitionScenario) {
				s.other.write(blockSize, thirdData)
				s.file.write(0, thirdData)
				s.host.fence()
				s.file.write(2*mebibyte, thirdData)
			},
			"another host, and a new claim by a crash": func(s *repetitionScenario) {
				s.other.write(blockSize, thirdData)
				s.file.write(0, thirdData)
				s.restartHost()
			},
			"the same host": func(s *repetitionScenario) {
				later := newWrite(blockSize, thirdData)
				later.Progress = new(client.Progress)
				require.NoError(s.t, s.file.start(later)())
			},
		} {
			t.Run(crashName+" before "+changeName, func(t *testing.T) {
				s := startRepetitionScenario(t, cluster)
				crash(s)
				change(s)
				s.requireRepetition(client.ErrOutcomeUnknown, thirdData)
			})
		}
	}
	t.Run("completed before another host and a new layout of the same process", func(t *testing.T) {
		s := startRepetitionScenario(t, cluster)
		require.NoError(t, s.file.start(s.request)())
		s.other.write(blockSize, thirdData)
		s.file.write(blockSize, thirdData)
		s.restartHost()
		s.requireRepetition(client.ErrOutcomeUnknown, thirdData)
	})
}

func TestUncontendedRepetitionSucceeds(t *testing.T) {
	cluster := startOneUnit(t)
	for name, crash := range map[string]func(*repetitionScenario){
		"not landed": (*repetitionScenario).crashBeforeLanding, "landed": (*repetitionScenario).crashAfterLanding,
		"completed": (*repetitionScenario).crashAfterCompletion,
	} {
		t.Run(name, func(t *testing.T) {
			s := startRepetitionScenario(t, cluster)
			crash(s)
			s.other.write(0, thirdData)
			s.requireRepetition(nil, secondData)
		})
	}
}

func TestCopyOfARetentionDirectoryIsAnotherWriter(t *testing.T) {
	cluster, copyDirectory := startOneUnit(t), t.TempDir()
	original := startHost(t, cluster, client.Config{Instance: "service", RetentionDirectory: t.TempDir()})
	require.NoError(t, original.Close(newContext(t)))
	require.NoError(t, os.CopyFS(copyDirectory, os.DirFS(original.config.RetentionDirectory)))
	original.connect()
	file := original.openWithOptions(original.createFile(imageOptions), guestOptions)
	file.write(0, firstData)
	original.isolate()
	original.fence()

	clone := &testHost{t: t, cluster: cluster, name: original.name, config: original.config}
	clone.config.DialServer, clone.config.DialUnit, clone.config.RetentionDirectory = nil, nil, copyDirectory
	clone.connect()
	clone.openWithOptions(file.Name(), guestOptions).save(0, secondData)
	clone.crash()
	require.NoError(t, original.startSuccessor().Close(newContext(t))) // It deletes the clone's session, as an expiry does.

	original.reconnect()
	require.ErrorIs(t, file.Sync(newContext(t)), client.ErrOwnershipLost)
	original.openReadOnly(file.Name()).requireData(0, secondData)
}

// steppedConn runs beforeWrite before each message, and signals each arrival.
type steppedConn struct {
	net.Conn
	beforeWrite func()
	arrivals    chan struct{}
}

func (c steppedConn) Write(data []byte) (int, error) {
	c.beforeWrite()
	return c.Conn.Write(data)
}

func (c steppedConn) Read(data []byte) (int, error) {
	count, err := c.Conn.Read(data)
	select {
	case c.arrivals <- struct{}{}:
	default:
	}
	return count, err
}

// Another host writes before each message of the repetition in turn. The message waits for that write, or for its recall.
func TestRepetitionOverOwnDataReplacesNoConcurrentWrite(t *testing.T) {
	const maxMessageCount = 8
	cluster := startOneUnit(t)
	for messageIndex := range int64(maxMessageCount) {
		s := startRepetitionScenario(t, cluster)
		require.NoError(t, s.file.start(s.request)())
		s.file.write(blockSize, make([]byte, blockSize))
		s.request.OwnMutations = []client.Mutation{{Offset: blockSize, Length: blockSize, IsZeroing: true}}

		var remainingCount atomic.Int64
		arrivals, written := make(chan struct{}), make(chan struct{})
		var writeError error
		writeOther := sync.OnceFunc(func() {
			go func() {
				defer close(written)
				writeError = s.other.tryWrite(blockSize, thirdData)
			}()
			select {
			case <-written:
			case <-arrivals:
			}
		})
		s.host.crash()
		s.host.config.DialServer = func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := s.host.dial(ctx, network, address)
			return steppedConn{conn, func() {
				if remainingCount.Add(-1) == 0 {
					writeOther()
				}
			}, arrivals}, err
		}
		s.restartHost()
		remainingCount.Store(messageIndex + 1)
		if err := s.file.start(s.request)(); err != nil {
			require.ErrorIs(t, err, client.ErrOutcomeUnknown)
		}
		go writeOther()
		<-written
		require.NoError(t, writeError)
		s.other.requireData(blockSize, thirdData)
	}
}
