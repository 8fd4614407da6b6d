package initiator

import (
	"bytes"
	"context"
	"net"
	"slices"
	"strings"
	"testing"

	"github.com/fencefs/fencefs/internal/iscsi"
	"github.com/fencefs/fencefs/internal/require"
)

// replayedConn delivers fixed responses, and collects the requests.
type replayedConn struct {
	net.Conn
	responses *bytes.Reader
	requests  []byte
}

func (c *replayedConn) Read(buffer []byte) (int, error) { return c.responses.Read(buffer) }
func (*replayedConn) Close() error                      { return nil }

func (c *replayedConn) Write(data []byte) (int, error) {
	c.requests = append(c.requests, data...)
	return len(data), nil
}

// encodeLoginResponse replaces the spaces in keys with the delimiter.
func encodeLoginResponse(flags byte, keys string) []byte {
	header := iscsi.NewHeader(iscsi.OpLoginResponse, flags, len(keys))
	return slices.Concat(header[:], []byte(strings.ReplaceAll(keys, " ", "\x00")), padding[:iscsi.PaddingLength(len(keys))])
}

// replayLogin logs in to a target that skips authentication, then sends responses, and ends the login with finalKeys.
func replayLogin(t *testing.T, finalKeys string, responses ...[]byte) (session *Session, requests string, err error) {
	conn := &replayedConn{responses: bytes.NewReader(slices.Concat(
		encodeLoginResponse(iscsi.FlagTransit|iscsi.EncodeStages(iscsi.StageSecurity, iscsi.StageOperational), ""),
		slices.Concat(responses...),
		encodeLoginResponse(iscsi.FlagTransit|iscsi.EncodeStages(iscsi.StageOperational, iscsi.StageFullFeature), finalKeys)))}
	session, err = Login(t.Context(), Config{
		Portals: []string{"portal"},
		Dial:    func(context.Context, string, string) (net.Conn, error) { return conn, nil },
	})
	return session, strings.ReplaceAll(string(conn.requests), "\x00", " "), err
}

func TestProposalsInContinuedTextAreAnswered(t *testing.T) {
	stages := iscsi.EncodeStages(iscsi.StageOperational, 0)
	session, requests, err := replayLogin(t, "",
		encodeLoginResponse(stages|iscsi.FlagContinue, "TargetAlias=a MaxBurstLe"),
		encodeLoginResponse(stages, "ngth=4096 X-a=1 OFMarker=Yes "))
	require.NoError(t, err)
	if expected := " X-a=NotUnderstood OFMarker=No"; !strings.HasSuffix(strings.TrimRight(requests, " "), expected) || strings.Contains(requests, "TargetAlias") {
		t.Errorf("requests = %q, expected them to end with %q", requests, expected)
	}
	if length := session.limits.immediateLength; length != 4096 {
		t.Errorf("immediate data length = %d, expected the MaxBurstLength of 4096", length)
	}
}

func TestValueThatWasNotOfferedFailsTheLogin(t *testing.T) {
	if _, _, err := replayLogin(t, "DataDigest=CRC32C "); err == nil || !strings.Contains(err.Error(), "DataDigest") {
		t.Errorf("error = %v, expected one that names DataDigest", err)
	}
}
