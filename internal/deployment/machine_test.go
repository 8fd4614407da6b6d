package deployment

import (
	"archive/tar"
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/require"
)

func loadMachineExample(t *testing.T) (description Description) {
	t.Helper()
	require.NoError(t, config.Load("../../packaging/cluster.example.toml", &description))
	return description
}

// deploy does what 'fencefs init' does, and returns the stored result.
func deploy(t *testing.T, directory Directory, description Description) (deployed Description) {
	t.Helper()
	var previous Description
	if isPresent(directory.DescriptionPath()) {
		require.NoError(t, config.Load(directory.DescriptionPath(), &previous))
	}
	require.NoError(t, config.Validate(&description, "."))
	require.NoError(t, description.ExpandDisks(&previous))
	require.NoError(t, directory.Generate(description, Hooks{}))
	require.NoError(t, config.Load(directory.DescriptionPath(), &deployed))
	return deployed
}

func TestExampleIsRedundantAndHasSpareSlots(t *testing.T) {
	directory := Directory(t.TempDir())
	deployed := deploy(t, directory, loadMachineExample(t))
	if warnings := deployed.ListRedundancyWarnings(); len(warnings) > 0 || len(deployed.Units) != 20 || len(deployed.Slots) != 8 {
		t.Errorf("%d units, %d free slots and the warnings %q, expected 20, 8 and none", len(deployed.Units), len(deployed.Slots), warnings)
	}
	server, replica, slot := config.NewServer(), config.NewUnit(), config.NewUnit()
	require.NoError(t, config.Load(directory.ConfigPath("server0"), &server))
	require.NoError(t, config.Load(directory.ConfigPath("store1-nvme0-0"), &replica))
	require.NoError(t, config.Load(directory.ConfigPath(deployed.Slots[0].Name), &slot))
	if len(server.Machines) != 6 || len(server.Machines[0].Slots) != 8 || server.Machines[0].Rack != "r1" || server.Healing.FailureDomain != "rack" || server.NFSAddress != "192.0.2.21:2049" {
		t.Errorf("server0 has the configuration %+v", server)
	}
	if replica.UnitName != "unit0" || replica.DataDirectory != "/srv/nvme0/slot0" || replica.DiskDirectory != "/srv/nvme0" || replica.ISCSIAddress != "192.0.2.21:7503" {
		t.Errorf("store1-nvme0-0 has the configuration %+v", replica)
	}
	if slot.UnitName != "" || slot.TargetName != "" || slot.Size != 0 {
		t.Errorf("the free slot has the configuration %+v", slot)
	}
}

func TestChangedMachinesKeepUnitsAndPorts(t *testing.T) {
	directory := Directory(t.TempDir())
	first := deploy(t, directory, loadMachineExample(t))

	description := loadMachineExample(t)
	disks := []Disk{{Path: "/srv/sd{b..c}", SlotSize: config.TiB}}
	description.Machines[1].Disks = append(slices.Clone(disks), description.Machines[1].Disks...)
	description.Machines = slices.Insert(description.Machines, 0, Machine{Name: "store0", Address: "192.0.2.20", Rack: "r1", Disks: disks})
	second := deploy(t, directory, description)
	if changes := second.ListUnsupportedChanges(&first); len(changes) > 0 || !reflect.DeepEqual(second.Units, first.Units) || len(second.Slots) != len(first.Slots)+4 {
		t.Errorf("the changes are %q, with the units %v and %d free slots", changes, second.Units, len(second.Slots))
	}

	description = loadMachineExample(t)
	description.Machines = description.Machines[:5]
	third := deploy(t, directory, description)
	if changes := third.ListUnsupportedChanges(&second); len(changes) > 0 || len(third.Units) != len(first.Units) {
		t.Errorf("without store6, the changes are %q, with %d units", changes, len(third.Units))
	}

	fourth := deploy(t, directory, loadMachineExample(t))
	if actual, expected := fourth.listSlotRecords(), first.listSlotRecords(); len(actual) != len(expected) ||
		slices.ContainsFunc(expected, func(record SlotRecord) bool { return !slices.Contains(actual, record) }) {
		t.Errorf("with store6 back, the slots are %v, expected %v", actual, expected)
	}

	description = loadMachineExample(t)
	description.Machines[0].Disks[0].SlotSize *= 2
	if err := description.ExpandDisks(&third); err == nil || !strings.Contains(err.Error(), `had slot_size = "2560GiB"`) {
		t.Errorf("ExpandDisks returned %v, expected an error about slot_size", err)
	}
}

