package agent

import (
	"log/slog"
	"os"
	"strings"
	"testing"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/agent/guest"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/daemon"
	"github.com/fencefs/fencefs/internal/require"
)

const testUUID = "aaaaaaaa-2222-3333-4444-555555555555"

func newTestGuestTable(t *testing.T) *guestTable {
	return loadGuestTable(&daemon.Node{Node: config.Node{DataDirectory: t.TempDir(), RuntimeDirectory: t.TempDir()}, Logger: slog.Default()})
}

// newTestPeer returns this process with another command line.
func newTestPeer(t *testing.T, commandLine string) peer {
	identity, err := identifyProcess(os.Getpid())
	require.NoError(t, err)
	return peer{process: identity, program: classifyProgram(strings.Split(commandLine, " "))}
}

func TestRoleFollowsFromTagAndCommandLine(t *testing.T) {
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
		{"qemu-system-aarch64 -incoming defer", "incoming", client.OpenOptions{Guest: true, Incoming: true}},
		{"qemu-system-x86_64 -incoming defer", "readonly1", client.OpenOptions{ReadOnly: true}},
	} {
		if actual := newOpenOptions(newTestPeer(t, testCase.commandLine), testCase.tag); actual != testCase.expected {
			t.Errorf("%q with tag %q has %+v, expected %+v", testCase.commandLine, testCase.tag, actual, testCase.expected)
		}
	}
}

func TestChannelFollowsFromTheCommandLine(t *testing.T) {
	for value, expected := range map[string]guest.Phase{
		"defer": guest.Undetermined, "tcp:0:4444": guest.Undetermined, "unix:/run/migration": guest.Undetermined,
		"file:/save": guest.Restoring, "exec:cat": guest.Restoring, "fd:7": guest.Restoring, "channel-type=main,addr.transport=file": guest.Restoring,
	} {
		if actual := newTestGuestTable(t).getGuest(newTestPeer(t, "/usr/bin/kvm --incoming "+value)).Phase; actual != expected {
			t.Errorf("-incoming %s has phase %d, expected %d", value, actual, expected)
		}
	}
}

func TestOnlyAStartThatLibvirtReportsAsAMigrationMayJoinAGuest(t *testing.T) {
	destination := newTestPeer(t, "qemu-system-x86_64 -incoming defer -uuid "+testUUID)
	for events, expected := range map[string]guest.Phase{
		"migrate start":               guest.Announced,
		"restore start migrate start": guest.Announced,
		"restore start release":       guest.Undetermined, // Not libvirt's QEMU.
		"migrate start migrate":       guest.Announced,
		"start":                       guest.Restoring,
		"restore start":               guest.Restoring,
		"migrate restore start":       guest.Restoring,
		"restore migrate start":       guest.Restoring,
		"migrate start start":         guest.Restoring,
		"restore start migrate":       guest.Restoring,
	} {
		guests := newTestGuestTable(t)
		for event := range strings.FieldsSeq(events) {
			require.NoError(t, guests.applyDomainEvent(DomainReport{UUID: testUUID, Event: DomainEvent(event)}))
		}
		if actual := guests.getGuest(destination).Phase; actual != expected {
			t.Errorf("after %q the phase is %d, expected %d", events, actual, expected)
		}
	}
}

func TestManagedSaveOutlastsAReboot(t *testing.T) {
	guests, save := newTestGuestTable(t), guest.ManagedSave{Digest: "digest", Disks: make([]guest.Disk, 1)}
	domain := guest.Domain{Start: guest.Start{Kind: guest.StartMigration}, ManagedSave: save}
	require.NoError(t, guests.domains.save(domainRecord{UUID: testUUID, BootID: "earlier", Domain: &domain}))
	qemu := newTestPeer(t, "qemu-system-x86_64 -incoming defer -uuid "+testUUID)
	if phase := guests.getGuest(qemu).Phase; phase != guest.Undetermined {
		t.Errorf("a start of the earlier boot gives phase %d", phase)
	}
	for _, event := range []DomainEvent{DomainRestoring, DomainStarting} {
		require.NoError(t, guests.applyDomainEvent(DomainReport{UUID: testUUID, Event: event, SaveDigest: save.Digest}))
	}
	if count := len(guests.getGuest(qemu).SavedDisks); count != 1 {
		t.Errorf("the guest has %d saved disks, expected 1", count)
	}
}

func TestRecordsOfThePreviousReleaseKeepTheirMeaning(t *testing.T) {
	destination := newTestPeer(t, "qemu-system-x86_64 -incoming defer -uuid "+testUUID)
	for record, expected := range map[domainRecord]guest.Phase{{}: guest.Restoring, {IsMigration: true}: guest.Announced, {IsMigrationAnnounced: true}: guest.Announced} {
		guests := newTestGuestTable(t)
		record.UUID, record.BootID = testUUID, destination.BootID
		require.NoError(t, guests.domains.save(record))
		if record.IsMigrationAnnounced {
			require.NoError(t, guests.applyDomainEvent(DomainReport{UUID: testUUID, Event: DomainStarting}))
		}
		if actual := guests.getGuest(destination).Phase; actual != expected {
			t.Errorf("%+v gives phase %d, expected %d", record, actual, expected)
		}
	}
	for record, expected := range map[attachmentRecord]guest.Access{
		{}: guest.Verified, {IsRefused: true}: guest.Refused, {IsOutdated: true, ExpectedFingerprint: 7}: guest.Refused,
		{ExpectedFingerprint: 7}: guest.Unverified, {ExpectedFingerprint: 7, AdmitsNewRings: true}: guest.Inherited,
		{ExpectedFingerprint: 7, Access: guest.Inherited}: guest.Inherited,
	} {
		if actual := record.convertFlags().Access; actual != expected {
			t.Errorf("%+v has access %d, expected %d", record, actual, expected)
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
