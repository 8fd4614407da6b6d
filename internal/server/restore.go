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
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/atomicfile"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/daemon"
	"github.com/fencefs/fencefs/internal/metadata"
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

// Restore prepares a backup for the units as they are now, and writes the result
// to RestoreFileName in the empty data directory of node. The cluster resumes
// from it once every server has been started with only a copy of that file.
//
// Restore fences every host and deposes every server that still runs. Blocks
// that have been reused since the backup, and those on lostUnits, become holes.
// It returns the paths of the files that have such blocks.
func Restore(ctx context.Context, settings config.Server, node *daemon.Node, backup io.Reader, lostUnits []string) (damagedPaths []string, err error) {
	s, err := newServer(settings, node)
	if err != nil {
		return nil, err
	}
	if entries, err := os.ReadDir(node.DataDirectory); err != nil {
		return nil, err
	} else if len(entries) > 0 {
		return nil, fmt.Errorf("data directory %s is not empty; move its contents away first", node.DataDirectory)
	}
	state, err := metadata.ReadSnapshot(bufio.NewReader(backup))
	if err != nil {
		return nil, fmt.Errorf("%w; give a complete file from 'fencefs backup'", err)
	}
	for _, name := range lostUnits {
		if _, err := state.LookupUnit(name); err != nil {
			return nil, fmt.Errorf("--lost-unit %q is not a unit in the backup", name)
		}
	}
	units := slices.DeleteFunc(state.ListUnits(), func(unit metadata.Unit) bool { return slices.Contains(lostUnits, unit.Name) })
	unitsConfig := s.newUnitsConfig()
	unitsConfig.GetHistory = state.GetHistory
	input, term, err := unitsConfig.Survey(ctx, state.Term(), units)
	if err != nil {
		return nil, err
	}
	// The order dates the fences that PrepareRestore begins.
	header := metadata.Header{Time: metadata.NewTimestamp(time.Now())}
	if _, err := metadata.Execute(state, header, metadata.BeginTerm{Term: term, Leader: "restore"}); err != nil {
		return nil, err
	}
	report, err := state.PrepareRestore(input)
	if err != nil {
		return nil, err
	}
	for _, paths := range report.MissingPaths {
		damagedPaths = append(damagedPaths, paths...)
	}
	return append(damagedPaths, report.ClearedPaths...), s.writeRestoreFile(state)
}

func (s *server) getRestorePath() string { return filepath.Join(s.node.DataDirectory, RestoreFileName) }

func (s *server) writeRestoreFile(state *metadata.State) error {
	file, err := atomicfile.Create(s.getRestorePath(), 0o600)
	if err != nil {
		return err
	}
	defer file.Discard()
	if _, err := io.WriteString(file, restoreMagic); err != nil {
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
