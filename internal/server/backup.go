package server

import (
	"context"
	"os"
	"path/filepath"
	"time"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/wait"
)

// getBackupMarkerPath returns an empty file that exists from a 'backup --server' until a leader has recorded that backup.
func (s *server) getBackupMarkerPath() string {
	return filepath.Join(s.node.DataDirectory, "unrecorded-backup")
}

func (s *server) captureBackup(ctx context.Context) (*metadata.State, error) {
	state, err := s.captureOwnState(ctx)
	if err != nil {
		return nil, err
	}
	if err := os.WriteFile(s.getBackupMarkerPath(), nil, 0o600); err != nil { // A failing disk must not prevent the backup.
		s.node.Logger.Warn("the backup may expire within a day if this cluster continues", "error", err)
	}
	return state, nil
}

// protectBackups has the next leader record each backup of this server, until ctx ends.
func (s *server) protectBackups(ctx context.Context) error {
	for wait.Sleep(ctx, 500*time.Millisecond) {
		if _, err := os.Stat(s.getBackupMarkerPath()); err != nil {
			continue
		}
		if leader := s.raft.Status().Leader; leader.Name != "" {
			if err := s.requestBackupProtection(ctx, leader.AdminAddress); err != nil {
				s.node.Logger.Debug("the leader has not recorded a backup yet", "error", err)
			}
		}
	}
	return nil
}

func (s *server) requestBackupProtection(ctx context.Context, leaderAddress string) error {
	client, err := admin.NewClientWithDialer(config.Admin{CredentialsFile: s.settings.CredentialsFile, AdminAddresses: []string{leaderAddress}}, s.dial)
	if err != nil {
		return err
	}
	if _, err := admin.ProtectBackup.Call(ctx, client, admin.Empty{}); err != nil {
		return err
	}
	return os.Remove(s.getBackupMarkerPath())
}
