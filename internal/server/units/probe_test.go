package units

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/iscsi"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/netfault"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/scsi"
	"github.com/fencefs/fencefs/internal/unit/unittest"
)

// hookedConn calls beforeWrite before each write.
type hookedConn struct {
	net.Conn
	beforeWrite func(data []byte)
}

func (c hookedConn) Write(data []byte) (int, error) {
	c.beforeWrite(data)
	return c.Conn.Write(data)
}

func newHookedDialer(beforeWrite func(data []byte)) netfault.DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		return hookedConn{conn, beforeWrite}, err
	}
}

// newTestProbe returns the probe of the leader of term, which is current while currentTerm has that value.
func newTestProbe(t *testing.T, portal string, term base.Term, currentTerm *atomic.Uint64, dial netfault.DialFunc) probe {
	logIn := func(ctx context.Context, name string) (*initiator.Session, error) {
		return initiator.Login(ctx, initiator.Config{
			InitiatorName: fmt.Sprint(name, term), TargetName: unittest.TargetName, Portals: []string{portal}, Dial: dial,
		})
	}
	session, err := logIn(t.Context(), fenceInitiatorName)
	require.NoError(t, err)
	t.Cleanup(session.Close)
	return probe{
		session: session, key: base.LeaderKey(term),
		logInVictim: func(ctx context.Context) (*initiator.Session, error) { return logIn(ctx, dataInitiatorName) },
		confirmTerm: func(context.Context) error {
			if currentTerm.Load() != uint64(term) {
				return errors.New("the term has ended")
			}
			return nil
		},
	}
}

// TestDeposedLeadersProbeChangesNothing pauses a probe before each of its SCSI commands
// in turn, while a successor adds the unit and saves data on it.
func TestDeposedLeadersProbeChangesNothing(t *testing.T) {
	ctx, portal := t.Context(), unittest.StartStandalone(t).Settings.ISCSIAddress
	data := bytes.Repeat([]byte{7}, 2*base.SectorSize)
	var currentTerm atomic.Uint64
	for pauseIndex := int64(1); ; pauseIndex++ {
		term := base.Term(currentTerm.Add(1))
		successor := newTestProbe(t, portal, term+1, &currentTerm, nil)
		addUnit := func() error {
			currentTerm.Add(1)
			_, err := successor.run(ctx, true)
			return errors.Join(err, successor.session.Register(ctx, successor.key), successor.session.Reserve(ctx, successor.key),
				successor.session.ExecuteRetrying(ctx, &initiator.Command{CDB: scsi.NewWrite(0, 2), Output: data}))
		}
		var commandCount atomic.Int64
		_, err := newTestProbe(t, portal, term, &currentTerm, newHookedDialer(func(pdu []byte) {
			isCommand := len(pdu) >= iscsi.HeaderSize && (*iscsi.Header)(pdu).Opcode() == iscsi.OpCommand
			if isCommand && commandCount.Add(1) == pauseIndex {
				if err := addUnit(); err != nil {
					t.Errorf("the successor failed during a pause before command %d: %v", pauseIndex, err)
				}
			}
		})).run(ctx, true)
		if commandCount.Load() < pauseIndex {
			require.NoError(t, err)
			return
		}

		holder, _, err := successor.session.ReadReservation(ctx)
		require.NoError(t, err)
		actual, err := successor.session.Query(ctx, scsi.NewRead(0, 2), len(data), len(data))
		if err != nil || holder != successor.key || !slices.Equal(actual, data) {
			t.Fatalf("after a pause before command %d: reservation holder %v, data intact %v, read error %v",
				pauseIndex, holder, slices.Equal(actual, data), err)
		}
	}
}

func TestTargetThatDoesNotReinstateSessionsIsRefused(t *testing.T) {
	var currentTerm atomic.Uint64
	var loginCount byte
	p := newTestProbe(t, unittest.StartStandalone(t).Settings.ISCSIAddress, 0, &currentTerm, func(ctx context.Context, network, address string) (net.Conn, error) {
		loginCount++
		isid := iscsi.ISID{5: loginCount} // The target sees each session as a new one.
		return newHookedDialer(func(pdu []byte) {
			if len(pdu) >= iscsi.HeaderSize && (*iscsi.Header)(pdu).Opcode() == iscsi.OpLoginRequest {
				*(*iscsi.Header)(pdu).ISID() = isid
			}
		})(ctx, network, address)
	})
	_, err := p.run(t.Context(), false)
	if err == nil || !strings.Contains(err.Error(), "same ISID") {
		t.Errorf("the probe returned %v, expected a refusal that names the ISID", err)
	}
}
