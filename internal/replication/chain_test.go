package replication

import (
	"math/rand/v2"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/require"
)

// A chain that is truncated, compacted and stored must agree with the hashes of the whole log.
func TestHashChainMatchesModel(t *testing.T) {
	t.Parallel()
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var chain hashChain
		var snapshotIndex uint64
		model := []chainLink{{}} // By index.
		window := base.MarkWindow{First: random.Uint64N(20), Last: 20 + random.Uint64N(5)}
		for range 100 {
			index := max(snapshotIndex+1, uint64(max(0, len(model)-random.IntN(8)/6*2)))
			entry := &pb.Entry{Term: new(random.Uint64()), Index: &index}
			if random.IntN(8) == 0 {
				entry.Data = chainOrigin
			}
			chain.recordEntry(entry)
			model = append(model[:index], computeLink(model[index-1].Hash, entry))
			if random.IntN(10) == 0 {
				snapshotIndex = index
				retained := chain.selectLinks(base.MarkWindow{First: index, Last: index}, map[base.UnitID]base.MarkWindow{1: window})
				snapshot := newSnapshot(EntryID{Index: index}, nil)
				snapshot.Data = retained.appendTo(snapshot.Data)
				var err error
				chain, err = decodeSnapshotChain(snapshot)
				require.NoError(t, err)
			}
			for index := range uint64(len(model)) {
				link, isKnown := chain.findLink(index)
				isRetained := model[index].Hash == 0 || index >= snapshotIndex || window.First <= index && index <= window.Last
				if isKnown != isRetained || isKnown && link != model[index] {
					t.Fatalf("seed %d: link %d is %v, known %t, expected %v, known %t", seed, index, link, isKnown, model[index], isRetained)
				}
			}
		}
	}
}

func TestTruncatedChainIsRefused(t *testing.T) {
	t.Parallel()
	var chain hashChain
	for _, entry := range newEntries(1, 1, 3) {
		entry.Data = chainOrigin
		chain.recordEntry(entry)
	}
	snapshot := newSnapshot(EntryID{Index: 3}, nil)
	membershipSize, data := len(snapshot.Data), chain.appendTo(snapshot.Data)
	for size := membershipSize + 1; size < len(data); size++ {
		snapshot.Data = data[:size]
		_, err := decodeSnapshotChain(snapshot)
		require.ErrorIs(t, err, errMalformedChain)
	}
}
