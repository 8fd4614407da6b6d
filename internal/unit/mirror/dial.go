package mirror

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/pathmtu"
	"github.com/fencefs/fencefs/internal/pki"
	"github.com/fencefs/fencefs/internal/unit/control"
)

const dialTimeout = time.Second

// dialStream opens a stream to peer, and returns the peer's flush counter. The end of ctx closes all its connections.
func (v *Volume) dialStream(ctx context.Context, epoch control.Epoch, peer control.Replica) (_ transport, peerCounter uint64, err error) {
	hello := record{recordType: recordHello, id: rand.Uint64(), offset: v.getBounds().End, value: uint64(epoch), payload: v.encodeIdentity()}
	var connections [connectionCount]transport
	connections[0], err = v.dialConnection(ctx, peer, hello)
	if err != nil {
		return transport{}, 0, err
	}
	reply, err := connections[0].reader.readRecord()
	if len(reply.payload) > 0 {
		err = fmt.Errorf("secondary refused the stream: %q", reply.payload)
	}
	if err != nil || connections[0].isVersion1 {
		return connections[0], reply.value, err
	}
	var group errgroup.Group
	for index := 1; index < connectionCount; index++ {
		group.Go(func() (err error) {
			attach := record{recordType: recordAttach, id: hello.id, offset: base.DeviceOffset(index), value: hello.value}
			connections[index], err = v.dialConnection(ctx, peer, attach)
			return err
		})
	}
	err = group.Wait()
	return stripeSending(connections), reply.value, err
}

func (v *Volume) dialConnection(ctx context.Context, peer control.Replica, first record) (transport, error) {
	dialContext, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	conn, err := pathmtu.Dial(dialContext, "tcp", peer.MirrorAddress)
	if err != nil {
		return transport{}, err
	}
	socket := newMonitoredSocket(conn, v.options.Gate)
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	opened, err := openTransport(socket, rolePrimary, v.options.Credentials.NewClientConfig(pki.RoleUnit, peer.Name), v.listProtocols())
	if err != nil {
		return transport{}, err
	}
	return opened, opened.send(first.appendTo(nil))
}
