package cli

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/pki"
)

// cleanupTimeout bounds the work that follows an interrupt.
const cleanupTimeout = 10 * time.Second

// runWithClient calls run with a data client that has the administrator's
// identity. An interrupt closes the client, which fails I/O that an outage blocks.
func (s *session) runWithClient(ctx context.Context, instance string, run func(*client.Client) error) error {
	credentials, err := pki.LoadCredentials(s.config.CredentialsFile)
	if err != nil {
		return err
	}
	// Dial waits out an outage, whereas the admin API reports one.
	if _, err := fetchStatus(ctx, s); err != nil {
		return err
	}
	connection, err := client.Dial(ctx, client.Config{
		Servers:  s.config.NFSAddresses,
		TLS:      credentials.NewClientConfig(pki.RoleServer, ""),
		Instance: instance,
	})
	if err != nil {
		return err
	}
	closeClient := sync.OnceValue(func() error {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
		defer cancel()
		return connection.Close(ctx)
	})
	defer context.AfterFunc(ctx, func() { _ = closeClient() })()
	return cmp.Or(run(connection), closeClient())
}
