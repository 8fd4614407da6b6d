package agent

import (
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/rawsocket"
	"github.com/fencefs/fencefs/internal/require"
)

// newTestConnection returns a connection whose client has closed its end unless isOpen is set.
func newTestConnection(t *testing.T, isOpen bool) *connection {
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	serverEnd := os.NewFile(uintptr(descriptors[0]), "server end")
	conn, err := net.FileConn(serverEnd)
	require.NoError(t, err)
	t.Cleanup(func() {
		conn.Close()
		_, _ = serverEnd.Close(), unix.Close(descriptors[1])
	})
	if !isOpen {
		require.NoError(t, unix.Shutdown(descriptors[1], unix.SHUT_RDWR))
	}
	return &connection{conn: rawsocket.New(conn)}
}

// No goroutine watches these attachments, as if the agent had not yet noticed an exit or a close.
func TestLivenessDoesNotWaitForTheAgentToNotice(t *testing.T) {
	running, err := identifyProcess(os.Getpid())
	require.NoError(t, err)
	exited := running
	exited.StartTime = "0"
	open, closed := []*connection{newTestConnection(t, true)}, []*connection{newTestConnection(t, false)}
	for name, testCase := range map[string]struct {
		peer                  process
		connections           []*connection
		hasDisconnect, isLive bool
	}{
		"reconnecting":                  {peer: running, isLive: true},
		"connection lost":               {peer: running, connections: closed, isLive: true},
		"unread NBD_CMD_DISC":           {peer: running, connections: closed, hasDisconnect: true},
		"exited":                        {peer: exited},
		"exited with unread input":      {peer: exited, connections: closed},
		"connection left to the kernel": {peer: exited, connections: open, isLive: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			key := attachmentKey{Peer: testCase.peer}
			table := &attachmentTable{byKey: map[attachmentKey]*attachment{}}
			a := newAttachment(table, attachmentRecord{attachmentKey: key}, 7)
			table.byKey[key] = a
			a.connections.Store(&testCase.connections)
			if testCase.hasDisconnect {
				defer time.AfterFunc(hangUpTimeout/2, func() { a.updateState(func() { a.phase = phaseEnding }) }).Stop()
			}
			if isLive := table.isOwnerLive(t.Context(), 7, key.formatOwner()); isLive != testCase.isLive {
				t.Errorf("%s: isOwnerLive = %t, expected %t", name, isLive, testCase.isLive)
			}
			if table.isOwnerLive(t.Context(), 8, key.formatOwner()) {
				t.Errorf("%s: the owner is live for another image", name)
			}
		})
	}
}

func TestExitOfAStoppedGuestIsReportedOnlyOnceItsAttachmentHasResumed(t *testing.T) {
	exited, err := identifyProcess(os.Getpid())
	require.NoError(t, err)
	exited.StartTime = "0"
	record := attachmentRecord{attachmentKey: attachmentKey{Peer: exited, Protocol: ProtocolVhostUser}, ImageID: 7, IsEnding: true}
	table := &attachmentTable{records: newAttachmentRecords(t.TempDir(), t.TempDir())}
	loadStopFile(table.records.getRuntimePath(stopFileKind, record.attachmentKey)).saveFingerprint(9)
	synctest.Test(t, func(t *testing.T) {
		a := newAttachment(table, record, record.ImageID)
		if !a.isLive(t.Context()) {
			t.Error("the attachment has ended before it could record its handoff")
		}
		time.AfterFunc(hangUpTimeout/2, func() { a.hasUnreportedStop.Store(false) })
		if a.isLive(t.Context()) {
			t.Error("the attachment is live after it has resumed")
		}
	})
}
