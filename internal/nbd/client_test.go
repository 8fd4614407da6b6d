package nbd

import (
	"bytes"
	"context"
	"errors"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/block"
	"github.com/fencefs/fencefs/internal/require"
)

// listenForClient returns the configuration of a client, and a function that serves its next connection.
func listenForClient(t *testing.T, exportName string) (ClientConfig, func(context.Context, *memoryDevice) error) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	config, err := ParseURL("nbd://" + listener.Addr().String() + "/" + exportName)
	require.NoError(t, err)
	config.ReconnectTimeout = time.Minute
	return config, func(ctx context.Context, device *memoryDevice) error {
		conn, err := listener.Accept()
		if err != nil {
			return err
		}
		return Serve(ctx, conn, device, NewMemoryBudget(maxPendingLength, MinReserveSize))
	}
}

func submitCall(client *Client, command Command, offset int64, data []byte) <-chan error {
	outcome := make(chan error, 1)
	client.Submit(Call{Command: command, Offset: offset, Length: int64(len(data)), Data: data, OnComplete: func(err error) { outcome <- err }})
	return outcome
}

func TestClientResendsUnansweredCallsAfterReconnecting(t *testing.T) {
	config, serveNext := listenForClient(t, "disk")
	stalledDevice := &memoryDevice{held: make(chan *block.Request, 1)}
	ctx, dropConnection := context.WithCancel(t.Context())
	defer dropConnection()
	go func() {
		_ = serveNext(ctx, stalledDevice) // The client reports any failure.
		_ = serveNext(t.Context(), newMemoryDevice())
	}()
	client, err := Dial(t.Context(), config)
	if err != nil || client.Size() != memoryDeviceSize {
		t.Fatalf("Dial returned %v, %v", client, err)
	}
	expected, actual := []byte("written twice"), make([]byte, 13)
	written := submitCall(client, CommandWrite, 512, expected)
	<-stalledDevice.held
	dropConnection()
	if err := errors.Join(<-written, <-submitCall(client, CommandRead, 512, actual)); err != nil || !bytes.Equal(actual, expected) {
		t.Fatalf("read %q, %v; expected %q", actual, err, expected)
	}
	if err := <-submitCall(client, CommandRead, memoryDeviceSize, actual); !errors.Is(err, syscall.EINVAL) {
		t.Fatalf("a read past the end returned %v, expected EINVAL", err)
	}
	if err := errors.Join(client.Close(t.Context()), <-submitCall(client, CommandFlush, 0, nil)); err == nil {
		t.Fatal("a flush succeeded after Close")
	}
}

func TestClientReportsRefusal(t *testing.T) {
	config, serveNext := listenForClient(t, "missing")
	result := make(chan error, 1)
	go func() { result <- serveNext(t.Context(), newMemoryDevice()) }()
	if _, err := Dial(t.Context(), config); err == nil || !strings.Contains(err.Error(), "no such export") {
		t.Fatalf("Dial returned %v, expected the server's message", err)
	}
	if err := <-result; err != nil {
		t.Errorf("Serve = %v, expected nil after NBD_OPT_ABORT", err)
	}
}

func TestClientSendsNoCommandThatTheServerLacks(t *testing.T) {
	client := &Client{export: exportInfo{flags: transmissionFlags &^ flagSendFlush}}
	if err := <-submitCall(client, CommandFlush, 0, nil); !errors.Is(err, errors.ErrUnsupported) {
		t.Errorf("flush returned %v, expected errors.ErrUnsupported", err)
	}
}
