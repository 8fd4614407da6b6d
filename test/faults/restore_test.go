package faults

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

// overwriter saves random blocks of an image that is fully allocated, so a restore owes it every one.
type overwriter struct {
	name  string
	saved []byte
	// pending is the write whose sync had not returned when the overwriter stopped.
	pending       []byte
	pendingOffset int
}

func (w *overwriter) run(ctx context.Context, file *client.File, source *rand.ChaCha8) (err error) {
	for ; ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
		w.pending, w.pendingOffset = make([]byte, base.BlockSize), rand.New(source).IntN(len(w.saved)/base.BlockSize)*base.BlockSize
		_, _ = source.Read(w.pending)
		_, err = file.WriteAt(w.pending, int64(w.pendingOffset))
		if err == nil {
			err = file.Sync(ctx)
		}
		if err != nil {
			return err
		}
		copy(w.saved[w.pendingOffset:], w.pending)
	}
	return nil
}

func (w *overwriter) verify(t *testing.T, cluster *testcluster.Cluster) {
	path := filepath.Join(t.TempDir(), "exported")
	cluster.RunCLI("image", "export", w.name, path)
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	for offset := 0; offset < len(w.saved); offset += base.BlockSize {
		block := actual[offset:][:base.BlockSize]
		if !bytes.Equal(block, w.saved[offset:][:base.BlockSize]) && (offset != w.pendingOffset || !bytes.Equal(block, w.pending)) {
			t.Fatalf("image %s has %.16x at offset %d, expected %.16x", w.name, block, offset, w.saved[offset:])
		}
	}
	w.saved = actual
}

// restoreRun gives a cluster random operators' commands and restarts, and then destroys its servers.
type restoreRun struct {
	*testcluster.Cluster
	t                      *testing.T
	random                 *rand.Rand
	writers                []*overwriter
	backupPath, importPath string
	// replacesUnits adds 'backup --server', and the removal and second addition of a unit.
	replacesUnits bool
}

func (r *restoreRun) drawUnit() admin.Unit {
	units := testcluster.CallAdmin(r.Cluster, admin.GetStatus, admin.Empty{}).Units
	return units[r.random.IntN(len(units))]
}

func (r *restoreRun) runCommand() {
	unit, image := r.drawUnit(), r.writers[r.random.IntN(len(r.writers))].name
	switch r.random.IntN(6) {
	case 0:
		r.RunCLI("backup", "--overwrite", r.backupPath)
	case 1:
		r.RunCLI("image", "relocate", image, "--to", unit.Name)
	case 2:
		r.RunCLI("unit", "drain", unit.Name, "--no-wait")
		time.Sleep(time.Duration(r.random.Int64N(int64(time.Second))))
		r.restartNode()
		r.RunCLI("unit", "drain", unit.Name, "--cancel")
	case 3:
		r.RunCLI("image", "import", "--overwrite", r.importPath, "temporary") // It reuses freed blocks.
		if r.replacesUnits {                                                  // Only the old disks would show that an image of the backup was deleted, so its restore needs --lost-unit.
			r.RunCLI("image", "delete", "temporary")
		}
	case 4:
		replica := unit.Replicas[r.random.IntN(len(unit.Replicas))].Name
		r.RunCLI("unit", "remove-replica", replica)
		r.RunCLI("unit", "add-replica", replica)
	default:
		r.restartNode()
	}
	r.RequireHealthy()
}

// replaceUnit gives a unit new disks under its name. It may first save the leader's state as the backup.
func (r *restoreRun) replaceUnit() {
	if r.random.IntN(2) == 0 {
		r.RunCLI("backup", "--overwrite", "--server", r.GetLeader().Name, r.backupPath)
	}
	unit := r.drawUnit()
	r.RunCLI("unit", "drain", unit.Name)
	r.RunCLI("unit", "remove", unit.Name)
	for _, replica := range unit.Replicas {
		node := r.FindNode(replica.Name)
		node.Kill()
		require.NoError(r.t, errors.Join(node.Wipe(), node.Start()))
	}
	testcluster.WaitUntil(r.t, "the empty replicas answer", func() bool {
		_, err := r.TryCLI("unit", "add", unit.Name)
		return err == nil
	})
	r.RequireHealthy()
	r.RunCLI("image", "relocate", r.writers[r.random.IntN(len(r.writers))].name, "--to", unit.Name)
}

