package testcluster

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/nbd"
)

// Guest writes, zeroes, flushes and verifies random blocks of one NBD export. Like
// QEMU, it reconnects to a restarted agent. Any error or wrong read fails the test.
type Guest struct {
	t      testing.TB
	name   string
	client *nbd.Client
	random *rand.Rand
	// contents has the expected data of each block that was changed, by offset.
	contents   map[int64][]byte
	offsets    []int64
	flushCount atomic.Int64
	stop       context.CancelFunc
	stopped    chan struct{}
}

// StartGuest runs a Guest on an image that reads as zeros, until Stop or the end of the test.
func StartGuest(t testing.TB, socket, imageName string, seed uint64) *Guest {
	t.Helper()
	ctx, stop := context.WithCancel(t.Context())
	g := &Guest{t: t, name: imageName, random: rand.New(rand.NewPCG(seed, 0)), contents: map[int64][]byte{}, stop: stop, stopped: make(chan struct{})}
	g.connect(socket, imageName)
	go func() {
		defer close(g.stopped)
		err := g.run(ctx)
		if err != nil {
			t.Errorf("guest of %s: %v", imageName, err)
		}
	}()
	t.Cleanup(g.Stop)
	return g
}

func (g *Guest) connect(socket, exportName string) {
	g.t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), Timeout)
	defer cancel()
	client, err := nbd.Dial(ctx, nbd.ClientConfig{Network: "unix", Address: socket, ExportName: exportName, ReconnectTimeout: Timeout})
	if err != nil {
		g.t.Fatal(err)
	}
	g.client = client
}

func (g *Guest) disconnect() error {
	ctx, cancel := context.WithTimeout(context.Background(), Timeout)
	defer cancel()
	return g.client.Close(ctx)
}

func (g *Guest) run(ctx context.Context) error {
	const changesPerFlush = 8
	for count := 1; ctx.Err() == nil; count++ {
		err := g.changeBlock()
		if err == nil {
			err = g.verifyBlock(g.offsets[g.random.IntN(len(g.offsets))])
		}
		if err == nil && count%changesPerFlush == 0 {
			err = g.execute(nbd.Call{Command: nbd.CommandFlush})
			g.flushCount.Add(1)
		}
		if err != nil {
			return err
		}
		time.Sleep(time.Millisecond)
	}
	err := g.execute(nbd.Call{Command: nbd.CommandFlush})
	if err != nil {
		return err
	}
	return g.disconnect()
}

func (g *Guest) changeBlock() error {
	offset := g.random.Int64N(g.client.Size()/base.BlockSize) * base.BlockSize
	if len(g.offsets) > 0 && g.random.IntN(32) > 0 {
		offset = g.offsets[g.random.IntN(len(g.offsets))]
	} else {
		g.offsets = append(g.offsets, offset)
	}
	call := nbd.Call{Command: nbd.CommandWriteZeroes, Offset: offset, Length: base.BlockSize}
	g.contents[offset] = make([]byte, base.BlockSize)
	if g.random.IntN(16) > 0 {
		copy(g.contents[offset], bytes.Repeat(fmt.Appendf(nil, "%016x", g.random.Uint64()), base.BlockSize/16))
		call.Command, call.Data = nbd.CommandWrite, g.contents[offset]
	}
	return g.execute(call)
}

func (g *Guest) verifyBlock(offset int64) error {
	actual := make([]byte, base.BlockSize)
	err := g.execute(nbd.Call{Command: nbd.CommandRead, Offset: offset, Length: base.BlockSize, Data: actual})
	if err == nil && !bytes.Equal(actual, g.contents[offset]) {
		return fmt.Errorf("the block at offset %d starts with %q, expected %q", offset, actual[:16], g.contents[offset][:16])
	}
	return err
}

func (g *Guest) execute(call nbd.Call) (err error) {
	result := make(chan error, 1)
	call.OnComplete = func(err error) { result <- err }
	g.client.Submit(call)
	select {
	case err = <-result:
	case <-time.After(Timeout):
		err = context.DeadlineExceeded
	}
	if err != nil {
		return fmt.Errorf("command %d at offset %d: %w", call.Command, call.Offset, err)
	}
	return nil
}

// WaitForProgress returns once the guest has completed several more flushes.
func (g *Guest) WaitForProgress() {
	g.t.Helper()
	target := g.flushCount.Load() + 5
	WaitUntil(g.t, "the guest of "+g.name+" saves writes", func() bool { return g.flushCount.Load() >= target || g.t.Failed() })
	if g.t.Failed() {
		g.t.FailNow()
	}
}

// Stop flushes and disconnects.
func (g *Guest) Stop() {
	g.stop()
	<-g.stopped
}

// VerifyAll stops the guest, and reads every block that it has changed through socket.
func (g *Guest) VerifyAll(socket string) {
	g.t.Helper()
	g.verifyExport(socket, g.name)
}

// VerifyAllReadOnly is VerifyAll for a guest whose agent may have missed its disconnection, so that it still counts as a live writer.
func (g *Guest) VerifyAllReadOnly(socket string) {
	g.t.Helper()
	g.verifyExport(socket, g.name+"//readonly")
}

func (g *Guest) verifyExport(socket, exportName string) {
	g.t.Helper()
	g.Stop()
	g.connect(socket, exportName)
	for _, offset := range slices.Sorted(maps.Keys(g.contents)) {
		err := g.verifyBlock(offset)
		if err != nil {
			g.t.Fatalf("image %s: %v", g.name, err)
		}
	}
	err := g.disconnect()
	if err != nil {
		g.t.Fatal(err)
	}
}
