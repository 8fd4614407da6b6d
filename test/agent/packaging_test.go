package agent_test

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/fencefs/fencefs/internal/require"
)

// TestGuestsAndAgentStopBeforeServersAndUnits asks systemd for the order that it derives. It stops units in reverse.
func TestGuestsAndAgentStopBeforeServersAndUnits(t *testing.T) {
	t.Parallel()
	unitDirectory, err := filepath.Abs("../../packaging/systemd")
	require.NoError(t, err)
	const agent, server, unit = "fencefs-agent@a.service", "fencefs-server@s.service", "fencefs-unit@u.service"
	command := newToolCommand(t, "systemd-analyze", "verify", "--man=no", agent, server, unit)
	command.Env = append(os.Environ(), "SYSTEMD_LOG_LEVEL=debug", "SYSTEMD_UNIT_PATH="+unitDirectory+":")
	dump, _ := command.Output() // It fails because /usr/bin/fencefs is not installed.
	successorsByUnit := map[string][]string{}
	for _, section := range strings.Split(string(dump), "-> Unit ")[1:] {
		name, _, _ := strings.Cut(section, ":")
		for _, match := range regexp.MustCompile(`\t(Before|After): (\S+)`).FindAllStringSubmatch(section, -1) {
			earlier, later := name, match[2]
			if match[1] == "After" {
				earlier, later = later, earlier
			}
			successorsByUnit[earlier] = append(successorsByUnit[earlier], later)
		}
	}
	for _, pair := range [][2]string{
		{server, "fencefs-storage.target"}, {unit, "fencefs-storage.target"}, {"fencefs-storage.target", agent},
		{server, "libvirt-guests.service"}, {unit, "libvirt-guests.service"}, {agent, "libvirt-guests.service"}, {agent, "libvirtd.service"},
	} {
		if !slices.Contains(successorsByUnit[pair[0]], pair[1]) {
			t.Errorf("%s is ordered before %v, but not before %s", pair[0], successorsByUnit[pair[0]], pair[1])
		}
	}
	if strings.Count(string(dump), "Wants: fencefs-storage.target") < 2 {
		t.Error("the server and the unit do not both start fencefs-storage.target, without which its ordering has no effect")
	}
}

// TestAppArmorRuleCoversOnlyTheDomainsOwnSockets compiles the rule inside a profile of libvirt's, and loads nothing.
func TestAppArmorRuleCoversOnlyTheDomainsOwnSockets(t *testing.T) {
	t.Parallel()
	rule, err := os.ReadFile("../../packaging/libvirt/apparmor")
	require.NoError(t, err)
	command := newToolCommand(t, "apparmor_parser", "--skip-kernel-load", "--skip-cache", "--dump=rule-exprs")
	command.Stdin = strings.NewReader("profile libvirt-" + guestUUID + " flags=(attach_disconnected) {\n" + string(rule) + "}\n")
	output, err := command.CombinedOutput()
	match := regexp.MustCompile(`aare: /\S+\s+->\s+(\S+)`).FindSubmatch(output)
	if err != nil || match == nil {
		t.Fatalf("apparmor_parser: %v\n%s", err, output)
	}
	pattern := regexp.MustCompile("^" + string(match[1]) + "$")
	for path, expected := range map[string]bool{
		formatDomainSocketPath(guestUUID):                               true,
		formatDomainSocketPath(strings.Replace(guestUUID, "1", "9", 1)): false,
		"/run/fencefs/nbd.d/disk.sock":                                  false,
		"/run/fencefs/nbd.sock":                                         false,
	} {
		if pattern.MatchString(path) != expected {
			t.Errorf("the rule %s matches %s: %t, expected %t", pattern, path, !expected, expected)
		}
	}
}

func TestFailedHookEndsNoRunningGuest(t *testing.T) {
	t.Parallel()
	script, err := os.ReadFile("../../packaging/libvirt/hook")
	require.NoError(t, err)
	for operation, mustFail := range map[string]bool{
		"migrate": true, "restore": true, "start": true, "prepare": false, "started": false, "reconnect": false, "stopped": false, "release": false,
	} {
		err := newToolCommand(t, "sh", "-c", strings.ReplaceAll(string(script), "/usr/bin/fencefs", "/bin/false"), "hook", "vm", operation).Run()
		if (err != nil) != mustFail {
			t.Errorf("with a failing program, operation %q has error %v", operation, err)
		}
	}
}
