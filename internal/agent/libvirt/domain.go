// Package libvirt implements the package's hook for libvirt's QEMU driver. The hook
// gives each domain its own sockets, tells the agent a migration from a restore, and reports each managed save.
package libvirt

import (
	"encoding/xml"
	"fmt"
	"io"
	"strings"

	"github.com/fencefs/fencefs/internal/agent"
	"github.com/fencefs/fencefs/internal/agent/qemuargs"
)

// domain is the part of a domain's XML that concerns the agent.
type domain struct {
	Name      string          `xml:"name"`
	UUID      string          `xml:"uuid"`
	Disks     []disk          `xml:"devices>disk"`
	Labels    []securityLabel `xml:"seclabel"`
	Arguments []struct {
		Value string `xml:"value,attr"`
	} `xml:"commandline>arg"`
}

// disk is a disk or one of its backing stores.
type disk struct {
	Type   string `xml:"type,attr"`
	Source struct {
		Path     string `xml:"path,attr"`
		Protocol string `xml:"protocol,attr"`
		Name     string `xml:"name,attr"`
		Host     struct {
			Socket string `xml:"socket,attr"`
		} `xml:"host"`
	} `xml:"source"`
	ReadOnly     *struct{} `xml:"readonly"`
	BackingStore *disk     `xml:"backingStore"`
}

type securityLabel struct {
	Model string `xml:"model,attr"`
	Label string `xml:"label"`
}

func parseDomain(input io.Reader) (d domain, err error) {
	err = xml.NewDecoder(input).Decode(&d)
	if err != nil {
		return d, fmt.Errorf("read the domain's XML from standard input: %w", err)
	}
	d.UUID = strings.ToLower(strings.TrimSpace(d.UUID))
	return d, nil
}

// listExports returns the exports of the disks, and of the -blockdev and -drive arguments that bypass libvirt.
func (d domain) listExports() (exports []qemuargs.Export) {
	for _, top := range d.Disks {
		for layer := &top; layer != nil; layer = layer.BackingStore {
			if layer.Source.Protocol == "nbd" && layer.Source.Host.Socket != "" {
				exports = append(exports, qemuargs.Export{Name: layer.Source.Name, SocketPath: layer.Source.Host.Socket, IsReadOnly: top.ReadOnly != nil || layer != &top})
			}
		}
	}
	arguments := make([]string, len(d.Arguments))
	for index, argument := range d.Arguments {
		arguments[index] = argument.Value
	}
	return append(exports, qemuargs.ListExports(arguments)...)
}

// listVhostPaths returns the sockets of the vhost-user disks.
func (d domain) listVhostPaths() (paths []string) {
	for _, candidate := range d.Disks {
		if candidate.Type == "vhostuser" {
			paths = append(paths, candidate.Source.Path)
		}
	}
	return paths
}

// getUserID returns the user as which libvirt runs the domain's QEMU, or nil if the XML does not say.
func (d domain) getUserID() *uint32 {
	for _, label := range d.Labels {
		if label.Model == "dac" {
			name, _, _ := strings.Cut(label.Label, ":")
			id, _ := agent.LookUpUserID(name) // libvirt refuses an unknown user.
			return id
		}
	}
	return nil
}
