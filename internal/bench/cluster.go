package bench

import (
	"cmp"
	"context"
	"fmt"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/bench/nodefault"
	"github.com/fencefs/fencefs/internal/bench/workload"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/localcluster"
)

// maxResidueSize bounds the part of a new unit that is sprinkled with recognizable data, so that a leak shows.
const maxResidueSize = 16 * config.GiB

// openCluster starts a cluster, or connects to the running one.
func (r *runner) openCluster(ctx context.Context) (err error) {
	if r.startsCluster() {
		return r.startCluster(ctx)
	}
	if r.AdminConfigPath == "" {
		return nil
	}
	if err := config.Load(r.AdminConfigPath, &r.adminConfig); err != nil || len(r.Machine.PeerURLs) > 0 {
		return err
	}
	r.admin, err = admin.NewClient(r.adminConfig)
	return err
}

func (r *runner) startCluster(ctx context.Context) (err error) {
	if r.unitDataDirectory, err = createDirectoryIn(cmp.Or(r.UnitDirectory, r.Directory)); err != nil {
		return err
	}
	options := localcluster.Options{
		Directory: r.Machine.Directory, UnitDirectory: r.unitDataDirectory,
		Binary: r.Machine.Binary, Environment: r.Machine.Environment,
		ServerCount: workload.ServerCount, UnitCount: r.Workload.UnitCount, UnitReplicaCount: r.UnitReplicaCount,
		UnitSize:       computeUnitSize(r.Workload),
		SpareSlotCount: r.Workload.SpareSlotCount, HealingTimeout: r.Workload.HealingTimeout.Duration(),
		FaultInjection:  len(r.Workload.Events) > 0 || r.Machine.ProfileDirectory != "",
		ConfigureServer: r.ConfigureServer, ConfigureUnit: r.configureUnit,
		OnUnexpectedExit: func(_ *localcluster.Node, err error) { r.abort(err) },
	}
	if r.Goal != nil { // The margin covers the usual extension, and a larger unit takes longer to fill with residue.
		options.UnitSize = computeUnitSize(r.requestedWorkload)
	}
	if r.hasSingleThreadedUnits() {
		options.UnitProcessorCount = 1
	}
	if r.UseAgents {
		options.AgentCount = r.Workload.HostCount
	}
	r.startPhase("start_cluster", "starting %d servers, %d units and %d agents", options.ServerCount, options.UnitCount, options.AgentCount)
	if r.cluster, err = localcluster.Open(options); err != nil {
		return err
	}
	r.admin, r.adminConfig, r.AdminConfigPath = r.cluster.Admin, r.cluster.AdminConfig, r.cluster.Directory.AdminConfigPath()
	for _, agent := range r.cluster.Agents {
		if !r.UseVhostUser {
			r.Machine.AgentSockets = append(r.Machine.AgentSockets, agent.NBDSocket)
			continue
		}
		err = r.Machine.AddVhostUserAgent(agent.ConfigPath)
		if err != nil {
			return err
		}
	}
	r.injector = nodefault.NewInjector(r.cluster, r.Workload.NewRandom("nodes"), r.logger, &r.faults, func(ctx context.Context, node *localcluster.Node, unitName string) {
		r.meter.sampleLocalNode(ctx, node)
		r.markImagesInvolved(ctx, r.imagesByUnit[unitName]...)
	})
	r.injector.WaitBeforeHealing = r.waitBeforeHealing
	defer r.lowerUnitPriority()
	return r.cluster.Start(ctx)
}

func (r *runner) configureUnit(unit *config.Unit) {
	unit.StoreEngine, unit.StoreSpaceLimit = string(r.UnitEngine), computeSpaceLimit(r.Workload)
	if len(r.Workload.Events) > 0 {
		unit.FaultResidueSize = min(unit.Size, maxResidueSize)
	}
	if r.ConfigureUnit != nil {
		r.ConfigureUnit(unit)
	}
}

// computeUnitSize returns twice a unit's share of the space that w can allocate.
func computeUnitSize(w *workload.Workload) config.Size {
	const slackPerRegionMiB = 16
	regionCount := float64(w.ImageCount*w.RegionCount) + w.AllocationsPerMinute*float64(w.Warmup+w.Duration)/60
	extentMiB := float64(int64(w.ExtentsPerImage)+w.ColdDataMiB) * workload.ExtentSize / float64(config.MiB)
	totalMiB := min(float64(w.ImageCount)*(w.WorkingSetMiB+extentMiB)+regionCount*slackPerRegionMiB, float64(w.ImageCount)*float64(w.ImageSizeMiB+slackPerRegionMiB))
	return config.GiB + config.Size(2*totalMiB/float64(w.UnitCount))*config.MiB
}

// getFilesystemType returns the type of the file system that holds directory, or "" if it is unknown.
func getFilesystemType(directory string) string {
	var status unix.Stat_t
	mounts, err := procfs.GetMounts()
	if err != nil || unix.Stat(directory, &status) != nil {
		return ""
	}
	for _, mount := range mounts {
		if mount.MajorMinorVer == fmt.Sprintf("%d:%d", unix.Major(status.Dev), unix.Minor(status.Dev)) {
			return mount.FSType
		}
	}
	return ""
}
