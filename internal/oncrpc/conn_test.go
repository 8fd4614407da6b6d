package oncrpc

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/google/go-cmp/cmp"

	"github.com/fencefs/fencefs/internal/oncrpc/xdr"
	"github.com/fencefs/fencefs/internal/require"
)

var testProcedure = Procedure{Program: 400000, Version: 3, Number: 1}

func newProgram(handle Handler) Program {
	return Program{Number: testProcedure.Program, Version: testProcedure.Version, Handle: handle}
}

func echoArguments(_ context.Context, request *Request) ([]byte, error) {
	return request.Arguments, nil
}

func newTestConn(t *testing.T, transport net.Conn, handle Handler) *Conn {
	conn := NewConn(transport, newProgram(handle))
	t.Cleanup(func() {
		conn.Close()
		_ = conn.Wait()
	})
	return conn
}

// connectPair returns a client that echoes and a server that runs handle.
func connectPair(t *testing.T, handle Handler) (client, server *Conn) {
	clientEnd, serverEnd := net.Pipe()
	return newTestConn(t, clientEnd, echoArguments), newTestConn(t, serverEnd, handle)
}

func TestConcurrentCallsInBothDirections(t *testing.T) {
	const callCount = 200
	var arrivals, calls sync.WaitGroup
	arrivals.Add(callCount)
	client, _ := connectPair(t, func(ctx context.Context, request *Request) ([]byte, error) {
		arrivals.Done()
		arrivals.Wait()
		return request.Conn.Call(ctx, testProcedure, request.Arguments)
	})
	for index := range callCount {
		calls.Go(func() {
			arguments := bytes.Repeat([]byte{byte(index)}, 400*index)
			if results, err := client.Call(t.Context(), testProcedure, arguments); err != nil || !bytes.Equal(results, arguments) {
				t.Errorf("call %d: %d result bytes, error %v", index, len(results), err)
			}
		})
	}
	calls.Wait()
}

func TestCallErrors(t *testing.T) {
	for name, test := range map[string]struct {
		procedure              Procedure
		credential             Credential
		argumentSize           int
		handlerError, expected error
	}{
		"NullProcedure":  {procedure: Procedure{testProcedure.Program, testProcedure.Version, 0}, handlerError: io.EOF},
		"UnknownProgram": {procedure: Procedure{1, 1, 1}, expected: ErrProgramUnavailable},
		"UnknownVersion": {procedure: Procedure{testProcedure.Program, 1, 1}, expected: ErrProgramMismatch},
		"AcceptStatus":   {procedure: testProcedure, handlerError: ErrProcedureUnavailable, expected: ErrProcedureUnavailable},
		"Malformed":      {procedure: testProcedure, handlerError: fmt.Errorf("%w", xdr.ErrMalformed), expected: ErrGarbageArguments},
		"HandlerFailure": {procedure: testProcedure, handlerError: io.EOF, expected: ErrSystem},
		"LateTLSProbe":   {procedure: testProcedure, credential: Credential{Flavor: authTLS}, expected: ErrDenied},
		"TooManyGroups":  {procedure: testProcedure, credential: Credential{Flavor: AuthSys, Groups: make([]uint32, 17)}, expected: ErrDenied},
		"Oversized":      {procedure: testProcedure, argumentSize: MaxRecordSize, expected: ErrRecordTooLarge},
	} {
		t.Run(name, func(t *testing.T) {
			client, _ := connectPair(t, func(context.Context, *Request) ([]byte, error) { return nil, test.handlerError })
			_, err := client.CallAs(t.Context(), test.credential, test.procedure, make([]byte, test.argumentSize))
			if !errors.Is(err, test.expected) || client.Err() != nil {
				t.Errorf("error = %v, expected %v; connection error = %v", err, test.expected, client.Err())
			}
		})
	}
}

func TestHandlerReceivesCredential(t *testing.T) {
	expected := Credential{Flavor: AuthSys, Stamp: 9, MachineName: "guest", UID: 1000, GID: 100, Groups: []uint32{4, 5}}
	client, _ := connectPair(t, func(_ context.Context, request *Request) ([]byte, error) {
		return []byte(cmp.Diff(expected, request.Credential)), nil
	})
	if diff, err := client.CallAs(t.Context(), expected, testProcedure, nil); err != nil || len(diff) > 0 {
		t.Errorf("error = %v, difference:\n%s", err, diff)
	}
}

