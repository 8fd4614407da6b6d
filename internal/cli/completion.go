package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/fencefs/fencefs/internal/admin"
)

const completionTimeout = 2 * time.Second

var (
	completeImageName = newNameCompleter(admin.ListImages, func(image admin.Image) string { return image.Name })
	completeHostName  = newNameCompleter(admin.ListHosts, func(host admin.Host) string { return host.Name })
)

// newNameCompleter completes a command's first argument from a listing of the cluster.
func newNameCompleter[Item any](endpoint admin.Endpoint[admin.Empty, []Item], getName func(Item) string) cobra.CompletionFunc {
	return func(command *cobra.Command, arguments []string, _ string) (names []string, _ cobra.ShellCompDirective) {
		s, err := openSession(command, arguments)
		if err != nil || len(arguments) > 0 {
			return nil, cobra.ShellCompDirectiveDefault
		}
		ctx, cancel := context.WithTimeout(command.Context(), completionTimeout)
		defer cancel()
		items, err := endpoint.Call(ctx, s.client, admin.Empty{})
		if err != nil {
			return nil, cobra.ShellCompDirectiveError
		}
		for _, item := range items {
			names = append(names, getName(item))
		}
		return names, cobra.ShellCompDirectiveNoFileComp
	}
}
