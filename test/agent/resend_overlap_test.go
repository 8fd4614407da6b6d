package agent_test

import (
	"bytes"
	"encoding/binary"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/fencefs/fencefs/internal/localcluster"
	"github.com/fencefs/fencefs/internal/nbd"
	"github.com/fencefs/fencefs/internal/require"
)

// taggedWrite fills a range with pattern. A pattern of 0 makes it a zeroing.
type taggedWrite struct {
	cookie, offset uint64
	length         uint32
	pattern        byte
}

func (e rawExport) exchangeWrite(t *testing.T, write taggedWrite) syscall.Errno {
	t.Helper()
	request := encodeNBDRequest(nbd.CommandWriteZeroes, write.offset, write.length)
	if write.pattern != 0 {
		request = encodeNBDRequest(nbd.CommandWrite, write.offset, write.length, bytes.Repeat([]byte{write.pattern}, int(write.length))...)
	}
	binary.BigEndian.PutUint64(request[8:], write.cookie)
	_, err := e.Write(request)
	require.NoError(t, err)
	reply := make([]byte, 16)
	_, err = io.ReadFull(e, reply)
	require.NoError(t, err)
	return syscall.Errno(binary.BigEndian.Uint32(reply[4:]))
}

func (e rawExport) requireWrites(t *testing.T, writes ...taggedWrite) {
	t.Helper()
	for _, write := range writes {
		if errno := e.exchangeWrite(t, write); errno != 0 {
			t.Fatalf("write %+v has failed: %v", write, errno)
		}
	}
}

func (e rawExport) requirePattern(t *testing.T, write taggedWrite) {
	t.Helper()
	data := e.exchangeRequest(t, encodeNBDRequest(nbd.CommandRead, write.offset, write.length), int(write.length))
	if bytes.Count(data, []byte{write.pattern}) != len(data) {
		t.Errorf("the range of %+v has other data, from %d to %d", write, data[0], data[len(data)-1])
	}
}

func requireExport(t *testing.T, agent *localcluster.Node) rawExport {
	export, err := openExport(t, agent.NBDSocket, imageName)
	require.NoError(t, err)
	return export
}

// The agent cannot tell whether a reply has been read, unless its cookie is reused.
func TestResentWriteThatItsGuestHasOverlappedReplacesOnlyThatGuestsData(t *testing.T) {
	t.Parallel()
	type writes = []taggedWrite
	first, foreign := taggedWrite{1, 0, 16 << 10, 1}, taggedWrite{1, 4 << 10, 512, 9}
	for name, test := range map[string]struct{ beforeRestart, afterRestart writes }{
		"same range":    {beforeRestart: writes{{2, 0, 16 << 10, 2}}},
		"larger range":  {beforeRestart: writes{{2, 0, 32 << 10, 2}}},
		"other part":    {beforeRestart: writes{{2, 8 << 10, 16 << 10, 2}}},
		"zeroing":       {beforeRestart: writes{{2, 0, 1 << 20, 0}}},
		"after restart": {afterRestart: writes{{1, 0, 8 << 10, 2}, {1, 8 << 10, 512, 3}, {1, 1 << 20, 512, 4}}},
	} {
		for _, isContended := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				cluster := startClusterWithSharedImage(t)
				agent, other := cluster.Agents[0], requireExport(t, cluster.Agents[1])
				requireExport(t, agent).requireWrites(t, append(writes{first}, test.beforeRestart...)...)
				agent.Kill()
				cluster.StartNode(agent)
				guest := requireExport(t, agent)
				guest.requireWrites(t, test.afterRestart...)
				expected, expectedErrno := first, syscall.Errno(0)
				if isContended {
					expected, expectedErrno = foreign, syscall.EIO
					other.requireWrites(t, foreign)
				}
				if errno := guest.exchangeWrite(t, first); errno != expectedErrno {
					t.Errorf("the repeated write has errno %d, expected %d", errno, expectedErrno)
				}
				other.requirePattern(t, expected)
			})
		}
	}
}

func TestResentWriteKeepsALaterWriteThatRestoresTheGuestsEarlierData(t *testing.T) {
	cluster := startClusterWithSharedImage(t)
	agent, other := cluster.Agents[0], requireExport(t, cluster.Agents[1])
	earlier, resent := taggedWrite{1, 0, 512, 1}, taggedWrite{2, 0, 512, 2}
	requireExport(t, agent).requireWrites(t, earlier, resent)
	agent.Kill()
	cluster.StartNode(agent)
	other.requireWrites(t, earlier)
	if errno := requireExport(t, agent).exchangeWrite(t, resent); errno != syscall.EIO {
		t.Errorf("the repeated write has errno %d, expected EIO", errno)
	}
	other.requirePattern(t, earlier)
}

// The guest takes a lock, releases it and takes it again, and then another host releases it.
func TestResentWriteIsNotTakenForAnEarlierEqualOne(t *testing.T) {
	for name, cookies := range map[string][3]uint64{"reused cookie": {2, 2, 2}, "distinct cookies": {2, 3, 4}} {
		t.Run(name, func(t *testing.T) {
			cluster := startClusterWithSharedImage(t)
			agent, other := cluster.Agents[0], requireExport(t, cluster.Agents[1])
			release, resent := taggedWrite{cookies[1], 0, 512, 1}, taggedWrite{cookies[2], 0, 512, 2}
			requireExport(t, agent).requireWrites(t, taggedWrite{1, 0, 512, 3}, taggedWrite{cookies[0], 0, 512, 2}, release, resent)
			agent.Kill()
			cluster.StartNode(agent)
			other.requireWrites(t, release)
			if errno := requireExport(t, agent).exchangeWrite(t, resent); errno != syscall.EIO {
				t.Errorf("the repeated write has errno %d, expected EIO", errno)
			}
			other.requirePattern(t, release)
		})
	}
}

func TestGuestOfASharedImageIsRefusedWithoutItsModificationTable(t *testing.T) {
	cluster := startClusterWithSharedImage(t)
	agent := cluster.Agents[0]
	requireExport(t, agent).requireWrites(t, taggedWrite{1, 0, 512, 1})
	agent.Stop()
	paths, err := filepath.Glob(filepath.Join(loadAgentSettings(t, agent).RuntimeDirectory, "modifications-*"))
	require.NoError(t, err)
	require.NoError(t, os.Remove(paths[0]))
	for range 2 {
		cluster.StartNode(agent)
		if _, err = openExport(t, agent.NBDSocket, imageName); err == nil {
			t.Fatal("the guest has reconnected, expected a refusal")
		}
		(&guestScenario{Cluster: cluster, t: t}).waitForLog(0, "may resend")
		agent.Kill()
	}
}
