package client

import (
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
)

// IsDeallocating reports whether the server is being asked to free deferred discards of file.
func IsDeallocating(file *File) bool {
	file.inode.mutex.Lock()
	defer file.inode.mutex.Unlock()
	return file.inode.isDeallocating()
}

// EstablishKey registers the current key of c through session. Unlike c, it learns of a fence only from its own calls.
func EstablishKey(c *Client, unit base.UnitID, session *initiator.Session) error {
	current := c.getEpoch()
	detached := &epoch{client: c, session: current.session, key: current.key, lifetime: c.lifetime}
	return (&nexus{epoch: detached, id: unit}).establishKey(session)
}
