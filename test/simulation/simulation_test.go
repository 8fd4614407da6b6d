package simulation

import (
	"bytes"
	"flag"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/fencefs/fencefs/internal/mutation"
)

var (
	firstSeed  = flag.Uint64("first-seed", 1, "first seed of TestSeeds")
	seedCount  = flag.Uint64("seeds", 108, "number of seeds that TestSeeds runs")
	replaySeed = flag.Uint64("replay", 0, "seed whose trace TestReplay prints")
)

// requiredSituations must each occur in TestSeeds, or it would prove little.
var requiredSituations = []string{
	"I/O refused", "all servers boot empty", "block relocated", "crash of all nodes", "fence after recall timeout",
	"fenced key registered but not confirmed", "file reclaimed", "handle failed", "layout returned",
	"mediated read", "mediated write", "opened as candidate", "opened as destination", "opened as holder", "opened as read-only",
	"old or empty server disk", "partition", "pause",
	"queued command aborted", "secondary promoted", "server power loss", "snapshot restored",
	"restore followed a relocation", "interrupted reuse record counted", "unit replica wiped", "write resumed after a fence", "server reverted", "leader lacks a mark",
	"cluster restored", "foreign node emptied", "disk trusted", "replica removed", "replica removal refused",
}

func TestSeeds(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(1000)) // The live heap is so small that the default runs 6 times slower.
	var mutex sync.Mutex
	totals := make(map[string]int)
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		workers.Go(func() error {
			report, err := Run(Options{Seed: seed})
			if err != nil {
				t.Errorf("%v\nreplay: go test ./test/simulation -v -run TestReplay -replay %d", err, seed)
			}
			mutex.Lock()
			defer mutex.Unlock()
			totals["step"] += report.StepCount
			for situation, count := range report.Counts {
				totals[situation] += count
			}
			return nil
		})
	}
	_ = workers.Wait() // The workers report through t.
	for _, situation := range slices.Sorted(maps.Keys(totals)) {
		t.Logf("%12d %s", totals[situation], situation)
	}
	for _, situation := range requiredSituations {
		if totals[situation] == 0 {
			t.Errorf("no seed reached %q", situation)
		}
	}
}

// TestRegressionSeeds runs seeds that have failed. A change to the order of random draws gives them other runs.
func TestRegressionSeeds(t *testing.T) {
	for name, seeds := range map[string][]uint64{
		"write begins in the last event before a restore": {
			15001585, 15005693, 15015849, 15018761, 15040233, 15042033, 15045349, 15047785,
			15048241, 15056969, 15063889, 15069477, 15071269, 15078061, 15093581,
		},
		"candidate opens during an unconfirmed fence":      {15012607, 15023487},
		"founder and one follower of five have equal logs": {15001901},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, seed := range seeds {
				_, err := Run(Options{Seed: seed})
				if err != nil {
					t.Error(err)
				}
			}
		})
	}
}

func TestReplay(t *testing.T) {
	if *replaySeed != 0 {
		if _, err := Run(Options{Seed: *replaySeed, Trace: os.Stdout}); err != nil {
			t.Fatal(err)
		}
		return
	}
	for seed := range uint64(8) {
		var traces [2]bytes.Buffer
		for index := range traces {
			if _, err := Run(Options{Seed: seed, Trace: &traces[index]}); err != nil {
				t.Fatal(err)
			}
		}
		if !bytes.Equal(traces[0].Bytes(), traces[1].Bytes()) {
			t.Errorf("two runs of seed %d have different traces", seed)
		}
	}
}

func TestCheckerDetectsMissingProtection(t *testing.T) {
	for _, protection := range []mutation.Protection{mutation.AbortOnPreempt, mutation.RetirePreemptedKey, mutation.HoldMediatedRange, mutation.ConfirmLocalReads} {
		t.Run(string(protection), func(t *testing.T) {
			t.Parallel()
			const maxSeedCount = 2000
			for seed := range uint64(maxSeedCount) {
				if _, err := Run(Options{Seed: seed, DisabledProtection: protection}); err != nil {
					t.Log(err)
					return
				}
			}
			t.Errorf("%d seeds passed without the protection", maxSeedCount)
		})
	}
}
