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

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/atomicfile"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/daemon"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/units"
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

// RestoreOptions lists the losses that an operator accepts. A unit or replica that is usable is used even if it is listed.
type RestoreOptions struct {
	LostUnits, LostReplicas, OldReplicas []string
	AcceptsDataLoss                      bool
	// UnitURLs has the URL of each third-party unit that was added or changed after the backup, by name.
	UnitURLs map[string]string
}

// Restore prepares a backup for the units as they are now, and writes the result to
// RestoreFileName in the empty data directory of node, which founds a new history from it.
//
// It first only reads, and refuses any loss that options does not accept. It then
// fences every host, deposes every server that still runs, and reads again.
func Restore(ctx context.Context, settings config.Server, node *daemon.Node, input io.Reader, options RestoreOptions) (plan units.RestorePlan, err error) {
	s, err := newServer(settings, node)
	if err != nil {
		return plan, err
	}
	err = s.checkNoStateRemains(ctx)
	if err != nil {
		return plan, err
	}
	backup, err := metadata.ReadSnapshot(bufio.NewReader(input))
	if err != nil {
		return plan, fmt.Errorf("%w; give a complete file from 'fencefs backup'", err)
	}
	err = options.checkNames(backup, settings.Units)
	if err != nil {
		return plan, err
	}
	unitsConfig := s.newUnitsConfig()
	unitsConfig.OldReplicas = options.OldReplicas
	survey, err := unitsConfig.BeginSurvey(ctx, backup, settings.Units, options.UnitURLs)
	if err == nil {
		defer survey.Close(ctx)
		plan, err = options.makePlan(ctx, survey)
	}
	if err != nil {
		return plan, fmt.Errorf("nothing was changed: %w", err)
	}
	err = survey.TakeOver(ctx, plan)
	if err == nil {
		plan, err = options.makePlan(ctx, survey)
	}
	if err == nil {
		plan.Notes = append(plan.Notes, survey.DescribeLaterData(ctx, plan)...)
		err = writeStateFile(s.getRestorePath(), restoreMagic, plan.State)
	}
	if err != nil {
		return plan, fmt.Errorf("the old cluster may have lost its units, so repeat the restore: %w", err)
	}
	return plan, nil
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
	client, err := admin.NewClient(peers)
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

func (o RestoreOptions) checkNames(backup *metadata.State, configured []config.LogicalUnit) error {
	for _, name := range o.LostUnits {
		if _, err := backup.LookupUnit(name); err != nil {
			return fmt.Errorf("--lost-unit %q is not a unit in the backup", name)
		}
	}
	isReplica := map[string]bool{}
	for _, unit := range backup.ListUnits() {
		for _, replica := range unit.Replicas {
			isReplica[replica.Name] = true
		}
	}
	for _, unit := range configured {
		for _, replica := range unit.Replicas {
			isReplica[replica.Name] = true
		}
	}
	for flag, names := range map[string][]string{"--lost-replica": o.LostReplicas, "--old-replica": o.OldReplicas} {
		for _, name := range names {
			if !isReplica[name] {
				return fmt.Errorf("%s %q is not a replica in the backup or in the configuration", flag, name)
			}
		}
	}
	return nil
}

// makePlan fails if the plan has a risk that o does not accept.
func (o RestoreOptions) makePlan(ctx context.Context, survey *units.Survey) (units.RestorePlan, error) {
	plan, err := survey.Plan(ctx)
	for _, risk := range plan.Risks {
		flag, isAccepted := "--accept-data-loss", o.AcceptsDataLoss
		switch risk.Kind {
		case units.RiskLostUnit:
			flag, isAccepted = "--lost-unit "+risk.Name, slices.Contains(o.LostUnits, risk.Name)
		case units.RiskLostReplica:
			flag, isAccepted = "--lost-replica "+risk.Name, slices.Contains(o.LostReplicas, risk.Name)
		}
		if !isAccepted {
			err = errors.Join(err, fmt.Errorf("%s; correct that, or pass %s to risk the data of images %q", risk.Cause, flag, risk.Paths))
		}
	}
	return plan, err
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
