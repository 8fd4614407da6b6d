package deployment

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/pki"
	"github.com/fencefs/fencefs/internal/require"
)

func loadExample(t *testing.T) (description Description) {
	t.Helper()
	require.NoError(t, config.Load("testdata/explicit_units.toml", &description))
	return description
}

func TestEachNodeGetsOnlyItsOwnSecrets(t *testing.T) {
	directory := Directory(t.TempDir())
	require.NoError(t, directory.Generate(loadExample(t), Hooks{}))
	for name, expected := range map[string][]string{
		"server0": {"cluster.secret", "config.toml", "credentials.pem"},
		"unit0a":  {"config.toml", "credentials.pem"},
		"host0":   {"config.toml", "credentials.pem"},
	} {
		entries, err := os.ReadDir(directory.joinPath(name))
		require.NoError(t, err)
		var names []string
		for _, entry := range entries {
			names = append(names, entry.Name())
			if info, _ := entry.Info(); filepath.Ext(entry.Name()) != ".toml" && info.Mode() != 0o600 {
				t.Errorf("%s/%s has mode %v", name, entry.Name(), info.Mode())
			}
		}
		if !slices.Equal(names, expected) {
			t.Errorf("%s has the files %v, expected %v", name, names, expected)
		}
	}
}

func TestRegenerationKeepsCredentialsAndEditedKeys(t *testing.T) {
	directory, description := Directory(t.TempDir()), loadExample(t)
	editedLease := config.Duration{Duration: 17 * time.Second}
	require.NoError(t, directory.Generate(description, Hooks{ConfigureServer: func(server *config.Server) { server.LeaseTime = editedLease }}))
	original, err := os.ReadFile(directory.CredentialsPath("server0"))
	require.NoError(t, err)

	description.Servers[2] = Node{Name: "server3", Address: "server3.example"}
	require.NoError(t, directory.Generate(description, Hooks{}))

	if current, _ := os.ReadFile(directory.CredentialsPath("server0")); !bytes.Equal(current, original) {
		t.Error("the credentials of server0 were replaced")
	}
	var existing, added config.Server
	require.NoError(t, config.Load(directory.ConfigPath("server0"), &existing))
	require.NoError(t, config.Load(directory.ConfigPath("server3"), &added))
	if existing.LeaseTime != editedLease || len(existing.Peers) != 3 || existing.Peers[2].RaftAddress != "server3.example:7401" {
		t.Errorf("server0 has lease_time %v and peers %v", existing.LeaseTime, existing.Peers)
	}
	if existing.NFSAddress != "192.0.2.10:2049" || added.NFSAddress != ":2049" {
		t.Errorf("the listen addresses are %q and %q", existing.NFSAddress, added.NFSAddress)
	}
}

func TestNameOfAnotherRoleChangesNoFile(t *testing.T) {
	directory, description := Directory(t.TempDir()), loadExample(t)
	require.NoError(t, directory.Generate(description, Hooks{}))
	description.Servers[0].Name, description.Hosts = "host0", nil
	if err := directory.Generate(description, Hooks{}); err == nil || !strings.Contains(err.Error(), `the files of host "host0"`) {
		t.Errorf("Generate returned %v, expected an error about host0", err)
	}
	var deployed Description
	require.NoError(t, config.Load(directory.DescriptionPath(), &deployed))
	if name := deployed.Servers[0].Name; name != "server0" {
		t.Errorf("the deployed description now has server %q", name)
	}
}

func TestRevokedCredentialsAreNotKept(t *testing.T) {
	directory, description := Directory(t.TempDir()), loadExample(t)
	require.NoError(t, directory.Generate(description, Hooks{}))
	for _, stage := range []AuthorityStage{StagePrepare, StageSwitch} {
		require.NoError(t, directory.EnterAuthorityStage(stage))
		require.NoError(t, directory.Generate(description, Hooks{}))
	}
	require.NoError(t, directory.EnterAuthorityStage(StageFinish))
	revokedPath := directory.CredentialsPath("host0")
	for _, node := range description.ListNodes() {
		if node.Name != "host0" {
			require.NoError(t, directory.IssueCredentials(node.Identity, time.Hour))
		}
	}
	if err := directory.Generate(description, Hooks{}); err == nil || !strings.Contains(err.Error(), revokedPath) {
		t.Fatalf("Generate returned %v, expected an error that names %s", err, revokedPath)
	}
	require.NoError(t, os.Remove(revokedPath))
	require.NoError(t, directory.Generate(description, Hooks{}))
}

func TestUnsupportedChanges(t *testing.T) {
	for expected, change := range map[string]func(*Description){
		"":                                   func(d *Description) { d.Servers[2].Name, d.Hosts[0].Address = "server3", "host0.example" },
		`was named "example"`:                func(d *Description) { d.Name = "other" },
		`"unit1" had size 2TiB`:              func(d *Description) { d.Units[1].Size *= 2 },
		`"unit0a" belonged to unit "unit0"`:  func(d *Description) { d.Units[0].Name = "unit2" },
		`"server0" had another address`:      func(d *Description) { d.Servers[0].Address = "192.0.2.13" },
		`"unit1a" had another address`:       func(d *Description) { d.Units[1].Replicas[0].FirstPort++ },
		"its data in /var/lib/fencefs/host0": func(d *Description) { d.Hosts[0].DataDirectory = "/srv/host0" },
		"files in /run/fencefs/host0":        func(d *Description) { d.Hosts[0].RuntimeDirectory = "/run/host0" },
	} {
		previous, description := loadExample(t), loadExample(t)
		change(&description)
		actual := strings.Join(description.ListUnsupportedChanges(&previous), "\n")
		if !strings.Contains(actual, expected) || expected == "" && actual != "" {
			t.Errorf("the changes are %q, expected %q", actual, expected)
		}
	}
}