// replaceMachine is a search that does not rely on Hall's theorem. It reports whether each of peers gets a slot of its own.
func replaceMachine(peers, free []location) bool {
	if len(peers) == 0 {
		return true
	}
	isTried := map[string]bool{peers[0].domain: true}
	for index, slot := range free {
		if !isTried[slot.domain] && replaceMachine(peers[1:], slices.Delete(slices.Clone(free), index, index+1)) {
			return true
		}
		isTried[slot.domain] = true
	}
	return false
}

func TestPairsSpanDomainsAndLeaveReplacements(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		var locations []location
		slotCounts, rackCount, largestCount := map[string]int{}, 2+random.IntN(4), 0
		for machine := range 2 + random.IntN(7) {
			domain := fmt.Sprint("rack", random.IntN(rackCount))
			for slot := range 1 + random.IntN(6) {
				locations = append(locations, location{domain, fmt.Sprint("machine", machine), fmt.Sprint("disk", machine, slot/2)})
				slotCounts[domain]++
				largestCount = max(largestCount, slotCounts[domain])
			}
		}
		all := pairSlots(locations)
		if expected := min(len(locations)/2, len(locations)-largestCount); len(all) != expected {
			t.Fatalf("seed %d: %d pairs, expected %d", seed, len(all), expected)
		}
		for count := range len(all) + 1 {
			isPaired, peers, isReplaceable := map[int]bool{}, map[string][]location{}, true
			for _, pair := range all[:count] {
				a, b := locations[pair[0]], locations[pair[1]]
				if a.domain == b.domain || isPaired[pair[0]] || isPaired[pair[1]] {
					t.Fatalf("seed %d: the pair of %v and %v shares a domain, or a slot with another", seed, a, b)
				}
				isPaired[pair[0]], isPaired[pair[1]] = true, true
				peers[a.machine], peers[b.machine] = append(peers[a.machine], b), append(peers[b.machine], a)
			}
			for machine := range peers {
				var free []location
				for index, l := range locations {
					if !isPaired[index] && l.machine != machine {
						free = append(free, l)
					}
				}
				isReplaceable = isReplaceable && replaceMachine(peers[machine], free)
			}
			if actual := canReplaceAnyMachine(locations, all[:count]); actual != isReplaceable {
				t.Fatalf("seed %d: canReplaceAnyMachine is %t for %d pairs", seed, actual, count)
			}
		}
	}
}

