// Package testcluster runs a cluster of real processes for the duration of a test.
package testcluster

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/localcluster"
	"github.com/fencefs/fencefs/internal/mutation"
	"github.com/fencefs/fencefs/internal/pki"
)

const (
	// Timeout bounds every wait. It allows for a heavily loaded machine.
	Timeout = 90 * time.Second

	pollInterval = 20 * time.Millisecond
	logTailBytes = 4 << 10
	// raceDetectorOptions makes a data race in a node an exit, which fails the test.
	raceDetectorOptions = "GORACE=halt_on_error=1 atexit_sleep_ms=0"
)

// Options describes the cluster. The zero value gives 3 servers, 2 units of
// 4 GiB and no agent. A negative UnitCount gives no unit. Fault injection is always on.
type Options = localcluster.Options

// WithoutArchive, in Options.Environment, keeps a cluster on the reuse log, as it is until an upgrade has completed its first archive.
const WithoutArchive = mutation.EnvironmentVariable + "=" + string(mutation.StartArchive)

// Cluster is a local cluster whose helper methods fail the test on an error.
type Cluster struct {
	*localcluster.Cluster
	// CLI administers this cluster.
	CLI
}

// Open creates a cluster without starting it. The cluster is destroyed when
// the test ends, and a node that exits by itself fails the test.
func Open(t testing.TB, options Options) *Cluster {
	t.Helper()
	options.Directory = cmp.Or(options.Directory, t.TempDir())
	options.ServerCount = cmp.Or(options.ServerCount, 3)
	options.UnitCount = max(cmp.Or(options.UnitCount, 2), 0)
	options.UnitSize = cmp.Or(options.UnitSize, 4*config.GiB)
	options.FaultInjection, options.ConfigureUnit = true, selectStoreEngine(options.ConfigureUnit)
	if options.Binary == "" && slices.Contains(options.Environment, WithoutArchive) {
		options.Binary = BuildBinary(t, "mutation")
	} else if options.Binary == "" {
		options.Binary = BuildBinary(t)
	}
	options.Environment = append([]string{raceDetectorOptions}, options.Environment...)
	if options.OnUnexpectedExit == nil {
		options.OnUnexpectedExit = func(_ *localcluster.Node, err error) { t.Error(err) }
	}
	cluster, err := localcluster.Open(options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := cluster.Destroy(); err != nil {
			t.Error(err)
		}
		if t.Failed() {
			for _, node := range cluster.Nodes() {
				t.Logf("end of the log of %s:\n%s", node.Name, node.ReadLogTail(logTailBytes))
			}
		}
	})
	return &Cluster{cluster, NewCLI(t, options.Binary, "FENCEFS_CONFIG="+cluster.Directory.AdminConfigPath())}
}

// Start is Open followed by StartAll.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	cluster := Open(t, options)
	cluster.StartAll()
	return cluster
}

func (c *Cluster) requireSuccess(action func(context.Context) error) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), Timeout)
	defer cancel()
	if err := action(ctx); err != nil {
		c.t.Fatal(err)
	}
}

// StartAll starts every node that is not running and waits until the cluster accepts I/O.
func (c *Cluster) StartAll() {
	c.t.Helper()
	c.requireSuccess(c.Start)
}

// StartNode starts node and waits until it is ready.
func (c *Cluster) StartNode(node *localcluster.Node) {
	c.t.Helper()
	if err := node.Start(); err != nil {
		c.t.Fatal(err)
	}
	c.requireSuccess(node.WaitUntilReady)
}

// RequireHealthy waits until every server and unit replica is up and caught up.
func (c *Cluster) RequireHealthy() {
	c.t.Helper()
	c.requireSuccess(c.WaitUntilHealthy)
}

// GetLeader waits until a server is the leader and returns it.
func (c *Cluster) GetLeader() (leader *localcluster.Node) {
	c.t.Helper()
	c.requireSuccess(func(ctx context.Context) (err error) {
		leader, err = c.FindLeader(ctx)
		return err
	})
	return leader
}

// CallAdmin executes one operation of the admin API.
func CallAdmin[Request, Response any](c *Cluster, endpoint admin.Endpoint[Request, Response], request Request) (response Response) {
	c.t.Helper()
	c.requireSuccess(func(ctx context.Context) (err error) {
		for {
			if response, err = endpoint.Call(ctx, c.Admin, request); !errors.Is(err, admin.ErrNoLeader) {
				return err
			}
		}
	})
	return response
}

// CreateImage creates a thin image.
func (c *Cluster) CreateImage(name string, size config.Size) {
	c.t.Helper()
	CallAdmin(c, admin.CreateImage, admin.CreateImageRequest{Name: name, SizeBytes: uint64(size), Verifier: rand.Uint64()}) // CallAdmin may repeat it.
}

// WaitUntilImageIsUnused waits until the image called name has no attachment.
func (c *Cluster) WaitUntilImageIsUnused(name string) {
	c.t.Helper()
	WaitUntil(c.t, "the image has no attachment", func() bool {
		details, err := admin.GetImage.Call(c.t.Context(), c.Admin, admin.NameRequest{Name: name})
		return err == nil && len(details.Attachments) == 0
	})
}

// NewHostTLSConfig returns the configuration with which a client connects to
// AdminConfig.NFSAddresses as the host called name.
func (c *Cluster) NewHostTLSConfig(name string) *tls.Config {
	c.t.Helper()
	path, err := c.IssueHostCredentials(name)
	if err != nil {
		c.t.Fatal(err)
	}
	credentials, err := pki.LoadCredentials(path)
	if err != nil {
		c.t.Fatal(err)
	}
	return credentials.NewClientConfig(pki.RoleServer, "")
}

// WaitUntil polls condition until it holds, and fails the test after Timeout.
func WaitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(Timeout); !condition(); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out after %v waiting until %s", Timeout, description)
		}
	}
}
