package cli

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/fencefs/fencefs/internal/deployment"
	"github.com/fencefs/fencefs/internal/pki"
)

func newCertificateCommand() *cobra.Command {
	return newParentCommand("certificate", "List and rotate certificates",
		newCertificateListCommand(), newCertificateRotateCommand(), newAuthorityRotateCommand())
}

type certificateSummary struct {
	pki.Identity
	ExpiryTime time.Time `json:"expiry_time"`
	Path       string    `json:"path"`
}

func newCertificateListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Aliases: []string{"ls"}, Short: "List the certificates that 'fencefs init' issued"}
	return newOfflineCommand(command, newQueryRunner(command, listCertificates, printCertificates))
}

func printCertificates(t *table, certificates []certificateSummary) {
	t.addRow("NAME", "ROLE", "EXPIRES", "FILE")
	for _, certificate := range certificates {
		t.addRow(certificate.Name, certificate.Role, certificate.ExpiryTime.Format(time.DateOnly), certificate.Path)
	}
}

func listCertificates(_ context.Context, s *session) (certificates []certificateSummary, err error) {
	identities, err := s.selectIdentities(nil)
	for _, identity := range identities {
		path := s.directory.CredentialsPath(identity.Name)
		_, expiryTime, err := pki.ReadCertificate(path)
		if err != nil {
			return nil, err
		}
		certificates = append(certificates, certificateSummary{identity, expiryTime, path})
	}
	return certificates, err
}

func newCertificateRotateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rotate [NAME...]",
		Short: "Issue new keys and certificates",
		Long: `Replaces the credentials files of the named nodes, or of all nodes and "admin",
in the directory that 'fencefs init' wrote, and prints their paths. Copy each
over the file on its machine. A running daemon uses it from its next connection.`,
	}
	lifetime := command.Flags().Duration("lifetime", pki.DefaultLifetime, "validity period of the new certificates")
	newOfflineCommand(command, func(_ context.Context, s *session) error {
		if *lifetime <= 0 {
			return fmt.Errorf("--lifetime %v is not positive; use a value such as 8760h", *lifetime)
		}
		return s.reissueCredentials(s.arguments, *lifetime)
	})
	command.Args = cobra.ArbitraryArgs
	return command
}

func newAuthorityRotateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rotate-authority STAGE",
		Short: "Replace the certificate authority, revoking every certificate",
		Long: `Run the stages prepare, switch and finish in that order. Each replaces every
credentials file and prints the paths. Copy all of them to their machines before
the next stage, and no connection fails.`,
		ValidArgs: []string{string(deployment.StagePrepare), string(deployment.StageSwitch), string(deployment.StageFinish)},
	}
	return newOfflineCommand(command, func(_ context.Context, s *session) error {
		if err := s.directory.EnterAuthorityStage(deployment.AuthorityStage(s.arguments[0])); err != nil {
			return err
		}
		if err := s.reissueCredentials(nil, pki.DefaultLifetime); err != nil {
			return err
		}
		return s.directory.CompleteAuthorityStage()
	})
}

func (s *session) reissueCredentials(names []string, lifetime time.Duration) error {
	identities, err := s.selectIdentities(names)
	if err != nil {
		return err
	}
	for _, identity := range identities {
		if err := s.directory.IssueCredentials(identity, lifetime); err != nil {
			return err
		}
		fmt.Fprintln(s.stdout, s.directory.CredentialsPath(identity.Name))
	}
	description, err := s.loadDescription()
	if err != nil {
		return err
	}
	return s.directory.WriteBundles(description)
}

// selectIdentities returns the identities called names, or all of them if names is empty.
func (s *session) selectIdentities(names []string) (selected []pki.Identity, err error) {
	description, err := s.loadDescription()
	if err != nil {
		return nil, err
	}
	identities := []pki.Identity{pki.AdminIdentity}
	for _, node := range description.ListNodes() {
		identities = append(identities, node.Identity)
	}
	if len(names) == 0 {
		return identities, nil
	}
	for _, name := range names {
		index := slices.IndexFunc(identities, func(identity pki.Identity) bool { return identity.Name == name })
		if index < 0 {
			return nil, newUndescribedError("node", name)
		}
		selected = append(selected, identities[index])
	}
	return selected, nil
}
