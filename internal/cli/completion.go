package cli

import (
	"context"
	"strings"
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
func newNameCompleter[Request, Item any](endpoint admin.Endpoint[Request, []Item], getName func(Item) string) cobra.CompletionFunc {
	return func(command *cobra.Command, arguments []string, _ string) (names []string, _ cobra.ShellCompDirective) {
		s, err := openSession(command, arguments)
		if err != nil || len(arguments) > 0 {
			return nil, cobra.ShellCompDirectiveDefault
		}
		ctx, cancel := context.WithTimeout(command.Context(), completionTimeout)
		defer cancel()
		items, err := newFetcher(endpoint)(ctx, s)
		if err != nil {
			return nil, cobra.ShellCompDirectiveError
		}
		for _, item := range items {
			if name := getName(item); isSafeCompletion(name) {
				names = append(names, name)
			}
		}
		return names, cobra.ShellCompDirectiveNoFileComp
	}
}

// isSafeCompletion reports whether name may be passed to a completion script. Any
// user of a mount chooses names, and the scripts print, expand and interpret them.
func isSafeCompletion(name string) bool {
	const helpMarker = "_activeHelp_"
	return plainWordPattern.MatchString(name) && !strings.HasPrefix(name, helpMarker) && !strings.ContainsAny(name[:1], "-:")
}
