package agent

import (
	"log/slog"
	"os"
	"strings"
	"testing"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/daemon"
	"github.com/fencefs/fencefs/internal/require"
)

const testUUID = "aaaaaaaa-2222-3333-4444-555555555555"

func newTestGuestTable(t *testing.T) *guestTable {
	return newGuestTable(&daemon.Node{Node: config.Node{DataDirectory: t.TempDir(), RuntimeDirectory: t.TempDir()}, Logger: slog.Default()})
}

// newTestPeer returns this process with another command line.
func newTestPeer(t *testing.T, commandLine string) peer {
	identity, err := identifyProcess(os.Getpid())
	require.NoError(t, err)
	return peer{process: identity, program: classifyProgram(strings.Split(commandLine, " "))}
}

func TestRoleFollowsFromTagAndCommandLine(t *testing.T) {
	guests := newTestGuestTable(t)
	for _, testCase := range []struct {
		commandLine, tag string
		expected         client.OpenOptions
	}{
		{"", "", client.OpenOptions{}},
		{"/usr/bin/qemu-img convert -incoming x", "copy", client.OpenOptions{}},
		{"qemu-storage-daemon", "guest7", client.OpenOptions{Guest: true}},
		{"fio", "incoming-2", client.OpenOptions{Incoming: true}},
		{"/usr/bin/qemu-system-x86_64 -m 2G -uuid", "", client.OpenOptions{Guest: true}},
		{"/usr/libexec/qemu-kvm --uuid " + strings.ToUpper(testUUID), "", client.OpenOptions{Guest: true, GuestID: testUUID}},
		{"/usr/bin/kvm --incoming defer", "", client.OpenOptions{Guest: true, MayBeIncoming: true}},
		{"qemu-system-aarch64 -incoming defer", "incoming", client.OpenOptions{Guest: true, Incoming: true}},
		{"qemu-system-x86_64 -incoming defer", "readonly1", client.OpenOptions{ReadOnly: true}},
	} {
		if actual := guests.chooseOpenOptions(newTestPeer(t, testCase.commandLine), testCase.tag); actual != testCase.expected {
			t.Errorf("%q with tag %q has %+v, expected %+v", testCase.commandLine, testCase.tag, actual, testCase.expected)
		}
	}
}

func TestOnlyAStartThatLibvirtReportsAsAMigrationMayJoinAGuest(t *testing.T) {
	destination := newTestPeer(t, "qemu-system-x86_64 -incoming defer -uuid "+testUUID)
	for events, isMigration := range map[string]bool{
		"migrate start":               true,
		"restore start migrate start": true,
		"restore start release":       true, // Not libvirt's QEMU.
		"migrate start migrate":       true,
		"start":                       false,
		"restore start":               false,
		"migrate restore start":       false,
		"migrate start start":         false,
		"restore start migrate":       false,
	} {
		guests := newTestGuestTable(t)
		for event := range strings.FieldsSeq(events) {
			require.NoError(t, guests.applyDomainEvent(testUUID, DomainEvent(event), SaveTimes{}))
		}
		if options := guests.chooseOpenOptions(destination, ""); !options.MayBeIncoming || options.Exclusive == isMigration {
			t.Errorf("after %q the options are %+v", events, options)
		}
	}
}

func TestDomainSocketAdmitsOneProcess(t *testing.T) {
	qemu := newTestPeer(t, "qemu-system-x86_64 -uuid "+testUUID)
	unclaimed := socketRecord{Socket: Socket{Domain: testUUID}}
	if _, err := unclaimed.claim(newTestPeer(t, "qemu-system-x86_64")); err == nil {
		t.Error("a QEMU without the domain's UUID was admitted")
	}
	claimed, err := unclaimed.claim(qemu)
	require.NoError(t, err)
	_, err = claimed.claim(qemu)
	require.NoError(t, err)
	qemu.PID++
	if _, err := claimed.claim(qemu); err == nil {
		t.Error("a second process with the domain's UUID was admitted")
	}
}
