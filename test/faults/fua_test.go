package faults

import (
	"bytes"
	"testing"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/bench/workload"
	"github.com/fencefs/fencefs/internal/bench/writerwait"
	"github.com/fencefs/fencefs/internal/nbd"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/unit/control"
)

// TestFUAWriteSurvivesPowerLossOfHostAndUnit leaves nobody to replay a write that no flush followed.
func TestFUAWriteSurvivesPowerLossOfHostAndUnit(t *testing.T) {
	t.Parallel()
	s := startScenario(t, "", 1, testcluster.Timeout)
	s.requireSuccess(s.getUnitControls().SetFaults(t.Context(), control.Faults{IsCacheVolatile: true}))
	export, err := nbd.Dial(t.Context(), nbd.ClientConfig{Network: "unix", Address: s.Agents[0].NBDSocket, ExportName: testImage.String()})
	s.requireSuccess(err)
	expected, completed := bytes.Repeat([]byte("FUA!"), 16<<10), make(chan error, 1)
	export.Submit(nbd.Call{Command: nbd.CommandWrite, Length: int64(len(expected)), Data: expected, IsFUA: true, OnComplete: func(err error) { completed <- err }})
	s.requireSuccess(<-completed)
	s.injectFault(workload.KillHost, s.Agents[0])
	restorePower := s.injectFault(workload.PowerCycleUnit, s.Units[0])
	restorePower()
	testcluster.WaitUntil(t, "the operator has trusted the disk", func() bool {
		units, _ := writerwait.TrustDisks(t.Context(), s.Admin, func(host string) bool { return host == s.Agents[0].Name })
		return len(units) > 0
	})

	file, err := s.dialNewHost(client.Config{}).Open(t.Context(), testImage.String(), client.OpenOptions{})
	s.requireSuccess(err)
	actual := make([]byte, len(expected))
	if _, err := file.ReadAt(actual, 0); err != nil || !bytes.Equal(actual, expected) {
		t.Fatalf("read %q... with error %v, expected the data of the FUA write", actual[:16], err)
	}
}
