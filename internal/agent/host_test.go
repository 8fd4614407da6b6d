package agent

import (
	"os"
	"slices"
	"testing"
	"testing/fstest"

	"github.com/fencefs/fencefs/internal/require"
)

func TestHardwareAddressesExcludeThatOfABond(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, fstest.MapFS{
		"bond0/address": {Data: []byte("02:00:00:00:00:09\n")},
		"eth0/device":   {}, "eth0/address": {Data: []byte("02:00:00:00:00:09\n")}, "eth0/bonding_slave/perm_hwaddr": {Data: []byte("02:00:00:00:00:01\n")},
		"eth1/device": {}, "eth1/address": {Data: []byte("02:00:00:00:00:02\n")},
	}))
	if addresses := listHardwareAddresses(directory); !slices.Equal(addresses, []string{"02:00:00:00:00:01", "02:00:00:00:00:02"}) {
		t.Errorf("the addresses are %q", addresses)
	}
}
