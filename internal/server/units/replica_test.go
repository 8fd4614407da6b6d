package units

import (
	"strings"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/server/metastore"
	"github.com/fencefs/fencefs/internal/unit/control"
)

// The secondary's earlier status lacks the flushes that only it still holds, so the primary's old disk would look current.
func TestSecondaryStatusFromBeforeThePrimaryRestartedDecidesNothing(t *testing.T) {
	unit := metadata.Unit{Replicas: []metadata.Replica{{Name: "a"}, {Name: "b"}}, Mirror: base.ReplicaSet{Epoch: 1, InSyncSecondaries: 1}}
	restartTime := time.Now()
	for _, delay := range []time.Duration{-time.Millisecond, time.Millisecond} {
		l := &link{}
		l.replicas.workers = map[metadata.Replica]runningWorker[*replica]{}
		for index, latest := range []observation{{restartTime: restartTime}, {requestTime: restartTime.Add(delay)}} {
			latest.status = &control.Status{}
			l.replicas.workers[unit.Replicas[index]] = runningWorker[*replica]{worker: &replica{observation: latest, answerTime: restartTime.Add(time.Hour)}}
		}
		if _, areKnown := l.listStatuses(unit); areKnown != (delay > 0) {
			t.Errorf("areKnown = %t for a status requested %v after the restart", areKnown, delay)
		}
	}
}

// At cluster version 1, only the designator tells a foreign serving replica from this unit's.
func TestCounterOfAnotherDesignatorIsNotRecorded(t *testing.T) {
	state, designator := metadata.NewVersion1State(), control.Designator{1}
	spec := metadata.UnitSpec{Name: "unit", Size: 1 << 30, Designator: designator[:]}
	unit, err := metadata.Execute(state, metadata.Header{}, metadata.AddUnit{UnitSpec: spec, Replicas: []metadata.Replica{{Name: "a"}}})
	require.NoError(t, err)
	leader := metastore.NewLeader(metastore.NewStore(state), nil)
	r := &replica{link: &link{Manager: &Manager{leader: leader}, leader: leader, id: unit.ID}}
	r.recordStatus(control.Status{Designator: designator, FlushCounter: 5}, time.Now())
	r.recordStatus(control.Status{Designator: control.Designator{2}, FlushCounter: 9}, time.Now())
	if counter := r.link.getIdentity(unit, false).MinimumFlushCounter; counter != 5 {
		t.Errorf("the expected flush counter is %d, but the unit has issued only 5", counter)
	}
}

func TestExplainRefusal(t *testing.T) {
	newStatus := func(id base.HistoryID) control.Status {
		return control.Status{TargetName: "unit", SupportedVersion: base.MinClusterVersion, NewestTerm: 1, History: base.History{ID: id}}
	}
	founded, upgraded, oldRelease := base.History{ID: 1}, base.History{ID: 1, IsUpgraded: true}, control.Status{TargetName: "unit", SupportedVersion: base.ClusterVersion5, NewestTerm: 1}
	for name, testCase := range map[string]struct {
		status   control.Status
		history  base.History
		expected string
	}{
		"own":                       {newStatus(1), founded, ""},
		"unused":                    {control.Status{TargetName: "unit", SupportedVersion: base.MinClusterVersion}, founded, ""},
		"predecessor":               {newStatus(1), base.NewSuccessorHistory(founded), ""},
		"before the upgrade":        {newStatus(0), upgraded, ""},
		"old release at version 1":  {oldRelease, base.History{}, "release before 0.3.0"},
		"old release at version 2":  {oldRelease, upgraded, "release before 0.3.0"},
		"another unit":              {control.Status{TargetName: "other"}, founded, "serves target"},
		"foreign node":              {newStatus(2), founded, "belongs to history"},
		"foreign node of version 1": {newStatus(0), founded, "belongs to history"},
		"successor of this history": {newStatus(2), base.History{}, "belongs to history"},
	} {
		actual := explainRefusal(testCase.status, "unit", testCase.history, base.ClusterVersion7)
		if !strings.Contains(actual, testCase.expected) || (actual == "") != (testCase.expected == "") {
			t.Errorf("%s: refusal = %q, expected %q", name, actual, testCase.expected)
		}
	}
}

func TestReplicaOfAnEarlierReleaseIsRefusedFromVersion8(t *testing.T) {
	for supported, isRefused := range map[base.ClusterVersion]bool{base.ClusterVersion6: true, base.ClusterVersion7: true, base.ClusterVersion8: false} {
		refusal := explainRefusal(control.Status{TargetName: "unit", SupportedVersion: supported}, "unit", base.History{ID: 1}, base.ClusterVersion8)
		if strings.Contains(refusal, "upgrade it") != isRefused {
			t.Errorf("supported version %d: refusal = %q, expected one: %t", supported, refusal, isRefused)
		}
	}
}

func TestSecretsDifferBetweenHistoriesButSurviveAnUpgrade(t *testing.T) {
	deriveSecrets := func(history base.History) [4]any {
		m := &Manager{config: Config{Secret: []byte("secret"), GetHistory: func() base.History { return history }}}
		return [4]any{
			m.GetHostLogin(metadata.Host{Name: "host0", Stock: true}), m.GetHostLogin(metadata.Host{Name: "host0"}),
			m.config.newServerInitiator(dataInitiatorName, metadata.Unit{}), m.config.deriveReceiptKey(metadata.Unit{}),
		}
	}
	if deriveSecrets(base.History{}) != deriveSecrets(base.History{ID: 1, IsUpgraded: true}) {
		t.Error("an upgrade changed a secret")
	}
	first, second := deriveSecrets(base.History{ID: 1}), deriveSecrets(base.History{ID: 2})
	for index := range first {
		if isShared, isStock := first[index] == second[index], index == 0; isShared != isStock {
			t.Errorf("isShared = %t for secret %d of two histories", isShared, index)
		}
	}
}
