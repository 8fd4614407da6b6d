package nbd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/url"
	"strings"
)

const (
	defaultPort          = "10809"
	maxOptionReplyLength = 64 << 10
	replyErrorFlag       = 1 << 31
)

// ErrExportRefused is wrapped by the error of a Dial that the server answered with an error.
var ErrExportRefused = errors.New("the server refused the export")

// ParseURL parses nbd://HOST[:PORT]/EXPORT or nbd+unix:///EXPORT?socket=PATH.
func ParseURL(text string) (ClientConfig, error) {
	parsed, err := url.Parse(text)
	if err != nil {
		return ClientConfig{}, err
	}
	config := ClientConfig{ExportName: strings.TrimPrefix(parsed.Path, "/")}
	switch socketPath := parsed.Query().Get("socket"); {
	case parsed.Scheme == "nbd" && parsed.Hostname() != "":
		config.Network, config.Address = "tcp", net.JoinHostPort(parsed.Hostname(), cmp.Or(parsed.Port(), defaultPort))
	case parsed.Scheme == "nbd+unix" && socketPath != "":
		config.Network, config.Address = "unix", socketPath
	default:
		return ClientConfig{}, fmt.Errorf("URL %q is neither nbd://HOST[:PORT]/EXPORT nor nbd+unix:///EXPORT?socket=PATH", text)
	}
	return config, nil
}

// exportInfo is the payload of NBD_INFO_EXPORT.
type exportInfo struct {
	size  int64
	flags uint16
}

// requiredFlags has the transmission flag without which a client must not send a command.
var requiredFlags = [commandBlockStatus]uint16{CommandFlush: flagSendFlush, CommandTrim: flagSendTrim, CommandWriteZeroes: flagSendWriteZeroes}

func (e exportInfo) isSupported(command Command) bool { return requiredFlags[command]&^e.flags == 0 }

// connectToExport returns a connection in the transmission phase.
func connectToExport(ctx context.Context, config ClientConfig) (net.Conn, exportInfo, error) {
	conn, err := new(net.Dialer).DialContext(ctx, config.Network, config.Address)
	if err != nil {
		return nil, exportInfo{}, err
	}
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	export, err := selectExport(conn, config.ExportName)
	if err != nil {
		conn.Close()
		return nil, exportInfo{}, err
	}
	return conn, export, nil
}

func selectExport(conn net.Conn, name string) (export exportInfo, err error) {
	greeting := make([]byte, 18)
	if _, err := io.ReadFull(conn, greeting); err != nil {
		return export, err
	}
	if bigEndian.Uint64(greeting) != magicInitial || bigEndian.Uint64(greeting[8:]) != magicOption || greeting[17]&flagFixedNewstyle == 0 {
		return export, fmt.Errorf("greeting %q is not that of a fixed newstyle NBD server", greeting)
	}
	request := bigEndian.AppendUint64(bigEndian.AppendUint32(nil, flagFixedNewstyle), magicOption)
	request = bigEndian.AppendUint32(bigEndian.AppendUint32(request, uint32(optionGo)), uint32(4+len(name)+2))
	request = bigEndian.AppendUint16(append(bigEndian.AppendUint32(request, uint32(len(name))), name...), 0)
	if _, err := conn.Write(request); err != nil {
		return export, err
	}
	for {
		reply, data, err := readOptionReply(conn)
		switch {
		case err != nil || reply == replyAck:
			return export, err
		case reply&replyErrorFlag != 0:
			// The protocol forbids closing without NBD_OPT_ABORT, whose reply need not be awaited.
			_, _ = conn.Write(bigEndian.AppendUint32(bigEndian.AppendUint32(bigEndian.AppendUint64(nil, magicOption), uint32(optionAbort)), 0))
			return export, fmt.Errorf("%w with error %d: %q", ErrExportRefused, reply&^replyErrorFlag, data)
		case reply == replyInfo && len(data) == 12 && bigEndian.Uint16(data) == infoExport:
			export = exportInfo{int64(bigEndian.Uint64(data[2:])), bigEndian.Uint16(data[10:])}
		}
	}
}

func readOptionReply(conn net.Conn) (optionReply, []byte, error) {
	header := make([]byte, 20)
	if _, err := io.ReadFull(conn, header); err != nil {
		return 0, nil, err
	}
	length := bigEndian.Uint32(header[16:])
	if bigEndian.Uint64(header) != magicOptionReply || length > maxOptionReplyLength {
		return 0, nil, fmt.Errorf("option reply %x is malformed", header)
	}
	data := make([]byte, length)
	_, err := io.ReadFull(conn, data)
	return optionReply(bigEndian.Uint32(header[12:])), data, err
}
