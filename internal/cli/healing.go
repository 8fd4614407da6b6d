package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/wait"
)

// switchoverTimeout is how long 'machine maintenance enter' waits for each primary to hand over.
const switchoverTimeout = 30 * time.Second

func newMachineCommand() *cobra.Command {
	list := &cobra.Command{Use: "list", Aliases: []string{"ls"}, Short: "List the machines that have replica slots"}
	remove := &cobra.Command{Use: "remove NAME", Aliases: []string{"rm"}, Short: "Forget a machine that has no replica, and its slots"}
	exit := &cobra.Command{Use: "exit NAME", Short: "End the maintenance of a machine"}
	return newParentCommand("machine", "Manage the storage machines",
		newQueryCommand(list, newFetcher(admin.ListMachines), printMachines), newMachineAddCommand(), newChangeCommand(remove, admin.RemoveMachine, buildNameRequest),
		newParentCommand("maintenance", "Prepare a machine for a planned stop", newMaintenanceEnterCommand(),
			newChangeCommand(exit, admin.SetMaintenance, func(arguments []string) admin.MaintenanceRequest { return admin.MaintenanceRequest{Name: arguments[0]} })))
}

func printMachines(t *table, machines []admin.Machine) {
	t.addRow("MACHINE", "RACK", "STATE", "SLOTS", "FREE", "REPLICAS", "PRIMARIES")
	for _, machine := range machines {
		state := describeAvailability(machine.IsUp)
		if !machine.MaintenanceEnd.IsZero() {
			state += ", in maintenance until " + machine.MaintenanceEnd.Local().Format(time.DateTime)
		}
		t.addRow(machine.Name, machine.Rack, state, machine.SlotCount, machine.FreeSlotCount, machine.ReplicaCount, machine.PrimaryCount)
	}
}

func describeAvailability(isUp bool) string {
	if isUp {
		return "up"
	}
	return "down"
}

func newMachineAddCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "add [NAME]",
		Short: "Add or update machines, their slots and the healing settings",
		Long: `First change the cluster description and run 'fencefs init' again. Without NAME, the
command applies every machine of the description. It removes nothing.`,
	}
	return newAdminCommand(command, func(ctx context.Context, s *session) error {
		description, err := s.loadDescription()
		if err != nil {
			return err
		}
		machines := slices.DeleteFunc(description.ListMachines(), func(machine config.Machine) bool { return len(s.arguments) > 0 && machine.Name != s.arguments[0] })
		if len(machines) == 0 && len(s.arguments) > 0 {
			return newUndescribedError("machine", s.arguments[0])
		} else if len(machines) == 0 {
			return errors.New("the cluster description has no [[machine]]; add one there and run 'fencefs init' again")
		}
		for _, machine := range machines {
			if _, err := admin.AddMachine.Call(ctx, s.client, admin.AddMachineRequest{Machine: machine, Healing: description.Healing}); err != nil {
				return err
			}
		}
		return nil
	})
}

func newMaintenanceEnterCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "enter NAME",
		Short: "Move the primaries off a machine, and keep healing from replacing its replicas",
		Long: `Refuses if a unit has no other current copy. Once the command has succeeded, the
machine may be stopped. Repeating it extends the maintenance.`,
	}
	duration := command.Flags().Duration("for", 2*time.Hour, "`DURATION` after which the maintenance ends by itself")
	return newAdminCommand(command, func(ctx context.Context, s *session) error {
		if *duration <= 0 {
			return newUsageError(command, fmt.Errorf("--for %v is not positive", *duration))
		}
		request := admin.MaintenanceRequest{Name: s.arguments[0], Duration: config.Duration{Duration: *duration}}
		if _, err := admin.SetMaintenance.Call(ctx, s.client, request); err != nil {
			return err
		}
		return waitForSwitchovers(ctx, s, request.Name)
	})
}