func (r *restoreRun) restartNode() {
	node := r.Nodes()[r.random.IntN(len(r.Nodes()))]
	node.Kill()
	r.StartNode(node)
}

// destroyServers does so while a relocation runs.
func (r *restoreRun) destroyServers() {
	testcluster.WaitUntil(r.t, "the relocations at the backup have left one copy", func() bool {
		return testcluster.CallAdmin(r.Cluster, admin.GetStatus, admin.Empty{}).UnzeroedBytes == 0
	})
	ctx, cancel := context.WithCancel(r.t.Context())
	var relocations sync.WaitGroup
	for _, writer := range r.writers {
		request := admin.RelocateImageRequest{Name: writer.name, Unit: r.drawUnit().Name}
		relocations.Go(func() { _, _ = admin.RelocateImage.Call(ctx, r.Admin, request) })
	}
	time.Sleep(time.Duration(r.random.Int64N(int64(150 * time.Millisecond))))
	for _, server := range r.Servers {
		server.Kill()
	}
	for _, server := range r.Servers {
		require.NoError(r.t, server.Wipe())
	}
	cancel()
	relocations.Wait()
}

func (r *restoreRun) runRound(round int) {
	const commandCount = 6
	ctx, stop := context.WithCancel(r.t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stop()
	host, err := client.Dial(r.t.Context(), client.Config{Servers: r.AdminConfig.NFSAddresses, TLS: r.NewHostTLSConfig(fmt.Sprint("host", round))})
	require.NoError(r.t, err)
	context.AfterFunc(ctx, func() { _ = host.Close(ctx) }) // The context has ended, so this does not wait.
	for _, writer := range r.writers {
		file, err := host.Open(ctx, writer.name, client.OpenOptions{})
		require.NoError(r.t, err)
		source := rand.NewChaCha8([32]byte{byte(r.random.Uint32()), byte(round)})
		writers.Go(func() {
			err := writer.run(ctx, file, source)
			if ctx.Err() == nil {
				r.t.Errorf("image %s: %v", writer.name, err)
			}
		})
	}
	for range commandCount {
		r.runCommand()
		if r.replacesUnits && r.random.IntN(3) == 0 {
			r.replaceUnit()
		}
	}
	r.destroyServers()
	time.Sleep(200 * time.Millisecond) // A writer with a layout continues without servers.
}

// The second round may restore the backup of the first, across the history that lies between them.
func TestRestoreAfterRandomCommands(t *testing.T) {
	const imageSize, roundCount = 12 << 20, 2
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			r := &restoreRun{
				Cluster: testcluster.Start(t, testcluster.Options{UnitReplicaCount: 2, UnitSize: 256 * config.MiB}), t: t, random: rand.New(rand.NewPCG(seed, 0)),
				backupPath: filepath.Join(t.TempDir(), "backup"), importPath: filepath.Join(t.TempDir(), "input"), replacesUnits: seed >= 3,
			}
			for index := range 3 {
				writer := &overwriter{name: fmt.Sprint("vm", index), saved: make([]byte, imageSize)}
				_, err := rand.NewChaCha8([32]byte{byte(index)}).Read(writer.saved)
				require.NoError(t, errors.Join(err, os.WriteFile(r.importPath, writer.saved, 0o600)))
				r.RunCLI("image", "import", r.importPath, writer.name)
				r.writers = append(r.writers, writer)
			}
			r.RunCLI("backup", r.backupPath)
			for round := range roundCount {
				r.runRound(round)
				t.Log(r.RunCLI("server", "restore", r.backupPath, "--config", r.Servers[0].ConfigPath))
				r.StartAll()
				for _, writer := range r.writers {
					writer.verify(t, r.Cluster)
				}
				r.RunCLI("check")
			}
		})
	}
}
