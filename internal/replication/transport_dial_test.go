package replication

import (
	"context"
	"errors"
	"net"
	"testing"
)

func TestOnlyASnapshotUsesTheSnapshotDialer(t *testing.T) {
	errMessageDial, errSnapshotDial := errors.New("Config.Dial was called"), errors.New("Config.DialForSnapshot was called")
	sender := &transport{peers: map[MemberID]*peer{}, config: Config{
		Dial:            func(context.Context, string, string) (net.Conn, error) { return nil, errMessageDial },
		DialForSnapshot: func(context.Context, string, string) (net.Conn, error) { return nil, errSnapshotDial },
	}}
	for snapshotSize, expected := range map[int64]error{0: errMessageDial, 1: errSnapshotDial} {
		if err := sender.withConnection(t.Context(), 1, hello{SnapshotSize: snapshotSize}, nil); !errors.Is(err, expected) {
			t.Errorf("snapshot size %d: got error %v, expected %v", snapshotSize, err, expected)
		}
	}
}
