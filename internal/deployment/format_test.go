package deployment

import (
	"crypto/tls"
	"errors"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/pki"
	"github.com/fencefs/fencefs/internal/require"
)

// copyFixture returns a copy of the output of 'fencefs init' in release 0.1.0, whose keys protect nothing.
func copyFixture(t *testing.T) Directory {
	t.Helper()
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS("testdata/version1")))
	require.NoError(t, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		return errors.Join(err, os.Chmod(path, 0o700)) // Git does not keep the mode that a secret needs.
	}))
	return Directory(directory)
}

func TestOpensDirectoryVersion1(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(time.Date(2027, time.June, 1, 0, 0, 0, 0, time.UTC))) // The fixture's certificates are valid then.
		directory := copyFixture(t)
		var description Description
		for path, file := range map[string]config.File{
			directory.DescriptionPath():     &description,
			directory.AdminConfigPath():     new(config.Admin),
			directory.ConfigPath("server0"): new(config.NewServer()),
			directory.ConfigPath("unit0a"):  new(config.NewUnit()),
			directory.ConfigPath("host0"):   new(config.Agent),
		} {
			require.NoError(t, config.Load(path, file))
		}
		description.Hosts = append(description.Hosts, Host{Node: Node{Name: "host1", Address: "192.0.2.31"}})
		require.NoError(t, directory.Generate(description, Hooks{}))

		oldServer, serverError := pki.LoadCredentials(directory.CredentialsPath("server0"))
		newHost, hostError := pki.LoadCredentials(directory.CredentialsPath("host1"))
		require.NoError(t, errors.Join(serverError, hostError))
		serverEnd, hostEnd := net.Pipe()
		hostResult := make(chan error)
		go func() {
			hostResult <- tls.Client(hostEnd, newHost.NewClientConfig(pki.RoleServer, "server0")).Handshake()
		}()
		require.NoError(t, errors.Join(tls.Server(serverEnd, oldServer.NewServerConfig(pki.RoleHost)).Handshake(), <-hostResult))
	})
}
