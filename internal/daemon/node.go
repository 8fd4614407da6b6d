// Package daemon provides what every fencefs process needs before its own
// work starts: locked directories, credentials, a logger, metrics and health.
package daemon

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/pki"
)

// Node is the environment of one daemon.
type Node struct {
	// Node is the common configuration. Its directories exist and are locked.
	config.Node
	Machine Machine
	Logger  *slog.Logger
	// Registry is served at /metrics.
	Registry *prometheus.Registry
	// Mux is served over plain HTTP at MetricsAddress. Handlers may be added at any time.
	Mux *http.ServeMux
	// Credentials is nil for a standalone unit.
	Credentials *pki.Credentials

	checkReadiness atomic.Pointer[func(context.Context) error]
	resources      []io.Closer
}

// Open locks the directories of settings, loads its credentials, which must
// have role, and starts serving Mux. It skips each setting that is empty.
func Open(settings config.Node, role pki.Role, logOutput io.Writer) (*Node, error) {
	log := &logQueue{output: logOutput}
	node := &Node{
		Node:      settings,
		Machine:   NewRealMachine(),
		Logger:    newLogger(settings, log),
		Registry:  prometheus.NewRegistry(),
		Mux:       http.NewServeMux(),
		resources: []io.Closer{log},
	}
	log.reportDrops = func(recordCount int) { node.Logger.Warn("the log was blocked", "dropped_record_count", recordCount) }
	node.SetReadinessCheck(func(context.Context) error { return errors.New("starting") })
	if err := node.acquireResources(role); err != nil {
		return nil, errors.Join(err, node.Close())
	}
	return node, nil
}

func newLogger(settings config.Node, output io.Writer) *slog.Logger {
	options := &slog.HandlerOptions{Level: settings.LogLevel}
	var handler slog.Handler = slog.NewTextHandler(output, options)
	if settings.LogJSON {
		handler = slog.NewJSONHandler(output, options)
	}
	return slog.New(handler).With("node", settings.Name)
}

func (n *Node) acquireResources(role pki.Role) error {
	if err := n.loadCredentials(role); err != nil {
		return err
	}
	for _, directory := range []string{n.DataDirectory, n.RuntimeDirectory} {
		if directory == "" {
			continue
		}
		lock, err := LockDirectory(directory)
		if err != nil {
			return err
		}
		n.resources = append(n.resources, lock)
	}
	return n.startMonitoring(role)
}

func (n *Node) loadCredentials(role pki.Role) (err error) {
	if n.CredentialsFile == "" {
		return nil
	}
	if n.Credentials, err = pki.LoadCredentials(n.CredentialsFile); err != nil {
		return err
	}
	if actual, expected := n.Credentials.Identity(), (pki.Identity{Name: n.Name, Role: role}); actual != expected {
		return fmt.Errorf("credentials_file %s belongs to %v; install the file issued for %v", n.CredentialsFile, actual, expected)
	}
	return nil
}

// SetReadinessCheck sets the function behind /readyz, which fails until this
// is called. check returns nil while the daemon can serve, and otherwise the reason.
func (n *Node) SetReadinessCheck(check func(context.Context) error) { n.checkReadiness.Store(&check) }

// Close stops serving Mux and unlocks the directories.
func (n *Node) Close() error {
	var err error
	for _, resource := range slices.Backward(n.resources) {
		err = errors.Join(err, resource.Close())
	}
	n.resources = nil
	return err
}
