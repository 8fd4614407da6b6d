package replication

import (
	"log/slog"
	"os"
	"path/filepath"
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

// With the higher floor in its proof, the only server with a log would count as one that has lost data, and never vote.
func TestCrashAfterALowerVoteFloorLeavesTheDiskProven(t *testing.T) {
	t.Parallel()
	store, err := openLogStore(Config{DataDirectory: t.TempDir(), RuntimeDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	defer func() { require.NoError(t, store.close()) }()
	higher, lower := EntryID{Term: 5, Index: 3}, EntryID{Term: 4, Index: 7}
	require.NoError(t, store.storeWrites([]*Write{{VoteFloor: &higher, Proof: Proof{LastEntry: higher}}}, true))
	lowering := &Write{VoteFloor: &lower, Proof: Proof{LastEntry: lower}, lowersFloor: true}
	require.NoError(t, store.storeWrites([]*Write{lowering}, false)) // It ends where the crash does, before the new proof.
	if proof := store.proofs.load(); !lowering.Proof.covers(*proof) {
		t.Errorf("the proof is %+v, expected one that a disk with the floor %v covers", proof, lower)
	}
}

func TestOnlyItsOwnerCanReadTheLog(t *testing.T) {
	t.Parallel()
	config := Config{DataDirectory: t.TempDir(), RuntimeDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}
	directory := filepath.Join(config.DataDirectory, "log")
	for _, origin := range []string{"new", "existing"} {
		store, err := openLogStore(config)
		require.NoError(t, err)
		require.NoError(t, store.close())
		info, err := os.Stat(directory)
		require.NoError(t, err)
		if mode := info.Mode().Perm(); mode != 0o700 {
			t.Errorf("the %s directory has mode %v", origin, mode)
		}
		require.NoError(t, os.Chmod(directory, 0o755))
	}
}
