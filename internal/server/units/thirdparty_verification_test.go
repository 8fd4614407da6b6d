package units

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/scsi"
	"github.com/fencefs/fencefs/internal/unit/unittest"
)

func TestProbeFindsOneSectorOfData(t *testing.T) {
	p := newTestProbe(t, unittest.StartStandalone(t).Settings.ISCSIAddress, 0, new(atomic.Uint64), nil)
	p.identity.Incarnation = 1
	for range 2 { // An interrupted addition can be repeated.
		_, err := p.run(t.Context(), false)
		require.NoError(t, err)
	}
	size, err := p.session.ReadCapacity(t.Context())
	require.NoError(t, err)
	if err := checkEmpty(t.Context(), p.session, size, time.Time{}); !strings.Contains(fmt.Sprint(err), "may hold data") {
		t.Errorf("an unfinished scan returned %v, expected a refusal", err)
	}
	write := &initiator.Command{CDB: scsi.NewWrite(base.DeviceOffset(size/128*65).LBA(), 1), Output: []byte{base.SectorSize - 1: 1}}
	require.NoError(t, p.session.ExecuteRetrying(t.Context(), write))
	if _, err := p.run(t.Context(), false); !strings.Contains(fmt.Sprint(err), "holds data") {
		t.Errorf("the probe returned %v, expected a refusal", err)
	}
}
