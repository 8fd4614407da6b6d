package nfsd

import (
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/nfs"
	"github.com/fencefs/fencefs/internal/nfs/companion"
)

// untaggedSilenceTimeout is for a predecessor whose machine is unknown. Its successor
// is usually the upgraded agent of the same machine, whose guests are waiting.
const untaggedSilenceTimeout = 5 * companion.HeartbeatInterval / 2

// refuseSecondMachine keeps a native client from replacing one that still answers on
// another machine. A restart on the same machine passes at once, and a reboot after a lease.
func (c *compound) refuseSecondMachine(identity metadata.ClientIdentity) error {
	var predecessor metadata.Client
	var found bool
	c.coordinator.View(func(state *metadata.State) { predecessor, found = state.FindConfirmedClient(identity) })
	if !found || predecessor.Stock || predecessor.Verifier == identity.Verifier {
		return nil
	}
	previousTag, isTagged := nfs.GetMachineTag(predecessor.Verifier)
	switch tag, _ := nfs.GetMachineTag(identity.Verifier); {
	case !isTagged:
		return c.coordinator.WaitForSilentPredecessor(predecessor, untaggedSilenceTimeout)
	case tag != previousTag:
		return c.coordinator.WaitForSilentPredecessor(predecessor, c.coordinator.LeaseTime())
	}
	return nil
}
