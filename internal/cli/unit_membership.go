package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/deployment"
)

const drainPollInterval = 250 * time.Millisecond

func newUnitListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Aliases: []string{"ls"}, Short: "List the units and their replicas"}
	return newQueryCommand(command, fetchUnits, printUnits)
}

func fetchUnits(ctx context.Context, s *session) ([]admin.Unit, error) {
	status, err := fetchStatus(ctx, s)
	return status.Units, err
}

func printUnits(t *table, units []admin.Unit) {
	t.addRow("UNIT", "STATE", "ALLOCATED", "REPLICA", "REPLICA STATE", "ISCSI ADDRESS", "ENGINE")
	for _, unit := range units {
		if unit.IsDraining {
			unit.State += ", draining"
		}
		if unit.Conversion.Step != "" {
			unit.State += ", converting"
		}
		cells := []any{unit.Name, unit.State, formatSpace(unit.Space)}
		for _, replica := range unit.Replicas {
			t.addRow(append(cells, replica.Name, describeReplica(replica), replica.ISCSIAddress, replica.Engine)...)
			cells = []any{blankCell{}, blankCell{}, blankCell{}}
		}
	}
}

func describeReplica(replica admin.UnitReplica) string {
	switch {
	case !replica.IsUp:
		return "down"
	case replica.HasOldDisk:
		return "old or empty disk"
	case replica.IsPrimary:
		return "primary"
	case replica.IsInSync:
		return "in sync"
	default:
		return "resynchronizing, " + formatBytes(replica.ResyncRemainingBytes) + " left"
	}
}

func newUnitAddCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "add NAME",
		Short: "Add a unit to the pool",
		Long: `First add the unit to the cluster description, run 'fencefs init' again and
start its replicas.

With --url, adds a logical unit of a third-party iSCSI target instead. The target
must support PREEMPT AND ABORT and reservations that persist through power loss.
Repeating the command with other CHAP credentials in the URL replaces them.`,
		Example: "  fencefs unit add unit4\n  fencefs unit add san0 --url iscsi://192.0.2.9/iqn.2003-01.org.linux-iscsi.san:disk/0",
	}
	var external admin.AddExternalUnitRequest
	command.Flags().StringVar(&external.URL, "url", "", "iscsi://[USER%SECRET@]HOST[:PORT]/TARGET/LUN of a third-party logical unit")
	command.Flags().BoolVar(&external.Overwrite, "overwrite", false, "add a third-party logical unit that holds data, destroying the data")
	return newAdminCommand(command, func(ctx context.Context, s *session) error {
		switch {
		case external.URL != "":
			external.Name = s.arguments[0]
			_, err := admin.AddExternalUnit.Call(ctx, s.client, external)
			return err
		case external.Overwrite:
			return newUsageError(command, errors.New("--overwrite requires --url"))
		default:
			return addDescribedUnit(ctx, s)
		}
	})
}

func addDescribedUnit(ctx context.Context, s *session) error {
	description, err := s.loadDescription()
	if err != nil {
		return err
	}
	for _, unit := range description.ListLogicalUnits() {
		if unit.Name == s.arguments[0] {
			_, err := admin.AddUnit.Call(ctx, s.client, unit)
			return err
		}
	}
	return newUndescribedError("unit", s.arguments[0])
}

func newUnitDrainCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "drain NAME",
		Short: "Move a unit's data to the other units",
		Long: `Stops allocating on the unit and moves its extents while guests keep writing.
The command waits until the unit is empty; interrupting it does not stop the drain.`,
	}
	var request admin.DrainUnitRequest
	command.Flags().BoolVar(&request.Cancel, "cancel", false, "stop draining and allocate on the unit again")
	command.Flags().BoolVar(&request.Flatten, "flatten", false, "flatten the clones that depend on the unit, so that each takes the space of its template")
	skipWait := command.Flags().Bool("no-wait", false, "return once the drain has started")
	return newAdminCommand(command, func(ctx context.Context, s *session) error {
		request.Name = s.arguments[0]
		if _, err := admin.DrainUnit.Call(ctx, s.client, request); err != nil || request.Cancel || *skipWait {
			return err
		}
		return waitUntilDrained(ctx, s, request.Name)
	})
}

func waitUntilDrained(ctx context.Context, s *session, name string) error {
	progress := newProgressBar(s.stderr, "draining "+name)
	defer progress.finish()
	var reportedDetail string
	for initialBytes := uint64(0); ; time.Sleep(drainPollInterval) {
		units, err := fetchUnits(ctx, s)
		if err != nil {
			return err
		}
		index := slices.IndexFunc(units, func(unit admin.Unit) bool { return unit.Name == name })
		switch {
		case index < 0 || units[index].IsEmpty():
			return nil
		case !units[index].IsDraining:
			return fmt.Errorf("the drain of unit %q was cancelled", name)
		}
		if detail := fetchDrainDetail(ctx, s, name); detail != "" && detail != reportedDetail {
			progress.finish()
			fmt.Fprintf(s.stderr, "the drain waits: %s\n", detail)
			reportedDetail = detail
		}
		initialBytes = max(initialBytes, units[index].AllocatedBytes)
		progress.update(int64(initialBytes-units[index].AllocatedBytes), int64(initialBytes))
	}
}

