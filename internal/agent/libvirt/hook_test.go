package libvirt

import (
	"context"
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/fencefs/fencefs/internal/agent"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/require"
)

func formatSource(name, socketPath string) string {
	return fmt.Sprintf(`<source protocol='nbd' name='%s'><host transport='unix' socket='%s'/></source>`, name, socketPath)
}

func formatDomain(disks ...string) string {
	return "<domain><uuid>aaaaaaaa-2222-3333-4444-555555555555</uuid><devices><disk>" + strings.Join(disks, "</disk><disk>") + "</disk></devices></domain>"
}

func listDomainSockets(t *testing.T, text string) ([]agent.Socket, error) {
	d, err := parseDomain(strings.NewReader(text))
	require.NoError(t, err)
	return listSockets(d, "/run/nbd.d")
}

func TestEveryUseOfTheAgentGetsASocket(t *testing.T) {
	text := strings.Replace(formatDomain(
		formatSource("root", "/run/nbd.d/a.sock"),
		formatSource("iso", "/run/nbd.d/b.sock")+"<readonly/>",
		"<source file='/overlay'/><backingStore>"+formatSource("base", "/run/nbd.d/c.sock")+"<backingStore/></backingStore>",
		formatSource("shared//readonly", "/run/nbd.d/d.sock"),
		formatSource("foreign", "/run/other.sock"),
	), "</domain>", `<seclabel model='apparmor'><label>libvirt-x</label></seclabel><seclabel model='dac'><label>+64055:+107</label></seclabel>
		<qemu:commandline><qemu:arg value='-blockdev'/>
		<qemu:arg value='driver=qcow2,file.export=a,,b,file.server.path=/run/nbd.d/e.sock,backing.file.export=old,backing.file.server.path=/run/nbd.d/f.sock'/>
		</qemu:commandline></domain>`, 1)
	sockets, err := listDomainSockets(t, text)
	require.NoError(t, err)
	var expected []agent.Socket
	for index, image := range []string{"root", "iso", "base", "shared", "a,b", "old"} {
		socket := agent.Socket{Image: image, Role: agent.RoleReadOnly, UserID: new(uint32(64055)), Path: fmt.Sprintf("/run/nbd.d/%c.sock", 'a'+index)}
		if image == "root" || image == "a,b" {
			socket.Role = agent.RoleUndeclared
		}
		expected = append(expected, socket)
	}
	if !reflect.DeepEqual(sockets, expected) {
		t.Errorf("the sockets are %+v, expected %+v", sockets, expected)
	}
}

func TestVhostUserSocketNamesItsImage(t *testing.T) {
	text := "<domain><devices>"
	for _, path := range []string{"/run/nbd.d/x/a@b@vhost.sock", "/run/nbd.d/iso@vhost@readonly.sock", "/run/spdk/disk"} {
		text += fmt.Sprintf("<disk type='vhostuser'><source type='unix' path='%s'/></disk>", path)
	}
	sockets, err := listDomainSockets(t, text+"</devices></domain>")
	require.NoError(t, err)
	expected := []agent.Socket{
		{Image: "a@b", Protocol: agent.ProtocolVhostUser, Path: "/run/nbd.d/x/a@b@vhost.sock"},
		{Image: "iso", Protocol: agent.ProtocolVhostUser, Role: agent.RoleReadOnly, Path: "/run/nbd.d/iso@vhost@readonly.sock"},
	}
	if !reflect.DeepEqual(sockets, expected) {
		t.Errorf("the sockets are %+v, expected %+v", sockets, expected)
	}
}

func TestAmbiguousDisksAreRefused(t *testing.T) {
	for expected, text := range map[string]string{
		"no export name":      formatDomain(formatSource("", "/run/nbd.d/@a.sock")),
		"two different disks": formatDomain(formatSource("a", "/run/nbd.d/a.sock"), formatSource("b", "/run/nbd.d/a.sock")),
	} {
		if _, err := listDomainSockets(t, text); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("got error %v, expected one that contains %q", err, expected)
		}
	}
}

func TestHookStopsOnlyDomainsThatNeedTheAgent(t *testing.T) {
	directory := t.TempDir()
	t.Chdir(directory) // The socket's path is relative, to be short.
	settings := config.Agent{Node: config.Node{RuntimeDirectory: directory}, NBDSocket: "nbd.sock"}
	runStart := func(socketPath string) error {
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		return RunHook(ctx, []config.Agent{settings}, "start", strings.NewReader(formatDomain(formatSource("a", socketPath))))
	}
	require.NoError(t, runStart("/run/other.sock"))
	if err := runStart(settings.NBDSocket); err == nil || !strings.Contains(err.Error(), "does not answer") {
		t.Errorf("without an agent the hook returned %v", err)
	}
}

func TestDomainUserMayBeANameOrANumber(t *testing.T) {
	for label, expected := range map[string]uint32{"root:root": 0, "61001:61002": 61001, "+61001:+61002": 61001} {
		actual := domain{Labels: []securityLabel{{"dac", label}}}.getUserID()
		if actual == nil || *actual != expected {
			t.Errorf("label %q does not give uid %d", label, expected)
		}
	}
}

func TestJSONAndVarRunPathsClaimOnlyTheDomainsOwnSockets(t *testing.T) {
	for _, argumentFormat := range []string{`{"export":"a","server":{"path":"%s"}}`, "export=a,server.path=/var%s"} {
		for path, expectedCount := range map[string]int{"/run/nbd.d/a.sock": 0, "/run/nbd.d/libvirt-1/a.sock": 1} {
			argument := fmt.Sprintf(argumentFormat, path)
			d, err := parseDomain(strings.NewReader("<domain><uuid>1</uuid><commandline><arg value='" + argument + "'/></commandline></domain>"))
			require.NoError(t, err)
			sockets, err := listSockets(d, "/run/nbd.d")
			require.NoError(t, err)
			if len(sockets) != expectedCount {
				t.Errorf("%s: the hook claims %d sockets, expected %d", argument, len(sockets), expectedCount)
			}
		}
	}
}
