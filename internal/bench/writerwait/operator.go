// Package writerwait acts as the operator in fault tests, for the one wait that no node can end: a rebooted
// unit without a mirror needs the flush receipts of its writers, and a host that reboots loses those.
package writerwait

import (
	"context"
	"slices"

	"github.com/fencefs/fencefs/internal/admin"
)

// TrustDisks runs `unit recheck --trust-disk` for each unit that waits only for hosts with hasLostReceipts.
func TrustDisks(ctx context.Context, client *admin.Client, hasLostReceipts func(host string) bool) (trustedUnits []string, err error) {
	findings, err := admin.ListFindings.Call(ctx, client, admin.Empty{})
	for _, finding := range findings {
		if len(finding.AwaitedHosts) == 0 || len(finding.Steps) == 0 || slices.ContainsFunc(finding.AwaitedHosts, func(host string) bool { return !hasLostReceipts(host) }) {
			continue
		}
		name := finding.Steps[0].Name
		if _, err = admin.RecheckUnit.Call(ctx, client, admin.RecheckUnitRequest{Name: name, TrustsDisk: true}); err != nil {
			break
		}
		trustedUnits = append(trustedUnits, name)
	}
	return trustedUnits, err
}
