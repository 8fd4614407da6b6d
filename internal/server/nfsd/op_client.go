package nfsd

import (
	"errors"
	"slices"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/nfs"
)

const validExchangeFlags = nfsv4.EXCHGID4_FLAG_SUPP_MOVED_REFER | nfsv4.EXCHGID4_FLAG_SUPP_MOVED_MIGR |
	nfsv4.EXCHGID4_FLAG_BIND_PRINC_STATEID | nfsv4.EXCHGID4_FLAG_MASK_PNFS | nfsv4.EXCHGID4_FLAG_UPD_CONFIRMED_REC_A

// exchangeID is EXCHANGE_ID (RFC 8881 §18.35).
func (c *compound) exchangeID(arguments *nfsv4.ExchangeId4args) error {
	if c.minorVersion == 2 {
		arguments.EiaFlags &^= nfsv4.EXCHGID4_FLAG_SUPP_FENCE_OPS // RFC 7862 §14.1.
	}
	switch protection := arguments.EiaStateProtect.GetSpaHow(); {
	case protection == nfsv4.SP4_SSV:
		return nfs.Error(nfsv4.NFS4ERR_ENCR_ALG_UNSUPP)
	case protection != nfsv4.SP4_NONE, arguments.EiaFlags&^validExchangeFlags != 0:
		return metadata.ErrInvalid // SP4_MACH_CRED needs RPCSEC_GSS.
	}
	command := metadata.ExchangeID{
		ClientIdentity: metadata.ClientIdentity{
			Host: c.peer.Host, Owner: string(arguments.EiaClientowner.CoOwnerid), Verifier: arguments.EiaClientowner.CoVerifier,
			Principal: c.user.getPrincipal(), Stock: !c.peer.isNative,
		},
		Update: arguments.EiaFlags&nfsv4.EXCHGID4_FLAG_UPD_CONFIRMED_REC_A != 0,
	}
	if !command.Update {
		err := c.refuseSecondMachine(command.ClientIdentity)
		if err != nil {
			return err
		}
	}
	// A removed host may connect, to learn why it is refused. Without a client it can do nothing else.
	client, err := proposeChecked(c, &command, func(state *metadata.State) error {
		if c.isPeerRevoked(state) {
			return metadata.ErrHostRemoved
		}
		return nil
	})
	if errors.Is(err, metadata.ErrClientInUse) && c.expireLapsedOwner(command.Owner) {
		client, err = propose(c, command)
	}
	if err != nil {
		return err
	}
	flags := uint32(nfsv4.EXCHGID4_FLAG_USE_PNFS_MDS)
	if client.Confirmed {
		flags |= nfsv4.EXCHGID4_FLAG_CONFIRMED_R
	} else {
		c.coordinator.RenewLease(client.ID)
	}
	c.results.PutUint64(uint64(client.ID))
	c.results.PutUint32(client.CreateSequence + 1)
	c.results.PutUint32(flags)
	c.results.PutUint32(uint32(nfsv4.SP4_NONE))
	// Every server gives the same owner and scope, because they share sessions (RFC 8881 §2.10.5).
	c.results.PutUint64(0)
	c.results.PutString(c.config.ClusterID)
	c.results.PutString(c.config.ClusterID)
	c.results.PutUint32(0) // No implementation id.
	return nil
}

// expireLapsedOwner removes the confirmed client of owner if its lease has ended,
// so that another principal can take the name (RFC 8881 §2.4.3).
func (c *compound) expireLapsedOwner(owner string) bool {
	var clients []metadata.Client
	c.coordinator.View(func(state *metadata.State) { clients = state.ListClients() })
	index := slices.IndexFunc(clients, func(client metadata.Client) bool {
		return client.Confirmed && client.Host == c.peer.Host && client.Owner == owner
	})
	return index >= 0 && c.coordinator.ExpireLapsedClient(clients[index].ID)
}

// destroyClient is DESTROY_CLIENTID (RFC 8881 §18.50).
func (c *compound) destroyClient(arguments *nfsv4.DestroyClientid4args) error {
	command := metadata.DestroyClient{Client: base.ClientID(arguments.DcaClientid)}
	_, err := proposeChecked(c, &command, func(state *metadata.State) error {
		_, err := c.getOwnClient(state, command.Client)
		return err
	})
	return err
}

// completeReclaim is RECLAIM_COMPLETE (RFC 8881 §18.51). The file system never
// migrates, so the form that names it has nothing to complete.
func (c *compound) completeReclaim(arguments *nfsv4.ReclaimComplete4args) error {
	if arguments.RcaOneFs {
		return c.requireCurrentFile()
	}
	_, err := propose(c, metadata.CompleteReclaim{Client: c.client.ID})
	c.client.ReclaimComplete = true
	return err
}

// getOwnClient returns a client of the sender's host. Client and session ids
// are predictable, so those of other hosts are treated as unknown.
func (c *compound) getOwnClient(state *metadata.State, id base.ClientID) (metadata.Client, error) {
	client, err := state.GetClient(id)
	if err != nil || client.Host != c.peer.Host || !client.Stock && !c.peer.hasCertificate() || c.isPeerRevoked(state) {
		return metadata.Client{}, metadata.ErrStaleClient
	}
	return client, nil
}

// isPeerRevoked reports whether the sender's host is removed or no longer lists its source
// address, or the sender has a certificate for a name that was removed and has been added again.
func (c *compound) isPeerRevoked(state *metadata.State) bool {
	host, _ := state.GetHost(c.peer.Host)
	if !c.peer.hasCertificate() {
		return matchAddress(host, c.peer.source) < 0
	}
	return host.Removed || host.AreCertificatesRevoked()
}
