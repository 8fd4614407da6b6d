package localcluster

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/deployment"
)

const (
	loopbackAddress = "127.0.0.1"
	maxServerCount  = 7
	// These keep a cluster's ports inside the reservable range.
	maxUnitCount  = 256
	maxAgentCount = 2048
)

// Options describes a local cluster. The counts, UnitSize, HealingTimeout and UnitDirectory
// apply only when the cluster is created.
type Options struct {
	// Directory holds the configuration, credentials, logs and data of the nodes.
	Directory string
	// UnitDirectory holds the units' data instead, if it is set.
	UnitDirectory string
	// Binary is the fencefs executable. The default is the running one.
	Binary string

	ServerCount int
	UnitCount   int
	// UnitReplicaCount is 2 for mirrored units. The default is 1.
	UnitReplicaCount int
	// AgentCount may be 0: a host without an agent needs only Cluster.IssueHostCredentials.
	AgentCount int
	UnitSize   config.Size
	// SpareSlotCount free replica slots enable healing. Each unit process is then a failure domain of its own.
	SpareSlotCount int
	// HealingTimeout is healing.timeout in a cluster with spare slots.
	HealingTimeout time.Duration

	// FaultInjection enables every node's fault controls.
	FaultInjection bool
	// Environment holds KEY=VALUE entries that every node gets besides this process's own.
	Environment []string
	// UnitProcessorCount, if it is not 0, is the GOMAXPROCS of each unit replica.
	UnitProcessorCount int

	// These adjust each configuration before it is saved. They run concurrently.
	ConfigureServer func(*config.Server)
	ConfigureUnit   func(*config.Unit)
	ConfigureAgent  func(*config.Agent)

	// OnUnexpectedExit is called when a node exits without Node.Kill or
	// Node.Stop. The node counts as running until it returns.
	OnUnexpectedExit func(node *Node, err error)
	// OnTrustedDisk, if it is set, lets Start end a unit's wait for agents that a reboot has left without flush receipts.
	OnTrustedDisk func(unit string)
}

// resolveDefaults completes and validates o.
func (o *Options) resolveDefaults() (err error) {
	o.UnitReplicaCount = cmp.Or(o.UnitReplicaCount, 1)
	switch {
	case o.ServerCount < 1 || o.ServerCount > maxServerCount:
		return fmt.Errorf("server count %d is invalid; use 1 to %d", o.ServerCount, maxServerCount)
	case o.UnitReplicaCount != 1 && o.UnitReplicaCount != 2:
		return fmt.Errorf("unit replica count %d is invalid; use 1 or 2", o.UnitReplicaCount)
	case o.UnitCount < 0 || o.UnitCount > maxUnitCount:
		return fmt.Errorf("unit count %d is invalid; use at most %d", o.UnitCount, maxUnitCount)
	case o.SpareSlotCount < 0 || o.SpareSlotCount > maxUnitCount:
		return fmt.Errorf("spare slot count %d is invalid; use 0 to %d", o.SpareSlotCount, maxUnitCount)
	case o.AgentCount < 0 || o.AgentCount > maxAgentCount:
		return fmt.Errorf("host count %d is invalid; use 0 to %d", o.AgentCount, maxAgentCount)
	}
	if o.Binary == "" {
		if o.Binary, err = os.Executable(); err != nil {
			return err
		}
	}
	var directoryError error
	o.Directory, directoryError = filepath.Abs(o.Directory)
	o.UnitDirectory, err = filepath.Abs(cmp.Or(o.UnitDirectory, o.Directory))
	return errors.Join(directoryError, err)
}

func (o *Options) countPorts() int {
	return deployment.CountPorts(o.ServerCount, o.UnitCount*o.UnitReplicaCount+o.SpareSlotCount, o.AgentCount)
}

func (o *Options) getHooks() deployment.Hooks {
	return deployment.Hooks{
		ConfigureNode:   func(node *config.Node) { node.FaultInjection = o.FaultInjection },
		ConfigureServer: o.ConfigureServer,
		ConfigureUnit:   o.ConfigureUnit,
		ConfigureAgent:  o.ConfigureAgent,
	}
}
