package cluster

import (
	"slices"
	"time"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/deployment"
	"github.com/fencefs/fencefs/internal/mutation"
)

// Operations lists everything that a random run may do. A feature adds its own here.
var Operations = slices.Concat([]Operation{
	{"kill", killNode},
	{"crash-loop", restartRepeatedly},
	{"stop", stopDaemon},
	{"power-loss", cutPowerOfNode},
	{"site-power-loss", cutPowerOfSite},
	{"pause", pauseNode},
	{"isolate", isolateNode},
	{"partition", partitionNetwork},
	{"delay-links", delayLinks},
	{"slow-disk", slowDisk},
	{"sick-disk", sickenDisk},
	{"hang-disk", hangDisk},
	{"hold-queue", holdQueue},
	{"fill-disk", fillDisk},
	{"exhaust-disks", exhaustDisks},
	{"lose-disk", loseDisk},
	{"revert-server", revertServer},
	{"lose-all-servers", loseAllServers},

	{"replace-replica", replaceReplica},
	{"fence", fenceHost},
	{"relocate", relocateImage},
	{"drain", drainUnit},
	{"move-image", moveImage},
	{"replace-image", replaceImage},
	{"grow-metadata", growMetadata},

	{"migrate", migrateGuest},
	{"cancel-migration", cancelMigration},
	{"reboot-guest", rebootGuest},
	{"take-over", takeOverFromSilentHost},
	{"late-login", takeOverDuringLogin},
	{"read-beside-guest", readBesideGuest},
	{"share-file", shareFile},
}, SnapshotOperations)

const faultPhaseDuration = 40 * time.Second

// DrawOptions returns the cluster of a random run.
func DrawOptions(seed uint64) Options {
	random := newSeedRandom(seed, 1)
	idleFenceTimeout := Choose(random, config.NewServer().IdleFenceTimeout, config.NewServer().LeaseTime)
	configureServer := func(server *config.Server) {
		server.IdleFenceTimeout, server.Healing.EvictsWithoutSlot = idleFenceTimeout, seed%3 != 0
	}
	return Options{
		Hooks:              deployment.Hooks{ConfigureServer: configureServer},
		Seed:               seed,
		ServerCount:        Choose(random, 3, 3, 3, 3, 5),
		ReplicaCounts:      Choose(random, []int{2}, []int{2, 2}, []int{2, 2}, []int{2, 1}, []int{1, 1}, []int{2, 1, 1, 1, 1}),
		DisabledProtection: Choose(random, mutation.StartArchive, "", "", ""), // As in the middle of an upgrade.
	}
}

// DrawOperations returns a random subset of Operations. A run with few kinds repeats each often enough to reach rare sequences.
func DrawOperations(seed uint64) (operations []Operation) {
	random := newSeedRandom(seed, 2)
	for _, index := range random.Perm(len(Operations))[:Choose(random, 3, 5, 8, len(Operations))] {
		operations = append(operations, Operations[index])
	}
	return operations
}

// NewRandomScenario returns a scenario in which guests on two images meet random elements of operations.
func NewRandomScenario(operations []Operation) func(*Cluster) {
	return func(c *Cluster) {
		random := c.NewRandom()
		for _, host := range c.Hosts {
			isMediated, holdTimeout := random.IntN(6) == 0, Choose[time.Duration](random, 0, -1)
			c.LogEvent("configure %v: mediated %v, hold timeout %v", host, isMediated, holdTimeout)
			host.ConfigureClient = func(settings *client.Config) {
				settings.DisableDirectIO, settings.HoldTimeout = isMediated, holdTimeout
			}
		}
		c.RequireProgress("the start of the guests", func() {
			c.AddImage()
			c.AddImage()
		})
		c.RunRandomOperations(operations, 2+random.IntN(3), faultPhaseDuration)
	}
}
