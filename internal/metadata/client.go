package metadata

import (
	"fmt"

	"github.com/fencefs/fencefs/internal/base"
)

// ClientIdentity is what a client presents in EXCHANGE_ID, and what the server authenticated.
type ClientIdentity struct {
	// Host scopes Owner, so that one host cannot displace another's client.
	Host      string
	Owner     string // co_ownerid
	Verifier  Verifier
	Principal string
	// Stock marks a standard NFS client, to which safety rule 14 applies. The others are native.
	Stock bool
}

// Client is one incarnation of an NFS client (RFC 8881 §2.4).
type Client struct {
	ClientIdentity
	ID              base.ClientID
	Confirmed       bool
	ReclaimComplete bool
	// Key is the live reservation key. It is 0 before confirmation and after a fence.
	Key base.Key
	// CreateSequence is the csa_sequence of the last CREATE_SESSION, whose result is LastSession.
	CreateSequence uint32
	LastSession    Session
	StateIDCount   int
	CreateTime     Timestamp
	RetentionID    base.RetentionID `since:"3"`
}

// ownerID names a client across its restarts.
type ownerID string

func (c ClientIdentity) getOwnerID() ownerID { return ownerID(c.Host + "\x00" + c.Owner) }

// clientOwner holds the incarnations of one ownerID.
type clientOwner struct {
	Confirmed, Unconfirmed base.ClientID
	// FencedVerifier identifies a fenced stock incarnation. It gets no new key,
	// even under a new client id (safety rule 14).
	FencedVerifier *Verifier
}

func (s *State) updateClientOwner(id ownerID, update func(*clientOwner)) {
	owner, _ := s.clientOwners.Get(id)
	if update(&owner); owner == (clientOwner{}) {
		s.clientOwners.Delete(id)
	} else {
		s.clientOwners.Set(id, owner)
	}
}

func (s *State) markIncarnationFenced(client Client) {
	s.updateClientOwner(client.getOwnerID(), func(owner *clientOwner) { owner.FencedVerifier = new(client.Verifier) })
}

func (s *State) isIncarnationFenced(client Client) bool {
	owner, _ := s.clientOwners.Get(client.getOwnerID())
	return owner.FencedVerifier != nil && *owner.FencedVerifier == client.Verifier
}

// GetClient returns the client with the given id.
func (s *State) GetClient(id base.ClientID) (Client, error) {
	client, found := s.clients.Get(id)
	if !found {
		return client, fmt.Errorf("%w %d", ErrStaleClient, id)
	}
	return client, nil
}

// ListClients returns every client, confirmed or not, ordered by id.
func (s *State) ListClients() []Client { return s.clients.Values() }

// ExchangeID is EXCHANGE_ID. The cases are those of RFC 8881 §18.35.4.
// eir_sequenceid is the result's CreateSequence + 1.
type ExchangeID struct {
	ClientIdentity
	Update bool // EXCHGID4_FLAG_UPD_CONFIRMED_REC_A
}

func (c ExchangeID) apply(s *State) (Client, error) {
	if _, found := s.hosts.Get(c.Host); !found {
		s.hosts.Set(c.Host, Host{Name: c.Host, Stock: c.Stock})
	}
	if err := s.checkHostActive(c.Host); err != nil {
		return Client{}, err
	}
	owner, _ := s.clientOwners.Get(c.getOwnerID())
	confirmed, found := s.clients.Get(owner.Confirmed)
	switch {
	case c.Update && !found: // Case 7.
		return Client{}, fmt.Errorf("confirmed client: %w", ErrNotFound)
	case c.Update && confirmed.Principal != c.Principal: // Case 9.
		return Client{}, ErrPermission
	case c.Update && confirmed.Verifier != c.Verifier: // Case 8.
		return Client{}, ErrNotSame
	case found && confirmed.ClientIdentity == c.ClientIdentity: // Cases 2 and 6.
		return confirmed, nil
	case found && confirmed.Principal != c.Principal: // Case 3.
		if s.hasState(confirmed) {
			return Client{}, ErrClientInUse
		}
		s.deleteClient(confirmed.ID, causeClientExit)
	}
	s.deleteClient(owner.Unconfirmed, causeClientExit) // Case 4.
	return s.createClient(c.ClientIdentity)            // Cases 1 and 5.
}

// FindConfirmedClient returns the incarnation that a new client with identity would replace.
func (s *State) FindConfirmedClient(identity ClientIdentity) (client Client, found bool) {
	return s.findOwnerClient(identity.getOwnerID())
}

// findOwnerClient returns the confirmed incarnation of a client owner.
func (s *State) findOwnerClient(id ownerID) (client Client, found bool) {
	owner, _ := s.clientOwners.Get(id)
	return s.clients.Get(owner.Confirmed)
}

// HasSeenStockClient reports whether a stock client has connected since cluster version 2.
func (s *State) HasSeenStockClient() bool { return s.last.HasSeenStockClient }

