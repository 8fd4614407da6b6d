package migration_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/test/interop/guest"
)

func TestVhostUserDisksWithACommonPrefixHaveDistinctSerialNumbers(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{AgentCount: 1})
	agent := cluster.Agents[0]
	arguments := []string{"-object", "memory-backend-memfd,id=memory,share=on,size=256M", "-machine", "memory-backend=memory"}
	for index, name := range []string{"short", "customer-1234-vm-567-a", "customer-1234-vm-567-b"} {
		cluster.CreateImage(name, config.MiB)
		path := strings.TrimSpace(cluster.RunCLI("agent", "attach", name, "--config", agent.ConfigPath))
		arguments = append(arguments, "-chardev", testcluster.FormatVhostChardev(fmt.Sprint("disk", index), path), "-device", fmt.Sprint("vhost-user-blk-pci,chardev=disk", index))
	}
	machine := guest.Start(t, guest.BuildImage(t, guest.Linux612, guest.Contents{}), guest.Options{MemoryMiB: 256, Arguments: arguments})
	for range 2 {
		const expected = "short customer-12-CKFAGQU5 customer-12-ZEEGBNQH"
		if serials := machine.Runf("echo $(for disk in /sys/block/vd?; do cat $disk/serial; echo; done)"); serials != expected {
			t.Fatalf("the serial numbers are %q, expected %q", serials, expected)
		}
		agent.Kill()
		cluster.StartNode(agent)
	}
}
