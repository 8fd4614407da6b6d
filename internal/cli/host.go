package cli

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/wait"
)

const maxConcurrentMoves = 32

// iscsiNamePattern has the three name types of RFC 7143.
var iscsiNamePattern = regexp.MustCompile(`^(?i:iqn|eui|naa)\.\S+$`)

func newHostCommand() *cobra.Command {
	return newParentCommand("host", "List, fence, evacuate and remove hosts",
		newHostListCommand(), newHostAddCommand(), newHostFenceCommand(), newHostEvacuateCommand(), newHostRemoveCommand())
}

func newHostListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Aliases: []string{"ls"}, Short: "List the hosts"}
	return newQueryCommand(command, newFetcher(admin.ListHosts), func(t *table, hosts []admin.Host) {
		t.addRow("HOST", "CLIENT", "STATE", "IMAGES", "LAYOUTS", "PENDING FENCES", "KEYS")
		for _, host := range hosts {
			kind := "fencefs"
			if host.IsStock {
				kind = "stock " + strings.Join(host.Addresses, ",")
			}
			t.addRow(host.Name, kind, host.State, host.ImageCount, host.LayoutCount, host.PendingFenceCount, strings.Join(host.Keys, ","))
		}
	})
}

func newHostAddCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "add NAME",
		Short: "Allow a stock NFS client to mount",
		Long: `Admits cleartext NFS from the given addresses, as the host NAME. With
--initiator-name the host also gets layouts, and the command prints its CHAP
credentials and timeouts as lines for /etc/iscsi/iscsid.conf.

A host that runs the agent is not added this way: its certificate admits it.`,
		Example: "  fencefs host add backup0 --address 192.0.2.7 --initiator-name iqn.1993-08.org.debian:01:backup0",
	}
	var host config.StockHost
	addresses := command.Flags().StringSlice("address", nil, "source `ADDRESS` or CIDR network of the host; repeatable")
	command.Flags().StringVar(&host.InitiatorName, "initiator-name", "", "the host's iSCSI `IQN`")
	requireFlag(command, "address")
	return newQueryCommand(command, func(ctx context.Context, s *session) (credentials admin.CHAPCredentials, err error) {
		host.Name = s.arguments[0]
		if host.InitiatorName != "" && !iscsiNamePattern.MatchString(host.InitiatorName) {
			return credentials, fmt.Errorf("--initiator-name %q is not an iSCSI name; give the text after InitiatorName= in /etc/iscsi/initiatorname.iscsi", host.InitiatorName)
		}
		if host.Networks, err = parseNetworks(*addresses); err != nil {
			return credentials, err
		}
		if _, err := admin.AddStockHost.Call(ctx, s.client, host); err != nil {
			return credentials, err
		}
		return admin.GetStockHostLogin.Call(ctx, s.client, buildNameRequest(s.arguments))
	}, printCHAPCredentials)
}

func parseNetworks(texts []string) (networks []netip.Prefix, err error) {
	for _, text := range texts {
		if address, err := netip.ParseAddr(text); err == nil {
			text = fmt.Sprintf("%v/%d", address.Unmap(), address.Unmap().BitLen())
		}
		network, err := netip.ParsePrefix(text)
		if err != nil {
			return nil, fmt.Errorf("--address %q is invalid; write an IP address or a network such as 192.0.2.0/28", text)
		}
		networks = append(networks, network)
	}
	return networks, nil
}

func printCHAPCredentials(t *table, credentials admin.CHAPCredentials) {
	if credentials.Secret != "" {
		t.addRow("node.session.auth.authmethod = CHAP")
		t.addRow("node.session.auth.username = " + credentials.Name)
		t.addRow("node.session.auth.password = " + credentials.Secret)
		// Linux sends I/O through the server only once the session has failed, by default after 120 s.
		t.addRow("node.session.timeo.replacement_timeout = 5")
		t.addRow("node.conn[0].timeo.noop_out_interval = 5")
		t.addRow("node.conn[0].timeo.noop_out_timeout = 5")
	}
}

func newHostFenceCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "fence NAME",
		Short: "Preempt a host's keys on every unit",
		Long: `Returns once every unit in service has aborted the host's queued I/O and refuses
its keys. A host that is still alive rejoins with a new key, and resumes the
images that no other host has written since. 'fencefs host remove' excludes it
permanently.`,
		ValidArgsFunction: completeHostName,
	}
	return newChangeCommand(command, admin.FenceHost, buildNameRequest)
}

func newHostRemoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:               "remove NAME",
		Aliases:           []string{"rm"},
		Short:             "Fence a host and revoke its credentials",
		Long:              "Every certificate and CHAP secret of NAME is refused from then on. The name of an agent's host cannot be used again.",
		ValidArgsFunction: completeHostName,
	}
	allowUnknown := command.Flags().Bool("allow-unknown", false, "also accept the name of a host that has never connected")
	return newChangeCommand(command, admin.RemoveHost, func(arguments []string) admin.RemoveHostRequest {
		return admin.RemoveHostRequest{Name: arguments[0], AllowUnknown: *allowUnknown}
	})
}

func newHostEvacuateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "evacuate NAME",
		Short: "Move all images of a host to other hosts",
		Long: `Runs 'fencefs image move' for every image that NAME holds or is pinned to,
spreading them over the destinations. Guests that still run on NAME lose write
access, so live-migrate them first if the host is alive. The image of a guest that
has migrated moves to the host that the guest runs on.`,
		Example:           "  fencefs host evacuate host0 --to host1,host2",
		ValidArgsFunction: completeHostName,
	}
	destinations := command.Flags().StringSlice("to", nil, "destination `HOST`; repeatable")
	requireFlag(command, "to")
	return newQueryCommand(command, func(ctx context.Context, s *session) ([]admin.MoveImageRequest, error) {
		return evacuateHost(ctx, s.client, s.arguments[0], *destinations)
	}, func(t *table, moves []admin.MoveImageRequest) {
		t.addRow("IMAGE", "MOVED TO")
		for _, move := range moves {
			t.addRow(move.Name, move.Host)
		}
	})
}

// livenessTimeout exceeds the default lease_time.
const livenessTimeout = 12 * time.Second

func evacuateHost(ctx context.Context, client *admin.Client, source string, destinations []string) ([]admin.MoveImageRequest, error) {
	if len(destinations) == 0 || slices.Contains(destinations, source) {
		return nil, fmt.Errorf("--to must name hosts other than %q", source)
	}
	if err := requireHosts(ctx, client, append(destinations, source)); err != nil {
		return nil, err
	}
	// The dead destination of a failed migration counts as active until its lease expires.
	deadline := time.Now().Add(livenessTimeout)
	moves, refusals, err := planEvacuation(ctx, client, source, destinations)
	for len(refusals) > 0 && time.Now().Before(deadline) && wait.Sleep(ctx, time.Second) {
		moves, refusals, err = planEvacuation(ctx, client, source, destinations)
	}
	if err != nil {
		return nil, err
	}
	var group errgroup.Group
	group.SetLimit(maxConcurrentMoves)
	for _, move := range moves {
		group.Go(func() error {
			_, err := admin.MoveImage.Call(ctx, client, move)
			return err
		})
	}
	return moves, errors.Join(append(refusals, group.Wait())...)
}

// planEvacuation returns a move or a refusal for each image of source.
func planEvacuation(ctx context.Context, client *admin.Client, source string, destinations []string) (moves []admin.MoveImageRequest, refusals []error, err error) {
	images, err := admin.ListImages.Call(ctx, client, admin.ListImagesRequest{})
	if err != nil {
		return nil, nil, err
	}
	hosts, err := admin.ListHosts.Call(ctx, client, admin.Page{})
	if err != nil {
		return nil, nil, err
	}
	moves = []admin.MoveImageRequest{}
	for _, image := range images {
		if image.Holder == source || image.IsPinned && image.Host == source {
			move := admin.MoveImageRequest{Name: image.Name, Host: destinations[len(moves)%len(destinations)]}
			// A guest that has migrated away has not taken its image before its first write.
			switch candidates := listGuestHosts(image, source, destinations, hosts); {
			case len(candidates) > 1:
				refusals = append(refusals, fmt.Errorf("image %q is open on hosts %q; run 'fencefs image move' to the one that runs its guest", image.Name, candidates))
				continue
			case len(candidates) == 1:
				move.Host = candidates[0]
			}
			moves = append(moves, move)
		}
	}
	return moves, refusals, nil
}

// listGuestHosts returns the hosts to which the guest of image may have migrated from source. A failed migration
// leaves an attachment too. Among several, it omits a host that is both silent and absent from destinations.
func listGuestHosts(image admin.Image, source string, destinations []string, hosts []admin.Host) []string {
	candidates := slices.DeleteFunc(slices.Clone(image.AttachedHosts), func(name string) bool { return name == source || image.IsPinned })
	remaining := slices.DeleteFunc(slices.Clone(candidates), func(name string) bool {
		isActive := slices.ContainsFunc(hosts, func(host admin.Host) bool { return host.Name == name && host.State == admin.HostActive })
		return !isActive && !slices.Contains(destinations, name)
	})
	if len(remaining) == 0 {
		return candidates
	}
	return remaining
}

func requireHosts(ctx context.Context, client *admin.Client, names []string) error {
	hosts, err := admin.ListHosts.Call(ctx, client, admin.Page{})
	if err != nil {
		return err
	}
	for _, name := range names {
		if !slices.ContainsFunc(hosts, func(host admin.Host) bool { return host.Name == name }) {
			return admin.NewNotFoundError("host", name)
		}
	}
	return nil
}
