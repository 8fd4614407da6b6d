package cli

import (
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/wait"
)

func newUnitConvertCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "convert NAME",
		Short: "Move a unit to the ring engine",
		Long: `Guests keep running. If the other units have space, the unit's data moves to them
first, and keeps all of its copies. Otherwise each replica of a pair is emptied and
rebuilt from the other, and the data has one copy meanwhile.

The command waits for the end; interrupting it does not stop the conversion.`,
	}
	var request admin.ConvertUnitRequest
	command.Flags().BoolVar(&request.SkipsDrain, "no-drain", false, "keep the data on the pair, with one copy while each replica is rebuilt")
	command.Flags().BoolVar(&request.Cancel, "cancel", false, "stop the conversion and its drain; converted replicas stay converted")
	skipWait := command.Flags().Bool("no-wait", false, "return once the conversion has started")
	return newAdminCommand(command, func(ctx context.Context, s *session) error {
		request.Name = s.arguments[0]
		if _, err := admin.ConvertUnit.Call(ctx, s.client, request); err != nil || request.Cancel {
			return err
		}
		return followConversion(ctx, s, request.Name, !*skipWait)
	})
}

// followConversion prints the first step of the conversion, and if waitsForEnd is set, every later one.
func followConversion(ctx context.Context, s *session, name string, waitsForEnd bool) error {
	for previous := (admin.Conversion{}); ; {
		units, err := fetchUnits(ctx, s)
		if err != nil {
			return err
		}
		index := slices.IndexFunc(units, func(unit admin.Unit) bool { return unit.Name == name })
		if index < 0 {
			return admin.NewNotFoundError("unit", name)
		}
		unit := units[index]
		if unit.Conversion.IsInPlace && !previous.IsInPlace {
			fmt.Fprintf(s.stderr, "warning: %s is not drained, so its data has only one copy while each replica is rebuilt\n", name)
		}
		switch {
		case unit.Conversion.Step != "":
			if unit.Conversion != previous {
				fmt.Fprintf(s.stderr, "%s: %s\n", name, unit.Conversion.Step)
			}
			previous = unit.Conversion
		case unit.IsConverted():
			_, err := fmt.Fprintf(s.stdout, "%s uses the %s engine\n", name, admin.RingEngine)
			return err
		case unit.HasEarlierEngine(): // A replica that is down has no known engine.
			return fmt.Errorf("the conversion of unit %q was cancelled", name)
		}
		if !waitsForEnd || !wait.Sleep(ctx, drainPollInterval) {
			return context.Cause(ctx)
		}
	}
}
