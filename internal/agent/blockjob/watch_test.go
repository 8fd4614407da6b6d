package blockjob

import (
	"errors"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
)

func TestSharedQCOW2ImageNeedsCountsSinceItsActivation(t *testing.T) {
	for incarnation, expected := range map[uint64]bool{0: true, 1: false, 2: true} {
		watch := Watch{IsShared: true, AtActivation: []base.Source{{Activity: base.Activity{Incarnation: 1}}}}
		if mustWait := watch.MustWait(RiskNone, true, []base.Source{{Activity: base.Activity{Incarnation: incarnation}}}); mustWait != expected {
			t.Errorf("a write waits for incarnation %d: %t, expected %t", incarnation, mustWait, expected)
		}
	}
}

func TestOnlyAProofThatASourceRunsRefusesItsDestination(t *testing.T) {
	type sources = []base.Source
	newSource := func(owner string, incarnation, flushCount, modificationCount uint64) base.Source {
		activity := base.Activity{Incarnation: incarnation, FlushCount: flushCount, ModificationCount: modificationCount}
		return base.Source{SourceID: base.SourceID{Owner: owner}, Activity: activity}
	}
	initial, stopped, written := newSource("a", 1, 5, 9), newSource("a", 1, 6, 10), newSource("a", 1, 6, 11)
	idle, silent := newSource("b", 1, 0, 0), newSource("a", 0, 0, 0)
	live := Watch{AtOpen: sources{initial}, IsStreamLive: true}
	activated := Watch{AtOpen: sources{initial}, AtActivation: sources{stopped}}
	for name, test := range map[string]struct {
		watch              Watch
		atArrival, current sources
		expected           error
	}{
		"switchover":                 {live, sources{stopped}, sources{stopped}, nil},
		"no flush":                   {live, sources{initial}, sources{initial}, errNotFlushed},
		"saved before the open":      {Watch{AtOpen: sources{initial}}, sources{initial}, sources{initial}, nil},
		"silent source":              {Watch{AtOpen: sources{silent}, IsStreamLive: true}, sources{silent}, sources{stopped}, nil},
		"restarted agent":            {live, sources{newSource("a", 2, 5, 9)}, sources{newSource("a", 2, 5, 9)}, nil},
		"failed earlier destination": {Watch{AtOpen: sources{initial, idle}, IsStreamLive: true}, sources{stopped, idle}, sources{idle}, nil},
		"only that has not ended":    {Watch{AtOpen: sources{initial, idle}, IsStreamLive: true}, sources{idle}, sources{idle}, nil},
		"write during the wait":      {live, sources{stopped}, sources{written}, errStillWriting},
		"write after a restart":      {live, sources{stopped}, sources{newSource("a", 2, 0, 1)}, errStillWriting},
		"flush at the source's exit": {live, sources{stopped}, sources{newSource("a", 1, 7, 10)}, nil},
		"flush after the activation": {Watch{AtOpen: sources{initial}, AtActivation: sources{initial}, IsStreamLive: true}, sources{newSource("a", 1, 6, 9)}, sources{newSource("a", 1, 6, 9)}, errNotFlushed},
		"current tables":             {activated, sources{stopped}, sources{silent}, nil},
		"outdated tables":            {activated, sources{written}, sources{written}, errOutdatedTables},
	} {
		if err := test.watch.Check(test.atArrival, test.current); !errors.Is(err, test.expected) {
			t.Errorf("%s: got error %v, expected %v", name, err, test.expected)
		}
	}
}
