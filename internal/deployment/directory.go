package deployment

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/atomicfile"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/pki"
)

const (
	configFileName           = "config.toml"
	credentialsFileName      = "credentials.pem"
	secretFileName           = "cluster.secret"
	descriptionFileName      = "deployed.toml"
	adminConfigFileName      = "admin.toml"
	adminCredentialsFileName = "admin.pem"
)

// Directory is the output of Generate:
//
//	authority.pem, cluster.secret   needed only to add nodes and rotate certificates
//	admin.toml, admin.pem           for administration commands
//	deployed.toml                   the description, from which nodes are added by name
//	NAME/                           everything that node NAME needs
//	MACHINE.tar                     the same for all nodes of a [[machine]], with systemd's files
type Directory string

func (d Directory) joinPath(names ...string) string {
	return filepath.Join(string(d), filepath.Join(names...))
}

// AdminConfigPath returns the configuration file for administration commands.
func (d Directory) AdminConfigPath() string { return d.joinPath(adminConfigFileName) }

// DescriptionPath returns the copy of the description that Generate was last given.
func (d Directory) DescriptionPath() string { return d.joinPath(descriptionFileName) }

// ConfigPath returns the configuration file of a node.
func (d Directory) ConfigPath(name string) string { return d.joinPath(name, configFileName) }

// CredentialsPath returns the credentials file of a node, or of "admin".
func (d Directory) CredentialsPath(name string) string {
	if name == pki.AdminIdentity.Name {
		return d.joinPath(adminCredentialsFileName)
	}
	return d.joinPath(name, credentialsFileName)
}

// IssueCredentials writes or replaces the file at CredentialsPath(identity.Name).
func (d Directory) IssueCredentials(identity pki.Identity, lifetime time.Duration) error {
	authority, err := d.loadAuthority()
	if err != nil {
		return fmt.Errorf("load certificate authority: %w", err)
	}
	path := d.CredentialsPath(identity.Name)
	if err := atomicfile.CreateDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	if identity.Role != pki.RoleServer {
		return authority.IssueCredentials(path, identity, lifetime)
	}
	var description Description
	if err := config.Load(d.DescriptionPath(), &description); err != nil {
		return err
	}
	index := slices.IndexFunc(description.Servers, func(server Node) bool { return server.Name == identity.Name })
	if index < 0 {
		return fmt.Errorf("server %q is not in %s", identity.Name, d.DescriptionPath())
	}
	return authority.IssueCredentials(path, identity, lifetime, description.Servers[index].Address)
}

// checkRole fails if the name of identity has credentials for another role.
func (d Directory) checkRole(identity pki.Identity) error {
	if existing, _, err := pki.ReadCertificate(d.CredentialsPath(identity.Name)); err == nil && existing != identity {
		return fmt.Errorf("%s holds the files of %v; give the new %s another name", d.joinPath(identity.Name), existing, identity.Role)
	}
	return nil
}

// checkRevocation fails if a node has credentials from before the end of a rotation of the authority, which skips the
// nodes that are not in the description. Without the authority's file, which may be kept elsewhere, it checks nothing.
func (d Directory) checkRevocation(nodes []NodeSummary) error {
	authority, err := d.loadAuthority()
	for _, node := range nodes {
		if path := d.CredentialsPath(node.Name); err == nil && authority.HasRevoked(path) {
			return fmt.Errorf("%s is from a revoked or another certificate authority; delete it, and repeat the command to issue a new one", path)
		}
	}
	return nil
}

func (d Directory) ensureCredentials(identity pki.Identity) error {
	if isPresent(d.CredentialsPath(identity.Name)) {
		return nil
	}
	return d.IssueCredentials(identity, pki.DefaultLifetime)
}

// createSecrets generates the authority, and the servers' secret unless the operator has kept one. That is the key of every archive.
func (d Directory) createSecrets() error {
	if err := atomicfile.CreateDirectory(string(d)); err != nil {
		return err
	}
	if path := d.joinPath(secretFileName); !isPresent(path) {
		if copies, _ := fs.Glob(os.DirFS(string(d)), "*/"+secretFileName); len(copies) > 0 { // The pattern is valid.
			return fmt.Errorf("%s is missing, and a new secret would replace %s; copy that file there", path, d.joinPath(copies[0]))
		}
		if bundlePath, entryName := d.findBundledSecret(); entryName != "" {
			return fmt.Errorf("%s is missing, and a new secret would replace %s in %s; extract that file there", path, entryName, bundlePath)
		}
		if err := pki.CreateSecret(path); err != nil {
			return err
		}
	}
	return createAuthority(d.joinPath(authorityFileName))
}

// isPresent is false only for a path known not to exist, so that an unreadable file is never replaced.
func isPresent(path string) bool {
	_, err := os.Stat(path)
	return !errors.Is(err, os.ErrNotExist)
}
