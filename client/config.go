package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"time"

	"github.com/fencefs/fencefs/internal/pathmtu"
	"github.com/fencefs/fencefs/internal/pki"
)

const (
	defaultMaxRetainedBytes = 16 << 20
	minRetainedBytes        = 1 << 20
	maxRetainedBytes        = 1 << 30
	defaultHoldTimeout      = 200 * time.Millisecond
)

// DialFunc opens a connection, as net.Dialer.DialContext does.
type DialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// Config describes how a Client reaches its cluster. Only Servers and TLS are required.
type Config struct {
	// Servers lists the NFS addresses (host:port) of the servers. The client learns of later membership changes.
	Servers []string
	// ObserveServers, if set, receives the servers' addresses whenever they change, so that
	// a program can store them for its next start. Calls are serial, and must not block.
	ObserveServers func(addresses []string)
	// TLS holds the host's certificate and the cluster's CA. LoadTLSConfig returns it.
	TLS *tls.Config
	// Instance distinguishes the clients of one host. Dialing with the Instance
	// of an earlier client fences that client at once, which is what a restarted
	// process needs. The default is a random name.
	Instance string
	// RetentionDirectory, if set, keeps unsynced writes in memory-mapped files
	// there, so that they survive a crash of this process: the next Dial with
	// the same Instance and directory replays them. It should be on tmpfs.
	RetentionDirectory string
	// MaxRetainedBytes bounds the unsynced writes of one file. The default is 16 MiB.
	MaxRetainedBytes int
	// HoldTimeout is how long a completed write may wait for a sync, so that
	// both travel in one batch. The default is 200 ms. A negative value sends
	// the writes of each Submit at once: see journal/decisions/hold-writes.md. A write that
	// goes through the server waits five times as long.
	HoldTimeout time.Duration
	// DisableDirectIO sends all data through the server. It is slower, and is
	// meant for a host that has no route to the units.
	DisableDirectIO bool
	// IsOwnerLive reports whether the user behind a named OpenOptions.Owner still
	// uses the image with the given File.ID. Without it, an Owner is live while its
	// File is open. A program that serves other processes needs it: they outlive
	// its restarts, and may have exited before it has closed their File. After a
	// result of false the program must close that File, if it is open.
	//
	// It may be called concurrently, before Dial returns, and during any request.
	IsOwnerLive func(ctx context.Context, imageID uint64, owner string) bool
	// GetOwnerActivity, unless nil, answers File.QuerySources for such a user. It may be called like IsOwnerLive.
	GetOwnerActivity func(imageID uint64, owner string) Activity
	// OnFileChange, unless nil, is a hint that the size or the Limits of the open file with that File.ID have changed.
	// It is also called for each open file after the client's session has expired. It must not block.
	OnFileChange func(id uint64)
	// DialServer and DialUnit open connections. The default avoids large packets on a path that drops them.
	DialServer, DialUnit DialFunc
	// Logger receives failovers, fences and fallbacks. The default discards them.
	Logger *slog.Logger
}

// applyDefaults validates c and fills in its zero fields.
func (c *Config) applyDefaults() error {
	c.MaxRetainedBytes = cmp.Or(c.MaxRetainedBytes, defaultMaxRetainedBytes)
	switch {
	case len(c.Servers) == 0:
		return errors.New("Config.Servers is empty")
	case c.TLS == nil:
		return errors.New("Config.TLS is nil; use LoadTLSConfig")
	case c.RetentionDirectory != "" && c.Instance == "":
		return errors.New("Config.RetentionDirectory requires Config.Instance")
	case c.MaxRetainedBytes < minRetainedBytes || c.MaxRetainedBytes > maxRetainedBytes:
		return fmt.Errorf("Config.MaxRetainedBytes is %d, expected %d to %d",
			c.MaxRetainedBytes, minRetainedBytes, maxRetainedBytes)
	}
	c.Instance = cmp.Or(c.Instance, rand.Text())
	c.HoldTimeout = cmp.Or(c.HoldTimeout, defaultHoldTimeout)
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	if c.DialServer == nil {
		c.DialServer = pathmtu.Dial
	}
	if c.DialUnit == nil {
		c.DialUnit = pathmtu.Dial
	}
	return nil
}

// LoadTLSConfig returns Config.TLS for a host's credentials file, as `fencefs
// init` or `fencefs up` writes it. New connections pick up a renewed file.
func LoadTLSConfig(credentialsPath string) (*tls.Config, error) {
	credentials, err := pki.LoadCredentials(credentialsPath)
	if err != nil {
		return nil, err
	}
	return credentials.NewClientConfig(pki.RoleServer, ""), nil
}
