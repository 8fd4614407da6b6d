package server

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/atomicfile"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/daemon"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/restore"
	"github.com/fencefs/fencefs/internal/server/restore/survey"
	"github.com/fencefs/fencefs/internal/wait"
)

const (
	// RestoreFileName is the file, in a server's data directory, that holds the
	// initial state of a restored cluster. The server deletes it once that cluster runs.
	RestoreFileName = "restored-metadata"
	// The file is restoreMagic, which ends with the format version, and a metadata
	// snapshot. The magic keeps an unprepared backup from being used instead.
	restoreMagic = "fencefs-restore-1\n"
)

// Restore writes the metadata of a lost cluster to RestoreFileName in the empty data directory of node, which founds a new history from it. backup may be nil.
func Restore(ctx context.Context, settings config.Server, node *daemon.Node, backup io.Reader, options restore.Options) (plan survey.Plan, err error) {
	s, err := newServer(settings, node)
	if err == nil {
		err = s.checkNoStateRemains(ctx)
	}
	if err != nil {
		return plan, err
	}
	return restore.Run(ctx, restore.Request{
		Options: options, Access: s.newUnitsConfig(), Configured: settings.Units, Machines: settings.Machines, Backup: backup,
		SaveState: func(state *metadata.State) error { return writeStateFile(s.getRestorePath(), restoreMagic, state) },
	})
}

// checkNoStateRemains refuses to restore while a server's disk may be newer than the backup.
func (s *server) checkNoStateRemains(ctx context.Context) error {
	const advice = "run 'fencefs recover' with all servers running, which uses an intact disk first"
	entries, err := os.ReadDir(s.node.DataDirectory)
	if err != nil {
		return err
	}
	if len(entries) > 0 {
		return fmt.Errorf("data directory %s is not empty; %s, and move the contents away if it advises a restore", s.node.DataDirectory, advice)
	}
	peers := config.Admin{CredentialsFile: s.settings.CredentialsFile}
	for _, peer := range s.settings.Peers {
		peers.AdminAddresses = append(peers.AdminAddresses, peer.AdminAddress)
	}
	client, err := admin.NewClientWithDialer(peers, s.dial)
	if err != nil {
		return err
	}
	for _, report := range client.ListServerReports(ctx) {
		if report.HasState() {
			return fmt.Errorf("server %s still has its metadata; %s, and stop that server if it advises a restore", report.Name, advice)
		}
	}
	return nil
}

func (s *server) getRestorePath() string { return filepath.Join(s.node.DataDirectory, RestoreFileName) }

func writeStateFile(path, prefix string, state *metadata.State) error {
	file, err := atomicfile.Create(path, 0o600)
	if err != nil {
		return err
	}
	defer file.Discard()
	if _, err := io.WriteString(file, prefix); err != nil {
		return err
	}
	if err := state.WriteSnapshot(file); err != nil {
		return err
	}
	return file.Commit()
}

// loadInitialState returns the state with which this server would found a cluster.
func (s *server) loadInitialState() (*metadata.State, error) {
	file, err := os.Open(s.getRestorePath())
	if errors.Is(err, fs.ErrNotExist) {
		return metadata.NewState(), nil
	} else if err != nil {
		return nil, err
	}
	defer io.ReadCloser(file).Close()
	input := bufio.NewReader(file)
	if magic, _ := input.ReadSlice('\n'); string(magic) != restoreMagic {
		return nil, fmt.Errorf("%s was not written by 'fencefs server restore'; remove it", file.Name())
	}
	return metadata.ReadSnapshot(input)
}

// removeRestoreFile waits until the restored cluster has had a leader. From then
// on blocks are reused, so the file must never found a cluster again.
func (s *server) removeRestoreFile(ctx context.Context) error {
	for s.store.Clone().Term() == s.restoredTerm {
		if !wait.Sleep(ctx, 100*time.Millisecond) {
			return nil
		}
	}
	return os.Remove(s.getRestorePath())
}
