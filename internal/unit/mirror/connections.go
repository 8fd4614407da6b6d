package mirror

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fencefs/fencefs/internal/pki"
	"github.com/fencefs/fencefs/internal/unit/mirror/stream"
)

const (
	dialTimeout = time.Second
	// connectionCount is that of a stream of records. One carries less between machines, and cannot encrypt in parallel (journal/decisions/pair-cpu.md).
	connectionCount = 4
)

// openConnection returns an authenticated connection to the secondary, which is closed when ctx ends.
func (p *primary) openConnection(ctx context.Context, offersRecords bool) (stream.Transport, error) {
	options, peer := &p.volume.options, p.assignment.Peer
	dialContext, cancelDial := context.WithTimeout(ctx, dialTimeout)
	defer cancelDial()
	conn, err := options.Dial(dialContext, "tcp", peer.MirrorAddress)
	if err != nil {
		return stream.Transport{}, err
	}
	socket := stream.NewSocket(conn, options.Gate)
	socket.IgnoresSilence = options.IgnoresSilence
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	tlsConfig := options.Credentials.NewClientConfig(pki.RoleUnit, peer.Name)
	return stream.OpenTransport(socket, stream.RolePrimary, tlsConfig, stream.ListProtocols(options.AllowsCleartext, offersRecords))
}

// spreadStream opens the further connections of link, which carries records. streamID is from the reply to the hello.
func (p *primary) spreadStream(ctx context.Context, link *link, streamID uint64) error {
	further := make([]stream.Transport, connectionCount-1)
	var group errgroup.Group
	for index := range further {
		group.Go(func() (err error) {
			if further[index], err = p.openConnection(ctx, true); err != nil {
				return err
			}
			return further[index].JoinStream(streamID)
		})
	}
	err := group.Wait()
	if err == nil {
		link.SpreadOver(further)
	}
	return err
}

// startMerger follows claimStream.
func (s *secondary) startMerger(first stream.Transport) *stream.Merger {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.merger = stream.StartMerger(first)
	return s.merger
}

// getMerger returns nil unless the latest stream has streamID, and is from peerName.
func (s *secondary) getMerger(peerName string, streamID uint64) *stream.Merger {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.merger == nil || s.merger.ID != streamID || s.assignment.Peer.Name != peerName {
		return nil
	}
	return s.merger
}

// serveJoinedConnection returns once the stream of streamID has ended.
func (v *Volume) serveJoinedConnection(transport stream.Transport, streamID uint64) error {
	v.mutex.Lock()
	s, isSecondary := v.role.(*secondary)
	v.mutex.Unlock()
	if isSecondary {
		if merger := s.getMerger(transport.PeerName, streamID); merger != nil {
			merger.ServeConnection(transport)
			return nil
		}
	}
	return fmt.Errorf("this replica has no stream %d from %s", streamID, transport.PeerName)
}
