package localcluster

import (
	"errors"
	"fmt"
	"path/filepath"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/deployment"
)

// AddServer creates the files of a further server. The caller starts it and
// adds it to the running cluster with 'fencefs server add'.
func (c *Cluster) AddServer(name string) (*Node, error) {
	c.describeServer(name)
	return c.generateNode(name)
}

// AddUnitReplica is like AddServer for a replica of the unit unitName, which may be new.
func (c *Cluster) AddUnitReplica(unitName, name string) (*Node, error) {
	c.describeUnitReplica(unitName, name)
	return c.generateNode(name)
}

// GetOptions returns the options of Open, with the counts and the unit size that the cluster really has.
func (c *Cluster) GetOptions() Options {
	options := c.options
	options.ServerCount, options.UnitCount, options.AgentCount = len(c.Servers), len(c.description.Units), len(c.Agents)
	options.SpareSlotCount, options.HealingTimeout = len(c.Spares), c.description.Healing.GetTimeout()
	if units := c.description.Units; len(units) > 0 {
		options.UnitSize, options.UnitReplicaCount = units[0].Size, len(units[0].Replicas)
	}
	return options
}

func (c *Cluster) describeNewCluster() {
	c.description.Name = "local"
	if c.options.SpareSlotCount > 0 {
		c.description.Healing.Timeout = &config.Duration{Duration: c.options.HealingTimeout}
	}
	for index := range c.options.ServerCount {
		c.describeServer(fmt.Sprint("server", index))
	}
	for index := range c.options.UnitCount {
		if name := fmt.Sprint("unit", index); c.options.UnitReplicaCount == 1 {
			c.describeUnitReplica(name, name)
		} else {
			c.describeUnitReplica(name, name+"a")
			c.describeUnitReplica(name, name+"b")
		}
	}
	for index := range c.options.SpareSlotCount {
		c.description.Slots = append(c.description.Slots, deployment.Slot{Node: c.describeUnitProcess(fmt.Sprint("spare", index)), Size: c.options.UnitSize})
	}
	for index := range c.options.AgentCount {
		c.describeHost(fmt.Sprint("host", index))
	}
}

func (c *Cluster) describeServer(name string) {
	c.description.Servers = append(c.description.Servers, c.describeNode(name, c.options.Directory))
}

// describeUnitProcess gives the node a machine of the same name, if the cluster heals.
func (c *Cluster) describeUnitProcess(name string) deployment.Node {
	node := c.describeNode(name, c.options.UnitDirectory)
	if c.description.Healing.Timeout != nil {
		node.Machine = name
		c.description.Machines = append(c.description.Machines, deployment.Machine{Name: name, Address: loopbackAddress})
	}
	return node
}

func (c *Cluster) describeUnitReplica(unitName, name string) {
	replica := c.describeUnitProcess(name)
	for index := range c.description.Units {
		if unit := &c.description.Units[index]; unit.Name == unitName {
			unit.Replicas, unit.IsUnmirrored = append(unit.Replicas, replica), false
			return
		}
	}
	c.description.Units = append(c.description.Units,
		deployment.Unit{Name: unitName, Size: c.options.UnitSize, IsUnmirrored: true, Replicas: []deployment.Node{replica}})
}

func (c *Cluster) describeHost(name string) {
	c.description.Hosts = append(c.description.Hosts, deployment.Host{
		Node:      c.describeNode(name, c.options.Directory),
		NBDSocket: filepath.Join(c.reservation.getRuntimeDirectory(), name+".sock"),
	})
}

func (c *Cluster) describeNode(name, dataRoot string) deployment.Node {
	return deployment.Node{
		Name:             name,
		Address:          loopbackAddress,
		FirstPort:        c.reservation.FirstPort + c.countAssignedPorts(),
		DataDirectory:    filepath.Join(dataRoot, name, "data"),
		RuntimeDirectory: filepath.Join(c.reservation.getRuntimeDirectory(), name),
	}
}

func (c *Cluster) countAssignedPorts() int {
	replicaCount := len(c.description.Slots)
	for _, unit := range c.description.Units {
		replicaCount += len(unit.Replicas)
	}
	return deployment.CountPorts(len(c.description.Servers), replicaCount, len(c.description.Hosts))
}

func (c *Cluster) generateNode(name string) (*Node, error) {
	if err := c.generateNodes(); err != nil {
		return nil, err
	}
	return c.FindNode(name), nil
}

// generateNodes writes the files for the description and creates the Node values that are missing.
func (c *Cluster) generateNodes() (err error) {
	if c.countAssignedPorts() > c.reservation.PortCount {
		return fmt.Errorf("the cluster in %s needs more than its %d reserved ports; create a larger one in a new directory", c.Directory, c.reservation.PortCount)
	}
	if err := config.Validate(&c.description, c.options.Directory); err != nil {
		return err
	}
	if err := c.Directory.Generate(c.description, c.options.getHooks()); err != nil {
		return err
	}
	c.AdminConfig = config.Admin{}
	if err := config.Load(c.Directory.AdminConfigPath(), &c.AdminConfig); err != nil {
		return err
	}
	c.Admin, err = admin.NewClient(c.AdminConfig)

	for _, server := range c.description.Servers {
		err = errors.Join(err, c.appendNode(&c.Servers, server.Name, RoleServer))
	}
	for _, unit := range c.description.Units {
		for _, replica := range unit.Replicas {
			err = errors.Join(err, c.appendNode(&c.Units, replica.Name, RoleUnit))
		}
	}
	for _, slot := range c.description.Slots {
		err = errors.Join(err, c.appendNode(&c.Spares, slot.Name, RoleUnit))
	}
	for _, host := range c.description.Hosts {
		err = errors.Join(err, c.appendNode(&c.Agents, host.Name, RoleAgent))
	}
	return err
}

func (c *Cluster) appendNode(nodes *[]*Node, name string, role Role) error {
	if c.FindNode(name) != nil {
		return nil
	}
	node := &Node{
		Name:       name,
		Role:       role,
		Argv:       []string{c.options.Binary, string(role), "--config", c.Directory.ConfigPath(name)},
		ConfigPath: c.Directory.ConfigPath(name),
		LogPath:    filepath.Join(c.options.Directory, name, "log"),
		cluster:    c,
	}
	*nodes = append(*nodes, node)
	return node.loadAddresses()
}

// loadAddresses fills in the fields that come from the node's configuration file.
func (n *Node) loadAddresses() (err error) {
	var common config.Node
	switch n.Role {
	case RoleServer:
		server := config.NewServer()
		err = config.Load(n.ConfigPath, &server)
		common, n.NFSAddress, n.AdminAddress = server.Node, server.NFSAddress, server.AdminAddress
	case RoleUnit:
		unit := config.NewUnit()
		err = config.Load(n.ConfigPath, &unit)
		common, n.Unit, n.TargetName = unit.Node, unit.UnitName, unit.TargetName
		n.ISCSIAddress, n.ControlAddress = unit.ISCSIAddress, unit.ControlAddress
		if unit.TargetName != "" {
			n.ISCSIURL = fmt.Sprintf("iscsi://%s/%s/0", unit.ISCSIAddress, unit.TargetName)
		}
	case RoleAgent:
		agent := config.NewAgent()
		err = config.Load(n.ConfigPath, &agent)
		common, n.NBDSocket = agent.Node, agent.NBDSocket
	}
	n.DataDirectory, n.RuntimeDirectory = common.DataDirectory, common.RuntimeDirectory
	n.BaseURL = "http://" + common.MetricsAddress
	n.MetricsURL = n.BaseURL + "/metrics"
	return err
}
