package daemon

import (
	"cmp"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"
)

// evictionOrder starts with the state that a peer without credentials cannot leave.
var evictionOrder = []http.ConnState{http.StateNew, http.StateIdle, http.StateActive}

// evictionGraceTime is how long a connection may be in one state before that state makes it a victim.
const evictionGraceTime = 2 * time.Second

// connectionLimiter bounds the connections of an http.Server. At the limit it closes an old
// connection instead of the new one, so unfinished handshakes and requests lock nobody out.
type connectionLimiter struct {
	limit int

	mutex       sync.Mutex
	connections map[net.Conn]trackedConnection
}

type trackedConnection struct {
	conn         net.Conn
	evictionRank int
	changeTime   time.Time
}

func (c trackedConnection) getRank(now time.Time) int {
	if now.Sub(c.changeTime) < evictionGraceTime {
		return len(evictionOrder)
	}
	return c.evictionRank
}

// newConnectionLimiter returns an http.Server.ConnState hook.
func newConnectionLimiter(limit int) func(net.Conn, http.ConnState) {
	limiter := &connectionLimiter{limit: limit, connections: map[net.Conn]trackedConnection{}}
	return limiter.recordState
}

func (l *connectionLimiter) recordState(conn net.Conn, state http.ConnState) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if state == http.StateNew && len(l.connections) >= l.limit {
		now := time.Now()
		victim := slices.MinFunc(slices.Collect(maps.Values(l.connections)), func(a, b trackedConnection) int {
			return cmp.Or(cmp.Compare(a.getRank(now), b.getRank(now)), a.changeTime.Compare(b.changeTime))
		})
		delete(l.connections, victim.conn)
		go victim.conn.Close() // Closing a TLS connection can block.
	}
	if rank := slices.Index(evictionOrder, state); rank >= 0 {
		l.connections[conn] = trackedConnection{conn, rank, time.Now()}
	} else {
		delete(l.connections, conn)
	}
}
