package replication

import (
	"log/slog"
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/fencefs/fencefs/internal/require"
)

func newEntries(term, firstIndex, lastIndex uint64) (entries []*pb.Entry) {
	for index := firstIndex; index <= lastIndex; index++ {
		entries = append(entries, &pb.Entry{Term: &term, Index: new(index)})
	}
	return entries
}

// Otherwise a restart would find the old leader's entries after the new leader's.
func TestShorterSuffixReplacesTheWholeConflictingOne(t *testing.T) {
	t.Parallel()
	config := Config{DataDirectory: t.TempDir(), RuntimeDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}
	reopenAndStore := func(entries []*pb.Entry) (loaded []EntryID) {
		store, err := openLogStore(config)
		require.NoError(t, err)
		state, err := store.loadState()
		require.NoError(t, err)
		require.NoError(t, store.storeWrites([]*Write{{Entries: entries}}, true))
		require.NoError(t, store.close())
		for _, entry := range state.Entries {
			loaded = append(loaded, identifyEntry(entry))
		}
		return loaded
	}
	reopenAndStore(newEntries(1, 1, 5))
	reopenAndStore(newEntries(2, 2, 3))
	if actual, expected := reopenAndStore(nil), []EntryID{{1, 1}, {2, 2}, {2, 3}}; !slices.Equal(actual, expected) {
		t.Errorf("the log is %v, expected %v", actual, expected)
	}
}
