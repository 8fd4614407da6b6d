// Package tunnel carries a TCP connection through a server when its two ends cannot
// reach each other: a host's to the leader, or the leader's to a unit.
//
// The dialer opens RPC-with-TLS to the relay's NFS port under ServerName, and sends
// the destination. The relay answers with one byte once it has connected, and then
// copies bytes. The ends authenticate each other as on a direct connection, so a
// relay is only a slow network to them, and no safety rule depends on it.
package tunnel

import (
	"context"
	"errors"
	"io"
	"net"
)

const (
	// ServerName in the TLS handshake requests a tunnel.
	ServerName = "tunnel.fencefs.invalid"
	// requestMagic is an oversized record mark, so a server without tunnels closes the connection.
	requestMagic   = "\xffTN1"
	connectedReply = "\x00"
)

// DialFunc has the signature of net.Dialer.DialContext.
type DialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

func encodeRequest(destination string) []byte {
	return append(append([]byte(requestMagic), byte(len(destination))), destination...)
}

func readRequest(stream io.Reader) (destination string, err error) {
	var header [len(requestMagic) + 1]byte
	_, err = io.ReadFull(stream, header[:])
	if err != nil {
		return "", err
	}
	if string(header[:len(requestMagic)]) != requestMagic {
		return "", errors.New("the tunnel request has an unknown format")
	}
	encoded := make([]byte, header[len(requestMagic)])
	_, err = io.ReadFull(stream, encoded)
	return string(encoded), err
}