func TestLostAuthorityIsNeverReplaced(t *testing.T) {
	directory, description := Directory(t.TempDir()), loadExample(t)
	require.NoError(t, directory.Generate(description, Hooks{}))
	require.NoError(t, os.Remove(directory.joinPath(authorityFileName)))
	description.Hosts[1].Name = "host2"
	if err := directory.Generate(description, Hooks{}); err == nil || !strings.Contains(err.Error(), authorityFileName) {
		t.Errorf("Generate returned %v, expected an error about %s", err, authorityFileName)
	}
}

func TestInvalidDescriptions(t *testing.T) {
	for expected, corrupt := range map[string]func(*Description){
		"no [[server]]":                 func(d *Description) { d.Servers = nil },
		`two nodes are named "server0"`: func(d *Description) { d.Hosts[0].Name = "server0" },
		`two units are named "unit0"`:   func(d *Description) { d.Units[1].Name = "unit0" },
		"both use 192.0.2.21:7410":      func(d *Description) { d.Units[1].Replicas[0].FirstPort = 0 },
		"unmirrored = true":             func(d *Description) { d.Units[0].Replicas = d.Units[0].Replicas[:1] },
		"multiple of 4KiB":              func(d *Description) { d.Units[0].Size++ },
		"to 1PiB":                       func(d *Description) { d.Units[0].Size = 2 * config.PiB },
		"without a port":                func(d *Description) { d.Servers[0].Address = "192.0.2.10:2049" },
		`address = "192.0.2.300"`:       func(d *Description) { d.Servers[0].Address = "192.0.2.300" },
		`address = "192.0.2.10/24"`:     func(d *Description) { d.Servers[0].Address += "/24" },
		"equals its data_directory":     func(d *Description) { d.Servers[0].DataDirectory = "/run/fencefs/server0" },
		"first_port = 65534":            func(d *Description) { d.Servers[0].FirstPort = 65534 },
		"absolute path":                 func(d *Description) { d.Servers[0].DataDirectory = "data" },
		"is reserved":                   func(d *Description) { d.Hosts[0].Name = "admin" },
		`host.name = "../host0"`:        func(d *Description) { d.Hosts[0].Name = "../host0" },
	} {
		description := loadExample(t)
		corrupt(&description)
		if err := config.Validate(&description, "."); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Validate returned %v, expected %q", err, expected)
		}
	}
}

func TestAuthorityRotationRevokesWithoutDowntime(t *testing.T) {
	directory := Directory(t.TempDir())
	require.NoError(t, directory.createSecrets())
	var chains [][]*x509.Certificate // A leaf, then the trusted authorities.
	for _, stage := range []AuthorityStage{"", StagePrepare, StageSwitch, StageSwitch, StageFinish, StageFinish} {
		if stage != "" {
			require.NoError(t, directory.EnterAuthorityStage(stage))
		}
		require.NoError(t, directory.IssueCredentials(pki.AdminIdentity, time.Hour))
		pair, err := tls.LoadX509KeyPair(directory.CredentialsPath("admin"), directory.CredentialsPath("admin"))
		require.NoError(t, err)
		chain, err := x509.ParseCertificates(slices.Concat(pair.Certificate...))
		require.NoError(t, err)
		chains = append(chains, chain)
	}
	isAccepted := func(peer, verifier []*x509.Certificate) bool {
		return slices.ContainsFunc(verifier[1:], func(authority *x509.Certificate) bool { return peer[0].CheckSignatureFrom(authority) == nil })
	}
	for index, later := range chains[1:] {
		if !isAccepted(later, chains[index]) || !isAccepted(chains[index], later) {
			t.Errorf("the credentials of steps %d and %d refuse each other", index, index+1)
		}
	}
	if isAccepted(chains[0], chains[len(chains)-1]) {
		t.Error("a certificate of the old authority is still accepted")
	}
}

func TestGenerateNeverReplacesASecretWithANewOne(t *testing.T) {
	const secret = "a secret that the operator has kept"
	directory := Directory(t.TempDir())
	path, serverPath := directory.joinPath(secretFileName), directory.joinPath("server0", secretFileName)
	require.NoError(t, os.Mkdir(filepath.Dir(serverPath), 0o700))
	require.NoError(t, os.WriteFile(serverPath, []byte(secret), 0o600))
	if err := directory.Generate(loadExample(t), Hooks{}); err == nil || !strings.Contains(err.Error(), serverPath) {
		t.Fatalf("Generate returned %v, expected it to name %s", err, serverPath)
	}
	require.NoError(t, os.Rename(serverPath, path))
	require.NoError(t, directory.Generate(loadExample(t), Hooks{}))
	for _, path := range []string{path, serverPath} {
		actual, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, string(actual), secret)
	}
}