// fetchDrainDetail returns what the drain of a unit waits for. It is empty after an error, since servers of 0.4.0 list no tasks.
func fetchDrainDetail(ctx context.Context, s *session, name string) string {
	tasks, _ := admin.ListTasks.Call(ctx, s.client, admin.Empty{})
	for _, task := range tasks {
		if task.Kind == admin.TaskDrain && task.Subject == name {
			return task.Detail
		}
	}
	return ""
}

func newUnitRemoveCommand() *cobra.Command {
	command := &cobra.Command{Use: "remove NAME", Aliases: []string{"rm"}, Short: "Remove a drained unit from the pool"}
	return newChangeCommand(command, admin.RemoveUnit, buildNameRequest)
}

func newUnitRecheckCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "recheck NAME",
		Short: "Examine a quarantined unit again",
		Long: `Run it after restarting the unit on its current disk. A disk that is still old or
empty is quarantined again.`,
	}
	trustsDisk := command.Flags().Bool("trust-disk", false, "assert that the disk of the unit is current, if 'fencefs recover' advises it; never for a copy or a snapshot")
	return newChangeCommand(command, admin.RecheckUnit, func(arguments []string) admin.RecheckUnitRequest {
		return admin.RecheckUnitRequest{Name: arguments[0], TrustsDisk: *trustsDisk}
	})
}

func newUnitAddReplicaCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "add-replica REPLICA",
		Short: "Add a mirror to a running unit",
		Long: `First add the replica to its unit in the cluster description, run 'fencefs init'
again and start it. 'fencefs unit list' shows the progress of its synchronization.
A slot that has left a unit, and keeps its copy, returns to that unit.`,
	}
	return newAdminCommand(command, func(ctx context.Context, s *session) error {
		description, err := s.loadDescription()
		if err != nil {
			return err
		}
		request, err := newAddReplicaRequest(ctx, s.client, description, s.arguments[0])
		if err == nil {
			_, err = admin.AddUnitReplica.Call(ctx, s.client, request)
		}
		return err
	})
}

// newAddReplicaRequest prefers the unit of a slot's copy, because the description has only its first unit.
func newAddReplicaRequest(ctx context.Context, client *admin.Client, description *deployment.Description, name string) (admin.AddUnitReplicaRequest, error) {
	lookupError := newUndescribedError("replica", name)
	for _, machine := range description.ListMachines() {
		if index := slices.IndexFunc(machine.Slots, func(slot config.Slot) bool { return slot.Name == name }); index >= 0 {
			if unit, err := fetchSlotUnit(ctx, client, name); err != nil || unit != "" {
				return admin.AddUnitReplicaRequest{Unit: unit, Replica: machine.Slots[index].UnitReplica}, err
			}
			lookupError = fmt.Errorf("slot %q has no copy of a unit; only healing assigns a free slot, after its timeout and unless it is paused", name)
		}
	}
	for _, unit := range description.ListLogicalUnits() {
		if index := slices.IndexFunc(unit.Replicas, func(replica config.UnitReplica) bool { return replica.Name == name }); index >= 0 {
			return admin.AddUnitReplicaRequest{Unit: unit.Name, Replica: unit.Replicas[index]}, nil
		}
	}
	return admin.AddUnitReplicaRequest{}, lookupError
}

// fetchSlotUnit returns the unit of which the named slot has a copy, or "".
func fetchSlotUnit(ctx context.Context, client *admin.Client, name string) (string, error) {
	disks, err := admin.ListDisks.Call(ctx, client, admin.Empty{})
	for _, disk := range disks {
		if index := slices.IndexFunc(disk.Slots, func(slot admin.Slot) bool { return slot.Name == name }); index >= 0 {
			return disk.Slots[index].Unit, nil
		}
	}
	return "", err
}

func newUnitRemoveReplicaCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "remove-replica REPLICA",
		Short: "Remove one replica of a mirrored unit",
		Long: `The other replica must be in sync, and must answer with a current disk. If nothing
shows that it is current, as after its reboot, the command names the images at risk
and needs --force. So does a removal that leaves the only copy on a failed disk,
or on a machine in maintenance. The removed replica's disk is left unchanged.`,
	}
	force := command.Flags().Bool("force", false, "remove it although the other replica may be older, or is about to leave")
	return newChangeCommand(command, admin.RemoveUnitReplica, func(arguments []string) admin.RemoveReplicaRequest {
		return admin.RemoveReplicaRequest{Name: arguments[0], Force: *force}
	})
}