func waitForSwitchovers(ctx context.Context, s *session, name string) error {
	for previousCount, changeTime := 0, time.Now(); ; {
		machines, err := admin.ListMachines.Call(ctx, s.client, admin.Empty{})
		if err != nil {
			return err
		}
		index := slices.IndexFunc(machines, func(machine admin.Machine) bool { return machine.Name == name })
		switch {
		case index < 0 || machines[index].MaintenanceEnd.IsZero():
			return fmt.Errorf("the maintenance of machine %q has ended", name)
		case machines[index].PrimaryCount == 0:
			return nil
		case machines[index].PrimaryCount != previousCount:
			previousCount, changeTime = machines[index].PrimaryCount, time.Now()
		case time.Since(changeTime) > switchoverTimeout:
			return fmt.Errorf("machine %q is in maintenance, but still has %d primaries; do not stop it, and see 'fencefs status'", name, previousCount)
		}
		if !wait.Sleep(ctx, drainPollInterval) {
			return context.Cause(ctx)
		}
	}
}

func newDiskCommand() *cobra.Command {
	list := &cobra.Command{Use: "list", Aliases: []string{"ls"}, Short: "List the disks and their replica slots"}
	fail := &cobra.Command{
		Use:   "fail DISK",
		Short: "Move the replicas off a disk now, and give it no others",
		Long: `DISK is MACHINE:PATH as in 'fencefs disk list', one of its slots, or a machine for all
of its disks. A unit has one copy while its replica is rebuilt. A replica that is
the only current copy of its unit stays.`,
	}
	restore := &cobra.Command{
		Use:   "restore DISK",
		Short: "Use a failed or a new disk again",
		Long:  "Mount the disk first: a directory without a marker file is taken for a new disk.",
	}
	erase := &cobra.Command{
		Use:   "erase SLOT",
		Short: "Delete a copy that healing keeps, and free its slot",
		Long: `Healing erases only the replicas that it has replaced. This command erases one that
an operator or a restore has removed. It refuses while the copy's unit is not in sync.`,
	}
	return newParentCommand("disk", "Manage the disks of the storage machines", newQueryCommand(list, newFetcher(admin.ListDisks), printDisks),
		newChangeCommand(fail, admin.FailDisk, buildNameRequest), newChangeCommand(restore, admin.RestoreDisk, buildNameRequest), newChangeCommand(erase, admin.EraseSlot, buildNameRequest))
}

func printDisks(t *table, disks []admin.Disk) {
	t.addRow("DISK", "STATE", "AVAILABLE", "SLOT", "SIZE", "SLOT STATE", "UNIT", "PROBLEM")
	for _, disk := range disks {
		state := describeAvailability(disk.IsUp)
		if disk.IsFailed {
			state += ", failed"
		} else if disk.IsOnProbation {
			state += ", on probation"
		}
		cells := []any{disk.Name, state, formatBytes(disk.AvailableBytes)}
		for _, slot := range disk.Slots {
			t.addRow(append(cells, slot.Name, formatBytes(slot.SizeBytes), slot.State, slot.Unit, slot.Problem)...)
			cells = []any{blankCell{}, blankCell{}, blankCell{}}
		}
	}
}

func newHealingCommand() *cobra.Command {
	buildRequest := func([]string) admin.Empty { return admin.Empty{} }
	return newParentCommand("healing", "Pause or resume the automatic replacement of replicas",
		newChangeCommand(&cobra.Command{Use: "pause", Short: "Replace and erase no replica; rebuilds that have begun continue"}, admin.PauseHealing, buildRequest),
		newChangeCommand(&cobra.Command{Use: "resume", Short: "End a pause"}, admin.ResumeHealing, buildRequest))
}

func newUnitCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "create NAME",
		Short:   "Make a mirrored unit of two free slots in different failure domains",
		Example: "  fencefs unit create unit20\n  fencefs unit create fast --count 4",
	}
	var size config.Size
	count := command.Flags().Int("count", 0, "create `N` units, called NAME0, NAME1 and so on")
	command.Flags().Var(&size, "size", "capacity (default: that of the smaller slot)")
	return newAdminCommand(command, func(ctx context.Context, s *session) error {
		if command.Flags().Changed("count") && *count < 1 {
			return newUsageError(command, errors.New("--count must be at least 1"))
		}
		for index := range cmp.Or(*count, 1) {
			request := admin.CreateUnitRequest{Name: s.arguments[0], Size: size}
			if *count > 0 {
				request.Name += fmt.Sprint(index)
			}
			if _, err := admin.CreateUnit.Call(ctx, s.client, request); err != nil {
				return fmt.Errorf("create unit %s: %w", request.Name, err)
			}
		}
		return nil
	})
}
