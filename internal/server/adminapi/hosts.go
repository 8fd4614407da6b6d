package adminapi

import (
	"cmp"
	"context"
	"net/netip"
	"slices"
	"strings"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/pki"
)

func (l leader) lookupHost(name string) (metadata.Host, error) {
	host, err := l.state.GetHost(name)
	if err != nil {
		return host, admin.NewNotFoundError("host", name)
	}
	return host, nil
}

func (l leader) listHosts(_ context.Context, page admin.Page) ([]admin.Host, error) {
	hosts := convertSlice(l.state.ListHosts(), func(host metadata.Host) admin.Host {
		result := admin.Host{Name: host.Name, State: admin.HostOffline, IsStock: host.IsOperatorDefined(), Addresses: host.Addresses, Keys: []string{}}
		if host.Removed {
			result.State = admin.HostRemoved
		}
		return result
	})
	hostsByName := map[string]*admin.Host{}
	for index := range hosts {
		hostsByName[hosts[index].Name] = &hosts[index]
	}
	for _, client := range l.state.ListClients() {
		if host := hostsByName[client.Host]; host != nil && client.Confirmed {
			l.addClient(host, client)
		}
	}
	for _, fence := range l.state.ListFences() {
		if host := hostsByName[fence.Host]; host != nil {
			host.PendingFenceCount++
		}
	}
	for _, file := range l.scanImages {
		if host := hostsByName[l.getHolder(file)]; host != nil {
			host.ImageCount++
		}
	}
	// The administrator counts as a host only during an import or export.
	return filterItems(hosts, page.Limit, func(host admin.Host) bool {
		return isInPage(page, host.Name) && (host.Name != pki.AdminIdentity.Name || host.State != admin.HostOffline)
	}), nil
}

func (l leader) addClient(host *admin.Host, client metadata.Client) {
	if l.GetSilenceTime(client.ID) < l.LeaseTime() {
		host.State = admin.HostActive
	} else if host.State != admin.HostActive {
		host.State = admin.HostExpired
	}
	if client.Key != 0 {
		host.Keys = append(host.Keys, client.Key.String())
		host.LayoutCount += len(l.state.ListKeyLayouts(client.Key))
	}
}

func (l leader) addStockHost(_ context.Context, request config.StockHost) error {
	for _, host := range l.state.ListHosts() {
		if err := checkStockHostConflict(request, host); err != nil {
			return err
		}
	}
	return propose(l, metadata.PutHost{
		Name:          request.Name,
		Stock:         true,
		Addresses:     convertSlice(request.Networks, netip.Prefix.String),
		InitiatorName: request.InitiatorName,
	})
}

// checkStockHostConflict keeps every name, address and initiator attributable to one host.
func checkStockHostConflict(request config.StockHost, host metadata.Host) error {
	switch {
	case host.Name == request.Name && !host.IsOperatorDefined():
		return newConflictError(admin.CodeAlreadyExists, "host %q is identified by a certificate; choose another name", host.Name)
	case host.Name == request.Name || host.Removed:
		return nil
	case request.InitiatorName != "" && strings.EqualFold(host.InitiatorName, request.InitiatorName):
		return newConflictError(admin.CodeAlreadyExists, "initiator %q belongs to host %q; give each host its own initiator name", host.InitiatorName, host.Name)
	}
	for _, address := range host.Addresses {
		if network, err := netip.ParsePrefix(address); err == nil && slices.ContainsFunc(request.Networks, network.Overlaps) {
			return newConflictError(admin.CodeAlreadyExists, "the addresses overlap %s of host %q; give each host its own addresses", address, host.Name)
		}
	}
	return nil
}

func (l leader) getStockHostLogin(_ context.Context, request admin.NameRequest) (admin.CHAPCredentials, error) {
	host, err := l.lookupHost(request.Name)
	if err != nil || host.Removed || host.InitiatorName == "" {
		return admin.CHAPCredentials{}, err
	}
	login := l.Units.GetHostLogin(host)
	return admin.CHAPCredentials{Name: login.Name, Secret: login.CHAPSecret}, nil
}

func (l leader) fenceHost(ctx context.Context, request admin.NameRequest) error {
	if _, err := l.lookupHost(request.Name); err != nil {
		return err
	}
	return l.FenceHost(ctx, request.Name, "requested by the operator")
}

func (l leader) removeHost(ctx context.Context, request admin.RemoveHostRequest) error {
	_, err := l.lookupHost(request.Name)
	if err != nil && request.AllowUnknown {
		err = propose(l, metadata.PutHost{Name: request.Name})
	}
	if err != nil {
		return err
	}
	if err := propose(l, metadata.RemoveHost{Name: request.Name}); err != nil {
		return err
	}
	recordErr := l.Units.ReuseLogs.RecordHostRemoval(ctx, request.Name)
	return cmp.Or(l.FenceHost(ctx, request.Name, "host removed"), recordErr) // Waits for the fences that the removal began.
}
