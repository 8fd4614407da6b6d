package coordinator

import (
	"context"
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/testcluster"
)

// delayedConn adds 50 ms to every round trip.
type delayedConn struct{ net.Conn }

func (c delayedConn) Read(buffer []byte) (int, error) {
	defer time.Sleep(50 * time.Millisecond)
	return c.Conn.Read(buffer)
}

func TestFenceOfManyKeysKeepsTheUnitInService(t *testing.T) {
	f := newFixture(t, testcluster.Options{}, func(config *Config) {
		config.Units.SuspendTimeout = 10 * time.Second // 200 round trips.
		config.Units.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, network, address)
			return delayedConn{conn}, err
		}
	})
	file := f.createFile("shared")
	for index := range 300 {
		client := f.addClient(metadata.ClientIdentity{Host: "crowded", Owner: fmt.Sprint(index)})
		_, err := client.requestLayout(file, base.IOModeRead, base.FileRange{End: base.BlockSize})
		f.check(err)
	}
	f.check(f.FenceHost(t.Context(), "crowded", "test"))
	if unit := f.Clone().ListUnits()[0]; unit.Status != metadata.UnitInService {
		t.Fatalf("the unit is %v: %s", unit.Status, unit.Reason)
	}
}
