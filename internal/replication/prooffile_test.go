package replication

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/fencefs/fencefs/internal/require"
)

func TestProofOfVersion1IsReadableOnlyInItsBoot(t *testing.T) {
	stored, err := os.ReadFile("testdata/version1.raft-proof")
	require.NoError(t, err)
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "raft-proof"), stored, 0o600))
	for _, isSameBoot := range []bool{false, true} {
		proofs, err := openProofFile(directory)
		require.NoError(t, err)
		if isSameBoot {
			copy(proofs.header.BootID[:], "0b8e7c52-6f0f-4d6b-9a53-1f2f3a4b5c6d")
		}
		expected := Proof{Term: 7, Vote: 3, LastEntry: EntryID{Term: 6, Index: 1234}}
		if proof := proofs.load(); (proof != nil) != isSameBoot || isSameBoot && *proof != expected {
			t.Errorf("isSameBoot = %t: loaded %+v; the file holds %+v", isSameBoot, proof, expected)
		}
		require.NoError(t, proofs.file.Close())
	}
}

func TestProofWithAFlippedBitIsIgnored(t *testing.T) {
	proofs, err := openProofFile(t.TempDir())
	require.NoError(t, err)
	expected := Proof{Term: 7, Vote: 3, LastEntry: EntryID{Term: 6, Index: 1234}, History: 9}
	require.NoError(t, proofs.store(expected))
	if proof := proofs.load(); proof == nil || *proof != expected {
		t.Fatalf("loaded %+v, expected %+v", proof, expected)
	}
	stored, err := os.ReadFile(proofs.file.Name())
	require.NoError(t, err)
	for bitIndex := range 8 * len(stored) {
		damaged := slices.Clone(stored)
		damaged[bitIndex/8] ^= 1 << (bitIndex % 8)
		_, err = proofs.file.WriteAt(damaged, 0)
		require.NoError(t, err)
		if proof := proofs.load(); proof != nil {
			t.Errorf("loaded %+v with bit %d flipped", proof, bitIndex)
		}
	}
	require.NoError(t, proofs.file.Close())
}
