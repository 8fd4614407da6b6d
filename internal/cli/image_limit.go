package cli

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/config"
)

func formatLimitFlag(name string) string { return strings.ReplaceAll(name, "_", "-") }

func isByteRate(name string) bool {
	return strings.Contains(name, "_bytes_") && !strings.HasSuffix(name, "_length")
}

func describeLimitFlag(name string) string {
	scope, _, _ := strings.Cut(name, "_")
	requests := map[string]string{"total": "reads and writes", "read": "reads", "write": "writes"}[scope]
	switch flag := formatLimitFlag(name); {
	case strings.HasSuffix(flag, "-length"):
		return fmt.Sprintf("seconds that a burst at --%s may last (default 1)", strings.TrimSuffix(flag, "-length"))
	case strings.HasSuffix(flag, "-max"):
		return fmt.Sprintf("rate of a burst above --%s", strings.TrimSuffix(flag, "-max"))
	case isByteRate(name):
		return "data per second in " + requests
	default:
		return requests + " per second"
	}
}

func newImageLimitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "limit NAME",
		Short: "Limit the requests and bandwidth of an image",
		Long: `The limits apply at once to each guest or tool that uses the image through an
agent, and follow the image to other hosts. 0 removes a limit; those that are not
given stay. Flushes are not limited. 'fencefs image info' shows the limits.`,
		Example: "  fencefs image limit vm1 --total-iops-sec 5000 --total-bytes-sec 200MiB",
	}
	var limits base.Limits
	var flagNames []string
	for name, field := range limits.ScanFields() {
		if flagNames = append(flagNames, formatLimitFlag(name)); isByteRate(name) {
			command.Flags().Var((*config.Size)(field), formatLimitFlag(name), describeLimitFlag(name))
		} else {
			command.Flags().Uint64Var(field, formatLimitFlag(name), 0, describeLimitFlag(name))
		}
	}
	command.MarkFlagsOneRequired(flagNames...)
	return newChangeCommand(command, admin.LimitImage, func(arguments []string) admin.LimitImageRequest {
		request := admin.LimitImageRequest{Name: arguments[0], Limits: map[string]uint64{}}
		for name, field := range limits.ScanFields() {
			if command.Flags().Changed(formatLimitFlag(name)) {
				request.Limits[name] = *field
			}
		}
		return request
	})
}

func addLimitRows(t *table, limits map[string]uint64) {
	for _, name := range slices.Sorted(maps.Keys(limits)) {
		value := fmt.Sprint(limits[name])
		if isByteRate(name) {
			value = config.Size(limits[name]).String()
		}
		t.addRow("Limit:", formatLimitFlag(name)+" "+value)
	}
}