func (s *State) createClient(identity ClientIdentity) (Client, error) {
	if s.adjustClientCount(identity.Host, +1) > MaxClientsPerHost || s.clients.Len() >= MaxClients {
		return Client{}, fmt.Errorf("%w: %d clients per host, %d in total", ErrLimit, MaxClientsPerHost, MaxClients)
	}
	if identity.Stock && s.GetClusterVersion() >= base.ClusterVersion2 {
		s.last.HasSeenStockClient = true
	}
	s.last.Client++
	client := Client{ClientIdentity: identity, ID: s.last.Client, CreateTime: s.now}
	s.clients.Set(client.ID, client)
	s.updateClientOwner(identity.getOwnerID(), func(owner *clientOwner) { owner.Unconfirmed = client.ID })
	return client, checkOwnerLength(identity.Owner)
}

// confirmClient replaces the owner's previous incarnation with client, and issues its key.
func (s *State) confirmClient(client Client) {
	id := client.getOwnerID()
	owner, _ := s.clientOwners.Get(id)
	s.deleteClient(owner.Confirmed, "client restarted")
	s.endSharedSecret(client.Host)
	if s.isIncarnationFenced(client) {
		s.clientOwners.Set(id, clientOwner{Confirmed: client.ID, FencedVerifier: owner.FencedVerifier})
		return
	}
	s.clientOwners.Set(id, clientOwner{Confirmed: client.ID})
	s.issueKey(client.ID)
	if client.Stock {
		s.forgetFencedIncarnation(id)
	}
}

func (s *State) hasState(client Client) bool {
	return client.StateIDCount > 0 || s.sessions.HasGroup(client.ID)
}

// CompleteReclaim is RECLAIM_COMPLETE for all file systems (RFC 8881 §18.51).
type CompleteReclaim struct {
	Client base.ClientID
}

func (c CompleteReclaim) apply(s *State) (None, error) {
	client, err := s.GetClient(c.Client)
	if err != nil {
		return None{}, err
	}
	if client.ReclaimComplete {
		return None{}, ErrReclaimDone
	}
	client.ReclaimComplete = true
	s.clients.Set(client.ID, client)
	return None{}, nil
}

// DestroyClient is DESTROY_CLIENTID (RFC 8881 §18.50). The client's key is retired.
type DestroyClient struct {
	Client base.ClientID
}

func (c DestroyClient) apply(s *State) (None, error) {
	client, err := s.GetClient(c.Client)
	if err != nil {
		return None{}, err
	}
	// A client may forget its layouts (RFC 8881 §12.5.5.1), so they do not make it busy.
	client.StateIDCount -= len(s.layoutsByKey.Keys(client.Key))
	if s.hasState(client) {
		return None{}, ErrClientBusy
	}
	s.deleteClient(c.Client, causeClientExit)
	if client.Stock && client.Confirmed && s.hasStockRecovery() {
		s.forgetFencedIncarnation(client.getOwnerID())
	}
	return None{}, nil
}

// ExpireClient fences a client, if it exists, and deletes it with its sessions,
// opens and locks. Its owner can still resume its attachments and claims.
type ExpireClient struct {
	Client base.ClientID
	Cause  string
}

func (c ExpireClient) apply(s *State) (None, error) {
	s.deleteClient(c.Client, c.Cause)
	return None{}, nil
}

func (s *State) deleteClient(id base.ClientID, cause string) {
	client, found := s.clients.Get(id)
	if !found {
		return
	}
	s.fenceClient(id, cause)
	s.recordLostOpens(client)
	for _, session := range s.sessions.Values(id) {
		s.recordExpiredSession(client, session.ID)
		s.deleteSession(session.ID)
	}
	for _, number := range s.stateIDs.Keys(id) {
		reference, _ := s.stateIDs.Get(id, number)
		if reference.Kind == KindLock {
			s.markLockLost(client)
		} else if open, isOpen := s.opens.Get(reference.File, number); isOpen {
			s.markOpenLost(client, open)
		}
		s.deleteOpenOrLock(id, reference.File, number)
		s.deleteIfUnreferenced(reference.File)
	}
	for _, attachmentID := range s.attachedClients.Keys(id) {
		file, _ := s.attachedClients.Get(id, attachmentID)
		attachment, _ := s.attachments.Get(file, attachmentID)
		s.detachFromLostClient(attachment, client)
	}
	s.clients.Delete(id)
	s.adjustClientCount(client.Host, -1)
	s.updateClientOwner(client.getOwnerID(), func(owner *clientOwner) {
		if owner.Unconfirmed == id {
			owner.Unconfirmed = 0
		} else {
			owner.Confirmed = 0
		}
	})
}

func checkOwnerLength(owner string) error {
	if len(owner) > MaxOwnerLength {
		return fmt.Errorf("%w: owner of %d bytes exceeds %d", ErrInvalid, len(owner), MaxOwnerLength)
	}
	return nil
}
