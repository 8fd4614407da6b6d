package cli

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/fencefs/fencefs/internal/deployment"
)

// domainPolicy refuses a new single point of failure unless its flag is set.
type domainPolicy struct{ allowsSharing *bool }

func addDomainFlag(command *cobra.Command) domainPolicy {
	return domainPolicy{command.Flags().Bool("allow-shared-domain", false,
		"accept a unit's replicas, or a majority of the servers, on one address or in one failure domain")}
}

func (p domainPolicy) checkDomains(description *deployment.Description, isNew func(deployment.SharedDomain) bool) error {
	shared := description.ListSharedDomains()
	if index := slices.IndexFunc(shared, isNew); index >= 0 && !*p.allowsSharing {
		return fmt.Errorf("%v, so one failure would stop them; separate them, or pass --allow-shared-domain", shared[index])
	}
	return nil
}

// checkNewNode refuses a node that would join a shared domain.
func (p domainPolicy) checkNewNode(description *deployment.Description, name string) error {
	return p.checkDomains(description, func(shared deployment.SharedDomain) bool { return slices.Contains(shared.NodeNames, name) })
}

func listDomainWarnings(description *deployment.Description) (warnings []string) {
	for _, shared := range description.ListSharedDomains() {
		warnings = append(warnings, fmt.Sprintf("%v; replace one with a node elsewhere", shared))
	}
	return warnings
}
