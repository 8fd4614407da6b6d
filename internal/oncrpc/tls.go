package oncrpc

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"

	"github.com/fencefs/fencefs/internal/oncrpc/xdr"
)

// RFC 9289 §4.1: the client probes with a NULL call of flavor AUTH_TLS, the
// server agrees in the verifier of its reply, and a TLS 1.3 handshake follows.
const (
	startTLSVerifier = "STARTTLS"
	alpnProtocol     = "sunrpc"
	// probeSize is the size of the probe with its record mark. No call is shorter.
	probeSize         = recordMarkSize + 40
	maxProbeReplySize = 512
)

// StartTLS upgrades a new client connection to TLS, probing the given program
// and version. It never falls back to cleartext. On failure it closes transport.
func StartTLS(ctx context.Context, transport net.Conn, program, version uint32, config *tls.Config) (net.Conn, error) {
	return negotiate(ctx, transport, func() (net.Conn, error) {
		probe := record{header: encodeCallHeader(0, Procedure{program, version, nullProcedure}, Credential{Flavor: authTLS})}
		if err := probe.writeTo(transport); err != nil {
			return nil, err
		}
		reply, err := readRecord(transport, maxProbeReplySize)
		if err != nil {
			return nil, err
		}
		if !bytes.Equal(reply, encodeAcceptedHeader(0, startTLSVerifier, acceptSuccess)) {
			return nil, fmt.Errorf("the reply to the AUTH_TLS probe is not %s", startTLSVerifier)
		}
		secured := tls.Client(&corkableConn{Conn: transport}, restrictConfig(config))
		return secured, secured.Handshake()
	})
}

// AcceptTLS waits for the first call on a new server connection. If it is the
// AUTH_TLS probe, the result is a *tls.Conn that has completed its handshake.
// Otherwise it is a cleartext connection positioned at that call, which the
// caller may serve or refuse. On failure AcceptTLS closes transport.
func AcceptTLS(ctx context.Context, transport net.Conn, config *tls.Config) (net.Conn, error) {
	return negotiate(ctx, transport, func() (net.Conn, error) {
		prefix := make([]byte, probeSize)
		if _, err := io.ReadFull(transport, prefix); err != nil {
			return nil, err
		}
		xid, isProbe := decodeProbe(prefix)
		if !isProbe {
			return &prefixedConn{transport, io.MultiReader(bytes.NewReader(prefix), transport)}, nil
		}
		reply := record{header: encodeAcceptedHeader(xid, startTLSVerifier, acceptSuccess)}
		if err := reply.writeTo(transport); err != nil {
			return nil, err
		}
		secured := tls.Server(&corkableConn{Conn: transport}, restrictConfig(config))
		return secured, secured.Handshake()
	})
}

// ForwardTLSProbe copies the first call of a connection, and fails unless that is the AUTH_TLS probe.
func ForwardTLSProbe(destination io.Writer, source io.Reader) error {
	prefix := make([]byte, probeSize)
	_, err := io.ReadFull(source, prefix)
	if err != nil {
		return err
	}
	if _, isProbe := decodeProbe(prefix); !isProbe {
		return errors.New("the first call is not the AUTH_TLS probe")
	}
	_, err = destination.Write(prefix)
	return err
}

func decodeProbe(prefix []byte) (xid uint32, isProbe bool) {
	message, err := readRecord(bytes.NewReader(prefix), probeSize)
	if err != nil {
		return 0, false
	}
	decoder := xdr.NewDecoder(message)
	xid, messageType, header := decoder.Uint32(), decoder.Uint32(), decodeCallHeader(decoder)
	return xid, decoder.Finish() == nil && messageType == messageCall &&
		header.procedure.Number == nullProcedure && header.flavor == authTLS
}

// negotiate runs exchange, and closes transport if exchange fails or ctx ends first.
func negotiate(ctx context.Context, transport net.Conn, exchange func() (net.Conn, error)) (net.Conn, error) {
	stop := context.AfterFunc(ctx, func() { transport.Close() })
	negotiated, err := exchange()
	if !stop() {
		err = context.Cause(ctx)
	}
	if err != nil {
		transport.Close()
		return nil, fmt.Errorf("negotiate RPC-with-TLS with %s: %w", transport.RemoteAddr(), err)
	}
	return negotiated, nil
}

// restrictConfig applies RFC 9289 §5 to a copy of config.
func restrictConfig(config *tls.Config) *tls.Config {
	config = config.Clone()
	config.MinVersion = tls.VersionTLS13
	config.NextProtos = []string{alpnProtocol}
	return config
}

// closeImmediately omits the TLS close_notify alert, whose write blocks for
// seconds if the peer has stopped reading. Record marks reveal a truncation.
func closeImmediately(transport net.Conn) {
	if secured, isTLS := transport.(*tls.Conn); isTLS {
		transport = secured.NetConn()
	}
	transport.Close()
}

// prefixedConn is a connection whose first bytes have already been read from the socket.
type prefixedConn struct {
	net.Conn
	reader io.Reader
}

func (c *prefixedConn) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }
