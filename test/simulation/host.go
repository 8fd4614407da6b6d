package simulation

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/mutation"
	"github.com/fencefs/fencefs/internal/replication"
	"github.com/fencefs/fencefs/internal/scsi"
)

// host is a machine that runs one client.
type host struct {
	*node
	client           *client
	incarnationCount int
	// attachmentOwners identifies the guest that uses each file. Guests outlive the client.
	attachmentOwners map[string]int
	lastSaveTime     time.Duration
	hasFinished      bool
}

func newHost(s *simulation, index int) *host {
	h := &host{attachmentOwners: make(map[string]int)}
	h.node = s.addNode(fmt.Sprint("host", index), h.startClient, func() {})
	return h
}

func (h *host) startClient() {
	c := &client{process: h.startProcess(), host: h}
	h.client = c
	c.startTask(c.runWorkload)
}

// client models a native client that performs one operation at a time.
type client struct {
	*process
	host *host
	task *task

	id      base.ClientID // 0 until connected.
	request metadata.RequestID
	handles map[string]handle
	recalls []recall

	// These belong to key.
	key        base.Key
	initiators map[base.UnitID]*initiator // Registered and confirmed.
	extents    map[blockAddress]base.Extent
}

type recall struct {
	file   base.FileID
	blocks base.FileRange
}

// callLeader sends a request to one of the servers that consider themselves the leader.
func callLeader[T any](c *client, handle func(*leader, *task) (T, error)) (result T, err error) {
	var leaders []*leader
	for _, v := range c.servers {
		if v.leader != nil && v.leader.isServing {
			leaders = append(leaders, v.leader)
		}
	}
	if len(leaders) == 0 {
		return result, replication.ErrNotLeader
	}
	l := drawElement(c.simulation, leaders)
	return callTask(c.task, l.process, func(t *task) (T, error) { return serveHost(l, t, handle) })
}

// sendCommand has the leader apply a command on file. It retransmits once, with the same request id.
func sendCommand[R any](c *client, file base.FileID, command metadata.Command[R]) (R, error) {
	request := c.getNextRequest()
	handle := func(l *leader, t *task) (R, error) {
		defer l.holdFile(t, file)()
		return propose(l, t, request, command)
	}
	result, err := callLeader(c, handle)
	if errors.Is(err, errTimeout) {
		return callLeader(c, handle)
	}
	return result, err
}

func (c *client) getNextRequest() metadata.RequestID {
	if c.id == 0 {
		return metadata.RequestID{}
	}
	c.request.Sequence++
	return c.request
}

// connect starts a new incarnation.
func (c *client) connect() error {
	c.id, c.handles = 0, make(map[string]handle)
	c.host.incarnationCount++
	identity := metadata.ClientIdentity{Host: c.name, Owner: "agent"}
	copy(identity.Verifier[:], fmt.Sprint(c.host.incarnationCount))
	record, err := sendCommand(c, 0, metadata.ExchangeID{ClientIdentity: identity})
	if err != nil {
		return err
	}
	session, err := sendCommand(c, 0, metadata.CreateSession{Client: record.ID, Host: c.name, Sequence: 1, SlotCount: 1})
	if err != nil {
		return err
	}
	c.id, c.request = record.ID, metadata.RequestID{Session: session.ID}
	return c.renewKey()
}

// renewKey retires the key, which settles its I/O and revokes its layouts, and gets the next one.
func (c *client) renewKey() error {
	c.initiators, c.extents, c.recalls = make(map[base.UnitID]*initiator), make(map[blockAddress]base.Extent), nil
	key, err := sendCommand(c, 0, metadata.RenewKey{Client: c.id, OldKey: c.key})
	if err == nil {
		c.key = key
	}
	return err
}

// recoverFrom replaces the incarnation or the key if err shows that it is gone.
func (c *client) recoverFrom(err error) {
	isExpired := func() bool { return errors.Is(err, metadata.ErrBadSession) || errors.Is(err, metadata.ErrStaleClient) }
	if errors.Is(err, metadata.ErrFenced) {
		for err = c.renewKey(); err != nil && !isExpired(); err = c.renewKey() {
			c.task.sleep(retryInterval)
		}
	}
	if isExpired() {
		c.task.retry(c.connect)
	}
}

// useUnit performs I/O under the key. If that fails, the I/O is settled, or the error is ErrFenced (safety rule 6).
func (c *client) useUnit(id base.UnitID, performIO func(*initiator) error) error {
	if c.initiators[id] == nil {
		if err := c.registerKey(id); err != nil {
			return err
		}
	}
	c.injectFaultSoon(0.005)
	err := performIO(c.initiators[id])
	isRefused := errors.Is(err, scsi.ErrReservationConflict)
	if isRefused && c.DisabledProtection == mutation.RetirePreemptedKey {
		delete(c.initiators, id) // The next attempt registers the key again.
		return err
	}
	if isRefused || c.initiators[id].login(c.task) != nil {
		return metadata.ErrFenced
	}
	return err
}

// registerKey registers, then confirms that the key is still live (safety rule 3).
func (c *client) registerKey(id base.UnitID) error {
	key := c.key
	registrant := newInitiator(c.units[id-1], c.name, key)
	c.injectFaultSoon(0.02)
	registerErr := registrant.register(c.task)
	_, err := callLeader(c, func(l *leader, t *task) (struct{}, error) { return struct{}{}, l.confirmKey(t, key) })
	if registerErr == nil && c.DisabledProtection == mutation.RetirePreemptedKey {
		err = nil
	}
	if err = errors.Join(registerErr, err); err == nil {
		c.initiators[id] = registrant
	}
	return err
}

func (c *client) enqueueRecall(r recall) {
	if !slices.Contains(c.recalls, r) {
		c.recalls = append(c.recalls, r)
	}
}

func (c *client) returnRecalledLayouts() {
	for len(c.recalls) > 0 {
		r := c.recalls[0]
		c.recalls = c.recalls[1:]
		c.forgetExtents(r.file, r.blocks)
		_, err := sendCommand(c, 0, metadata.ReturnLayout{Client: c.id, File: r.file, Range: r.blocks, Mode: base.IOModeAny})
		c.record("layout returned", c.name, r, err)
		c.recoverFrom(err)
	}
}

func (c *client) forgetExtents(file base.FileID, blocks base.FileRange) {
	for index := range blocksPerFile {
		if address := (blockAddress{file, index}); blocks.Overlaps(address.getRange()) {
			delete(c.extents, address)
		}
	}
}
