package deployment

import (
	"cmp"

	"golang.org/x/sync/errgroup"

	"github.com/fencefs/fencefs/internal/atomicfile"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/pki"
)

const (
	defaultDataRoot    = "/var/lib/fencefs"
	defaultRuntimeRoot = "/run/fencefs"
	defaultNBDSocket   = defaultRuntimeRoot + "/nbd.sock"
	targetNamePrefix   = "iqn.2027-01.io.fencefs:"

	maxConcurrentWriters = 16
)

// Hooks adjust each configuration before it is saved. They run concurrently; nil ones are skipped.
type Hooks struct {
	ConfigureNode   func(*config.Node)
	ConfigureServer func(*config.Server)
	ConfigureUnit   func(*config.Unit)
	ConfigureAgent  func(*config.Agent)
}

type generator struct {
	Description
	Hooks
	directory Directory
}

// Generate writes the files of every node of a validated description without disks (see ExpandDisks). Run
// again, it adds new nodes and updates the keys that the description
// determines, and keeps existing credentials and every other key.
func (d Directory) Generate(description Description, hooks Hooks) error {
	g := generator{description, hooks, d}
	if !isPresent(d.AdminConfigPath()) && !isPresent(d.joinPath(authorityFileName)) {
		if err := d.createSecrets(); err != nil {
			return err
		}
	}
	for _, node := range description.ListNodes() {
		if err := d.checkRole(node.Identity); err != nil {
			return err
		}
	}
	if err := d.checkRevocation(description.ListNodes()); err != nil {
		return err
	}
	if err := config.Save(d.DescriptionPath(), &description); err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(maxConcurrentWriters)
	for _, server := range g.Servers {
		group.Go(func() error { return g.writeServer(server) })
	}
	for _, unit := range g.Units {
		for _, replica := range unit.Replicas {
			group.Go(func() error { return g.writeUnitReplica(unit, replica) })
		}
	}
	for _, slot := range g.Slots {
		group.Go(func() error { return g.writeUnitReplica(Unit{}, slot.Node) })
	}
	for _, host := range g.Hosts {
		group.Go(func() error { return g.writeHost(host) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if err := g.writeAdmin(); err != nil {
		return err
	}
	return d.WriteBundles(&description)
}

// loadNode issues the credentials of a new node, loads the configuration of an
// existing one into file, and sets the keys in common, which is part of file.
func (g *generator) loadNode(node Node, role pki.Role, metrics service, file config.File, common *config.Node) error {
	if err := g.directory.ensureCredentials(pki.Identity{Name: node.Name, Role: role}); err != nil {
		return err
	}
	if path := g.directory.ConfigPath(node.Name); isPresent(path) {
		if err := config.Load(path, file); err != nil {
			return err
		}
	}
	common.Name = node.Name
	common.DataDirectory, common.RuntimeDirectory = node.getDataDirectory(), node.getRuntimeDirectory()
	common.CredentialsFile = credentialsFileName
	common.MetricsAddress = node.getListenAddress(metrics)
	if g.ConfigureNode != nil {
		g.ConfigureNode(common)
	}
	return nil
}

func saveConfig[File config.File](path string, file File, hook func(File)) error {
	if hook != nil {
		hook(file)
	}
	return config.Save(path, file)
}

func (g *generator) writeServer(node Node) error {
	server := config.NewServer()
	if err := g.loadNode(node, pki.RoleServer, serverMetrics, &server, &server.Node); err != nil {
		return err
	}
	if err := g.copySecret(node.Name); err != nil {
		return err
	}
	server.SecretFile = secretFileName
	server.NFSAddress = node.getListenAddress(serverNFS)
	server.RaftAddress = node.getListenAddress(serverRaft)
	server.AdminAddress = node.getListenAddress(serverAdmin)
	server.Peers, server.Units = g.ListPeers(), g.ListLogicalUnits()
	server.Machines, server.Healing = g.ListMachines(), g.Healing
	return saveConfig(g.directory.ConfigPath(node.Name), &server, g.ConfigureServer)
}

func (g *generator) copySecret(serverName string) error {
	secret, err := pki.LoadSecret(g.directory.joinPath(secretFileName))
	if err != nil {
		return err
	}
	return atomicfile.Write(g.directory.joinPath(serverName, secretFileName), secret, 0o600)
}

// writeUnitReplica writes a free slot if logicalUnit is zero.
func (g *generator) writeUnitReplica(logicalUnit Unit, node Node) error {
	unit := config.NewUnit()
	if err := g.loadNode(node, pki.RoleUnit, unitMetrics, &unit, &unit.Node); err != nil {
		return err
	}
	unit.UnitName, unit.TargetName, unit.Size, unit.DiskDirectory = logicalUnit.Name, "", logicalUnit.Size, node.Disk
	if logicalUnit.Name != "" {
		unit.TargetName = g.getTargetName(logicalUnit)
	}
	unit.ISCSIAddress = node.getListenAddress(unitISCSI)
	unit.ControlAddress = node.getListenAddress(unitControl)
	unit.MirrorAddress = node.getListenAddress(unitMirror)
	return saveConfig(g.directory.ConfigPath(node.Name), &unit, g.ConfigureUnit)
}

func (g *generator) writeHost(host Host) error {
	agent := config.NewAgent()
	if err := g.loadNode(host.Node, pki.RoleHost, hostMetrics, &agent, &agent.Node); err != nil {
		return err
	}
	agent.Servers = g.listServerAddresses(serverNFS)
	agent.NBDSocket = cmp.Or(host.NBDSocket, defaultNBDSocket)
	return saveConfig(g.directory.ConfigPath(host.Name), &agent, g.ConfigureAgent)
}

func (g *generator) writeAdmin() error {
	if err := g.directory.ensureCredentials(pki.AdminIdentity); err != nil {
		return err
	}
	return config.Save(g.directory.AdminConfigPath(), &config.Admin{
		CredentialsFile: adminCredentialsFileName,
		AdminAddresses:  g.listServerAddresses(serverAdmin),
		NFSAddresses:    g.listServerAddresses(serverNFS),
		MetricsTargets:  g.listMetricsTargets(),
	})
}