func TestRedundancyWarnings(t *testing.T) {
	for expected, change := range map[string]func(*Description){
		"": func(*Description) {},
		"192.0.2.20 loses both replicas of unit0": func(d *Description) { d.Units[0].Replicas[1].Address = "::ffff:192.0.2.20" },
		"a.example loses both replicas of unit0": func(d *Description) {
			d.Units[0].Replicas[0].Address, d.Units[0].Replicas[1].Address = "A.example.", "a.example"
		},
		"localhost loses the quorum": func(d *Description) { d.Servers[0].Address, d.Servers[1].Address = "127.0.0.2", "::1" },
		"machine big loses both replicas of unit0": func(d *Description) {
			d.Machines, d.Units[0].Replicas[1].Machine = []Machine{{Name: "big", Address: "192.0.2.20"}}, "big"
		},
		"quorum of the 2 servers with server0":                 func(d *Description) { d.Servers = d.Servers[:2] },
		"quorum of the 1 servers":                              func(d *Description) { d.Servers = d.Servers[:1] },
		"only replica that the description has of unit1":       func(d *Description) { d.Units[1].Replicas = d.Units[1].Replicas[:1] },
		"a reboot can erase the data of unit0a":                func(d *Description) { d.Units[0].Replicas[0].DataDirectory = "/dev//shm" },
		"rack of server0, server1, server2, unit0a, unit0b an": func(d *Description) { d.Healing.FailureDomain = "rack" },
		"machines store1 and store2 both have the address": func(d *Description) {
			*d = loadMachineExample(t)
			d.Machines[1].Address = d.Machines[0].Address
		},
		"rack r1 loses the quorum of the 3 servers with server0, server1": func(d *Description) {
			*d = loadMachineExample(t)
			d.Servers[1].Machine, d.Servers[1].Address = "store2", "192.0.2.22"
		},
	} {
		description := loadExample(t)
		change(&description)
		if actual := strings.Join(description.ListRedundancyWarnings(), "\n"); !strings.Contains(actual, expected) || expected == "" && actual != "" {
			t.Errorf("the warnings are %q, expected %q", actual, expected)
		}
	}
}

func TestInvalidMachines(t *testing.T) {
	for expected, corrupt := range map[string]func(*Description){
		`two machines are named "store1"`: func(d *Description) { d.Machines[1].Name = "store1" },
		"no [[machine]] has that name":    func(d *Description) { d.Servers[0].Machine = "store9" },
		"is in no rack":                   func(d *Description) { d.Machines[1].Rack = "" },
		`rack of machine store2 = "R1"`:   func(d *Description) { d.Machines[1].Rack = "R1" },
		"has no absolute path":            func(d *Description) { d.Machines[0].Disks[0].Path = "nvme0" },
		"write one range":                 func(d *Description) { d.Machines[0].Disks[0].Path = "/srv/nvme{0,1}" },
		"ascending range":                 func(d *Description) { d.Machines[0].Disks[0].Path = "/srv/nvme{3..0}" },
		"set name on one":                 func(d *Description) { d.Machines[0].Disks[0].Path = "/srv/{0..1}/data" },
		"control character":               func(d *Description) { d.Machines[0].Disks[0].Path = "/srv/a\nb" },
		"slots = 0":                       func(d *Description) { d.Machines[0].Disks[0].SlotCount = new(0) },
		"slot_size of disk":               func(d *Description) { d.Machines[0].Disks[0].SlotSize = 0 },
		"consecutive ports":               func(d *Description) { d.Machines[0].FirstPort = 65520 },
		`the disk "/srv/nvme1" twice`: func(d *Description) {
			d.Machines[0].Disks = append(d.Machines[0].Disks, Disk{Path: "/srv/nvme1/", SlotSize: config.TiB})
		},
		"in different racks": func(d *Description) {
			for index := range d.Machines {
				d.Machines[index].Rack = "r1"
			}
		},
	} {
		description := loadMachineExample(t)
		corrupt(&description)
		err := config.Validate(&description, ".")
		if err == nil {
			err = description.ExpandDisks(new(Description))
		}
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %v, expected %q", err, expected)
		}
	}
}

