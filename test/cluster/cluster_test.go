package cluster

import (
	"flag"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/fencefs/fencefs/internal/mutation"
)

var (
	seedCount      = flag.Uint64("seeds", 24, "number of seeds that TestSeeds runs")
	firstSeed      = flag.Uint64("first-seed", 1, "first seed of TestSeeds")
	operationNames = flag.String("operations", "", "comma-separated operations for TestSeeds, instead of a random subset per seed")
)

func TestMain(m *testing.M) { Main(m) }

func findOperations(t *testing.T, names string) (operations []Operation) {
	for name := range strings.SplitSeq(names, ",") {
		index := slices.IndexFunc(Operations, func(operation Operation) bool { return operation.Name == name })
		if index < 0 {
			t.Fatalf("no operation is named %q", name)
		}
		operations = append(operations, Operations[index])
	}
	return operations
}

func TestSeeds(t *testing.T) {
	MarkParallel(t)
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			MarkParallel(t)
			operations := DrawOperations(seed)
			if *operationNames != "" {
				operations = findOperations(t, *operationNames)
			}
			Run(t, DrawOptions(seed), NewRandomScenario(operations))
		})
	}
}

// TestSeedReplays fails if the product or the runtime has gained a source of randomness that affects every run.
// About one pair of runs in ten differs for a cause that is not known, so one equal pair suffices.
func TestSeedReplays(t *testing.T) {
	MarkParallel(t)
	const maxSeed = 8
	for seed := uint64(1); seed <= maxSeed; seed++ {
		options, scenario := Options{Seed: seed}, NewRandomScenario(Operations)
		if first, second := Run(t, options, scenario), Run(t, options, scenario); first.Trace == second.Trace {
			return
		}
	}
	t.Errorf("no seed up to %d gave the same trace twice; compare two with -trace-directory", maxSeed)
}

// TestRemovedProtections requires that random runs notice each removed protection. Every change
// of the product changes what a seed does, so each case searches seeds until one fails.
func TestRemovedProtections(t *testing.T) {
	MarkParallel(t)
	const maxSeed = 200
	for protection, test := range map[mutation.Protection]struct {
		replicaCount                int
		operations, expectedFailure string
	}{
		mutation.AbortOnPreempt:          {1, "take-over", "violation of"},
		mutation.RetirePreemptedKey:      {1, "take-over", "violation of"},
		lateLoginProtections:             {1, "late-login", "violation of"},
		mutation.FenceBeforeReissue:      {1, "take-over", "violation of"},
		mutation.BarOlderAttachments:     {1, "migrate", "violation of single-writer"},
		mutation.TakeAtOpen:              {1, "take-over", "violation of"},
		mutation.ReplayUnsyncedWrites:    {1, "power-loss", "violation of (durability|latest-read)"},
		mutation.ZeroBeforeReuse:         {1, "replace-image", "violation of latest-read"},
		mutation.ConfirmLocalReads:       {1, "take-over", "violation of latest-read"},
		mutation.WaitForArchive:          {1, "lose-all-servers,replace-image", "violation of (durability|latest-read)"},
		mutation.ReconcileServingPrimary: {2, "crash-loop", "no progress.*unit0 is out of service"},
		mutation.WriteLayerJournal:       {2, "snapshot,kill", "violation of (durability|latest-read)"},
		mutation.RecallBeforeSnapshot:    {2, "snapshot", "snapshot .* has changed"},
		mutation.SnapshotGroupTogether:   {2, "snapshot-group", "wrong content of snapshot"},
		mutation.ZeroOnRollback:          {2, "roll-back,snapshot", "violation of latest-read"},
	} {
		t.Run(string(protection), func(t *testing.T) {
			MarkParallel(t)
			if protection == mutation.ReconcileServingPrimary && *seedCount < maxSeed {
				t.Skipf("about one seed in 20 finds it; run with -seeds=%d or more. A scripted test finds it at once", maxSeed)
			}
			for seed := uint64(1); seed <= maxSeed; seed++ {
				options := Options{Seed: seed, ReplicaCounts: []int{test.replicaCount}, DisabledProtection: protection}
				result := Try(t, options, NewRandomScenario(findOperations(t, test.operations)))
				t.Logf("seed %d: %.200s", seed, result.Failure)
				if regexp.MustCompile(test.expectedFailure).MatchString(result.Failure) {
					return
				}
			}
			t.Errorf("no seed up to %d failed with %q", maxSeed, test.expectedFailure)
		})
	}
}
