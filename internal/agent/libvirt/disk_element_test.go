package libvirt

import (
	"strings"
	"testing"

	"github.com/fencefs/fencefs/internal/agent"
	"github.com/fencefs/fencefs/internal/agent/qemuargs"
	"github.com/fencefs/fencefs/internal/require"
)

func TestHookReadsBackTheTextOfADiskElement(t *testing.T) {
	for _, text := range []string{"vm1", `a'/><x y="&amp;">`, "%s\tü\n]]>"} {
		require.NoError(t, CheckDiskElement(text, "vdb"))
		nbdElement := FormatDiskElement(agent.Socket{Image: text, Path: "/" + text, Role: agent.RoleReadOnly}, "vda", 4096)
		vhostElement := FormatDiskElement(agent.Socket{Image: text, Path: "/" + text, Protocol: agent.ProtocolVhostUser}, "vdb", 4096)
		d, err := parseDomain(strings.NewReader("<domain><devices>" + nbdElement + vhostElement + "</devices></domain>"))
		require.NoError(t, err)
		require.Equal(t, d.listExports(), []qemuargs.Export{{Name: text, SocketPath: "/" + text, IsReadOnly: true}})
		require.Equal(t, d.listVhostPaths(), []string{"/" + text})
	}
	for _, arguments := range [][2]string{{"a\x01", "vda"}, {"a\xff", "vda"}, {"a\uffff", "vda"}, {"a", "sda"}, {"a", "vda'"}} {
		if CheckDiskElement(arguments[0], arguments[1]) == nil {
			t.Errorf("the image and the target %q are accepted", arguments)
		}
	}
}