func TestRunningCallsAreBoundedAndEndWithTheConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var runningCount atomic.Int32
		client, server := connectPair(t, func(ctx context.Context, _ *Request) ([]byte, error) {
			runningCount.Add(1)
			<-ctx.Done()
			return nil, ctx.Err()
		})
		var calls sync.WaitGroup
		for range 2 * MaxConcurrentCalls {
			calls.Go(func() {
				if _, err := client.Call(t.Context(), testProcedure, nil); !errors.Is(err, ErrClosed) {
					t.Errorf("error = %v, expected ErrClosed", err)
				}
			})
		}
		synctest.Wait()
		if runningCount.Load() != MaxConcurrentCalls {
			t.Errorf("%d calls are running, expected %d", runningCount.Load(), MaxConcurrentCalls)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 1)
		defer cancel()
		if _, err := client.Call(ctx, testProcedure, nil); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("call to a peer that does not read: error = %v", err)
		}
		server.Close()
		calls.Wait()
	})
}

func TestLargeRepliesToAPeerThatDoesNotReadAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const replySize = 2 * minRequestCost
		var replyCount atomic.Int32
		clientEnd, serverEnd := net.Pipe()
		newTestConn(t, serverEnd, func(_ context.Context, request *Request) ([]byte, error) {
			err := request.ReserveReply(replySize)
			if err != nil {
				return nil, err
			}
			replyCount.Add(1)
			return make([]byte, replySize), nil
		})
		for xid := range uint32(4 * maxLargeReplies) {
			require.NoError(t, (record{header: encodeCallHeader(xid, testProcedure, Credential{})}).writeTo(clientEnd))
		}
		synctest.Wait()
		if expected := int32(maxLargeReplies); replyCount.Load() != expected {
			t.Errorf("%d replies are in memory, expected %d", replyCount.Load(), expected)
		}
	})
}

// serveStream feeds stream to a server and returns the error that ends its connection.
func serveStream(t *testing.T, stream []byte) error {
	clientEnd, serverEnd := net.Pipe()
	server := newTestConn(t, serverEnd, echoArguments)
	go func() { _, _ = io.Copy(io.Discard, clientEnd) }()
	_, _ = clientEnd.Write(stream)
	clientEnd.Close()
	return server.Wait()
}

func TestMalformedStreamClosesConnection(t *testing.T) {
	for name, test := range map[string]struct {
		stream   []byte
		expected error
	}{
		"OversizedRecord":    {encodeWords(0xffffffff), ErrRecordTooLarge},
		"OversizedFragments": {encodeWords(4, 0, MaxRecordSize), ErrRecordTooLarge},
		"TruncatedCall":      {encodeWords(lastFragmentFlag|8, 1, messageCall), xdr.ErrMalformed},
		"UnknownMessageType": {encodeWords(lastFragmentFlag|8, 1, 2), xdr.ErrMalformed},
	} {
		if err := serveStream(t, test.stream); !errors.Is(err, test.expected) {
			t.Errorf("%s: error = %v, expected %v", name, err, test.expected)
		}
	}
}

func TestReadRecordJoinsFragments(t *testing.T) {
	message, err := readRecord(bytes.NewReader(encodeWords(4, 1, 0, lastFragmentFlag|8, 2, 3)), MaxRecordSize)
	if err != nil || !bytes.Equal(message, encodeWords(1, 2, 3)) {
		t.Errorf("message = %x, error = %v", message, err)
	}
}

func FuzzConn(f *testing.F) {
	for _, header := range [][]byte{
		encodeCallHeader(1, testProcedure, Credential{Flavor: AuthSys, MachineName: "guest", Groups: []uint32{1}}),
		encodeAcceptedHeader(1, startTLSVerifier, acceptSuccess),
	} {
		var stream bytes.Buffer
		_ = record{header: header, body: []byte("body")}.writeTo(&stream)
		f.Add(stream.Bytes())
	}
	f.Fuzz(func(t *testing.T, stream []byte) {
		decodeProbe(stream)
		_, _ = decodeReply(xdr.NewDecoder(stream))
		if err := serveStream(t, stream); !errors.Is(err, ErrClosed) {
			t.Errorf("error = %v, expected ErrClosed", err)
		}
	})
}
