package faults

import (
	"context"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/localcluster"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

var fileNumberPattern = regexp.MustCompile(`\d{6,}`)

// indexStoredFiles returns the newest file of each kind that has contents, by its name without the file number.
func indexStoredFiles(t *testing.T, node *localcluster.Node) map[string]string {
	paths := map[string]string{}
	for _, directory := range []string{node.DataDirectory, node.RuntimeDirectory} {
		require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || !entry.Type().IsRegular() {
				return err
			}
			info, err := entry.Info()
			if err == nil && info.Size() > 0 {
				paths[fileNumberPattern.ReplaceAllString(entry.Name(), "")] = path
			}
			return err
		}))
	}
	return paths
}

// A node may refuse to start, and is then emptied as docs/operations.md says. Otherwise it must be a good copy.
func TestFlippedBitInEachStoredFileLosesNothing(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"server0", "unit0a"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Start(t, testcluster.Options{
				UnitCount: 1, UnitReplicaCount: 2, UnitSize: 256 * config.MiB, AgentCount: 1,
				OnUnexpectedExit: func(node *localcluster.Node, err error) {
					if node.Name != name {
						t.Error(err)
					}
				},
			})
			cluster.CreateImage("vm", 16*config.MiB)
			guest, node := testcluster.StartGuest(t, cluster.Agents[0].NBDSocket, "vm", 1), cluster.FindNode(name)
			random := rand.New(rand.NewPCG(1, 0))
			guest.WaitForProgress()
			for _, kind := range slices.Sorted(maps.Keys(indexStoredFiles(t, node))) {
				node.Stop()
				path, exists := indexStoredFiles(t, node)[kind]
				if !exists { // An emptied node has not written it again.
					cluster.StartNode(node)
					continue
				}
				t.Logf("flipped bit %d of %s", testcluster.FlipRandomBit(t, random, path), path)
				require.NoError(t, node.Start())
				ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
				err := node.WaitUntilReady(ctx)
				cancel()
				if node.PID() == 0 {
					t.Log(err)
					require.NoError(t, node.Wipe())
				}
				cluster.StartNode(node)
				cluster.RequireHealthy()

				// The damaged node takes over, and the other is resynchronized from it.
				other := cluster.FindNode("unit0b")
				if node.Role == localcluster.RoleServer {
					other = cluster.GetLeader()
				}
				other.Stop()
				cluster.StartNode(other)
				cluster.RequireHealthy()
				guest.WaitForProgress()
			}
			guest.VerifyAll(cluster.Agents[0].NBDSocket)
			cluster.RunCLI("check")
		})
	}
}
