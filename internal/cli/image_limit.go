package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/config"
)

func newImageLimitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "limit NAME",
		Short: "Limit the request rate and the bandwidth of an image",
		Long: `A limit applies at once and follows the image to any host. Requests above it wait;
none fails. Reads and writes count toward both limits, discards and zeroing toward
--iops, and flushes toward neither. 0 removes a limit, and an omitted flag keeps it.`,
		Example: "  fencefs image limit vm1 --iops 5000 --bandwidth 200MiB",
	}
	flags := command.Flags()
	iops, bandwidth := flags.Uint64("iops", 0, "requests per second"), new(uint64)
	flags.Var((*config.Size)(bandwidth), "bandwidth", "bytes per second, such as 200MiB")
	command.MarkFlagsOneRequired("iops", "bandwidth")
	return newChangeCommand(command, admin.LimitImage, func(arguments []string) admin.LimitImageRequest {
		request := admin.LimitImageRequest{Name: arguments[0]}
		if flags.Changed("iops") {
			request.IOPS = iops
		}
		if flags.Changed("bandwidth") {
			request.BytesPerSecond = bandwidth
		}
		return request
	})
}

func describeLimits(limits base.Limits) string {
	var parts []string
	if limits.IOPS > 0 {
		parts = append(parts, fmt.Sprintf("%d IOPS", limits.IOPS))
	}
	if limits.BytesPerSecond > 0 {
		parts = append(parts, formatBytes(limits.BytesPerSecond)+"/s")
	}
	return strings.Join(parts, ", ")
}
