package agent

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/atomicfile"
)

const serverRecordVersion = 1

// serverRecord holds the addresses that the leader last reported. The configured servers may all have been replaced.
type serverRecord struct {
	Addresses []string `json:"addresses"`
	// ConfiguredAddresses led to that leader. A new configuration voids the record, since it may name a restored cluster.
	ConfiguredAddresses []string `json:"configured_addresses"`
}

// trackServers adds the recorded servers to settings, and keeps the record current until ctx ends.
func trackServers(ctx context.Context, settings *client.Config, dataDirectory string, logger *slog.Logger) {
	path := filepath.Join(dataDirectory, "servers.json")
	var record serverRecord
	_, err := atomicfile.ReadJSON(path, serverRecordVersion, &record)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		logger.Warn("using only the configured servers", "error", err)
	}
	if !slices.Equal(record.ConfiguredAddresses, settings.Servers) {
		record = serverRecord{ConfiguredAddresses: settings.Servers}
	}
	updates := make(chan []string, 1) // Holds only the newest list.
	settings.Servers = slices.Concat(settings.Servers, record.Addresses)
	settings.ObserveServers = func(addresses []string) {
		select {
		case <-updates:
		default:
		}
		updates <- addresses
	}
	go storeServers(ctx, path, record, updates, logger)
}

func storeServers(ctx context.Context, path string, record serverRecord, updates <-chan []string, logger *slog.Logger) {
	for {
		select {
		case <-ctx.Done():
			return
		case addresses := <-updates:
			if slices.Equal(addresses, record.Addresses) {
				continue
			}
			record.Addresses = addresses
			err := atomicfile.WriteJSON(path, serverRecordVersion, record, 0o600)
			if err != nil {
				logger.Warn("cannot record the servers' addresses", "error", err)
			}
		}
	}
}