func TestMistypedDescriptionsNameTheCause(t *testing.T) {
	example, err := os.ReadFile("../../packaging/cluster.example.toml")
	require.NoError(t, err)
	const diskPath = "/srv/nvme{0..3}"
	for _, test := range []struct{ old, replacement, expected string }{
		{diskPath, "/srv/nvme[0-3]", "wildcard"},
		{diskPath, "/srv/nvme*", "wildcard"},
		{diskPath, "/srv/$DISK", "variable"},
		{diskPath, "/srv/nvme0,/srv/nvme1", "a list"},
		{diskPath, "/srv/nvme0 /srv/nvme1", "a list"},
		{diskPath, diskPath + " ", "trailing space"},
		{diskPath, "/dev/nvme{0..3}n1", "is a device"},
		{"192.0.2.21", "0.0.0.0", "at which the other machines reach it"},
		{"slots = 2", "slot = 2", `line 23: unknown key "slot"; use one of name, path, slot_size, slots`},
		{"[[machine]]\nname = \"store2\"", "[[Machine]]\nname = \"store2\"", `"Machine" and "machine" differ only in case`},
	} {
		path := filepath.Join(t.TempDir(), "cluster.toml")
		require.NoError(t, os.WriteFile(path, bytes.Replace(example, []byte(test.old), []byte(test.replacement), 1), 0o600))
		if err := config.Load(path, new(Description)); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%q gave the error %v, expected %q", test.replacement, err, test.expected)
		}
	}
}

func TestGenerateKeepsASecretThatOnlyABundleHas(t *testing.T) {
	original, directory, description := Directory(t.TempDir()), Directory(t.TempDir()), loadMachineExample(t)
	deploy(t, original, description)
	for _, machine := range description.Machines {
		require.NoError(t, os.Rename(original.BundlePath(machine.Name), directory.BundlePath(machine.Name)))
	}
	if err := directory.Generate(loadMachineExample(t), Hooks{}); err == nil || !strings.Contains(err.Error(), secretFileName+" in "+string(directory)) {
		t.Fatalf("Generate returned %v, expected it to name a bundle", err)
	}
}

func TestBundleHasOnlyTheNodesOfItsMachine(t *testing.T) {
	directory, description := Directory(t.TempDir()), loadMachineExample(t)
	description.Machines[0].Disks = []Disk{{Path: `/srv/100% "new"`, Name: "d", SlotSize: config.TiB}}
	deploy(t, directory, description)
	bundle, err := os.ReadFile(directory.BundlePath("store1"))
	require.NoError(t, err)
	contents := map[string]string{}
	for reader := tar.NewReader(bytes.NewReader(bundle)); ; {
		header, err := reader.Next()
		if errors.Is(err, io.EOF) {
			break
		}
		require.NoError(t, err)
		content, err := io.ReadAll(reader)
		require.NoError(t, err)
		if strings.HasPrefix(header.Name, "etc/fencefs/") && (header.Uname != "fencefs" || header.Mode&0o077 != 0) {
			t.Errorf("%s has the owner %q and mode %o", header.Name, header.Uname, header.Mode)
		}
		if header.Typeflag != tar.TypeDir {
			contents[header.Name] = string(content)
		}
	}
	expectedParts := map[string]string{
		"etc/fencefs/server0/config.toml":                                   "name = 'server0'",
		"etc/fencefs/server0/credentials.pem":                               "CERTIFICATE",
		"etc/fencefs/server0/cluster.secret":                                "",
		"etc/fencefs/store1-d-0/config.toml":                                "name = 'store1-d-0'",
		"etc/fencefs/store1-d-0/credentials.pem":                            "CERTIFICATE",
		"etc/systemd/system/fencefs-server@server0.service.d/machine.conf":  "PartOf=fencefs-machine.target",
		"etc/systemd/system/fencefs-unit@store1-d-0.service.d/machine.conf": `RequiresMountsFor="/srv/100%% \"new\"/slot0"`,
		"etc/systemd/system/fencefs-machine.target":                         "Wants=fencefs-server@server0.service\nWants=fencefs-unit@store1-d-0.service\n",
	}
	for name, expected := range expectedParts {
		if content, found := contents[name]; !found || !strings.Contains(content, expected) || len(contents) != len(expectedParts) {
			t.Errorf("%s, one of %d files, has %q, expected %q", name, len(contents), content, expected)
		}
	}
}
