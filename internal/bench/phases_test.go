package bench

import (
	"reflect"
	"testing"
	"time"
)

func TestPhasesReportTheLastCommandOfEachHost(t *testing.T) {
	var timer phaseTimer
	getTime := func(seconds int) time.Time { return time.Unix(int64(seconds), 0) }
	timer.startPhase("create", getTime(0))
	timer.startPhase("prefill", getTime(2))
	for hostIndex := range 10 {
		timer.recordCommand(hostIndex, getTime(3+hostIndex))
	}
	timer.recordCommand(3, getTime(32))
	expected := []Phase{
		{Name: "create", StartTime: getTime(0), DurationSeconds: 2},
		{Name: "prefill", StartTime: getTime(2), DurationSeconds: 31, HostsFinished: &FinishTimes{P50: 6, P90: 10, Max: 30, LastHostIndex: 3}},
	}
	if phases := timer.listPhases(getTime(33)); !reflect.DeepEqual(phases, expected) {
		t.Errorf("the phases are %+v with %+v, expected %+v", phases, phases[1].HostsFinished, expected)
	}
}
