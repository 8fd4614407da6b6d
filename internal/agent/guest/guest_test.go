package guest

import (
	"slices"
	"strings"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/require"
)

const testFingerprint = 0x1234

var (
	nbdRoot   = Request{Name: "root"}
	vhostRoot = Request{Name: "root", IsVhostUser: true, HasVhostDevice: true}
	nbdBase   = Request{Name: "base", IsReadOnly: true}
	nbdShared = Request{Name: "shared"}

	rootDisk   = base.GuestDisk{Name: "root", IsWritable: true, Identity: base.DiskIdentity{File: 1}}
	baseDisk   = base.GuestDisk{Name: "base", Identity: base.DiskIdentity{File: 2}}
	sharedDisk = base.GuestDisk{Name: "shared", Identity: base.DiskIdentity{File: 3}}
)

type imageChange func(*Image)

// newImage returns the image of disk, which attachment 5 of a guest has written before it ended.
func newImage(disk base.GuestDisk, changes ...imageChange) Image {
	var image Image
	image.Identity, image.IsShared, image.HasHadGuest, image.Generation = disk.Identity, disk == sharedDisk, true, base.Generation{Number: 3, Writer: 5}
	image.Attachment = 9
	for _, change := range changes {
		change(&image)
	}
	return image
}

func setLiveMember(image *Image)  { image.HasLiveMember, image.IsOpen = true, true }
func setOpen(image *Image)        { image.IsOpen = true }
func setUnused(image *Image)      { image.HasHadGuest = false }
func setPermission(image *Image)  { image.IsRestoreAllowed = true }
func setHandoff(image *Image)     { image.Fingerprint = testFingerprint }
func setNewRings(image *Image)    { image.Fingerprint = initialFingerprint }
func replaceFile(image *Image)    { image.Identity.File += 10 }
func shrinkFile(image *Image)     { image.Identity.ResetStamp++ }
func restoreCluster(image *Image) { image.History++ }

func setGeneration(number uint64, writer base.AttachmentID) imageChange {
	return func(image *Image) { image.Generation = base.Generation{Number: number, Writer: writer} }
}

func setRecord(disks ...base.GuestDisk) imageChange {
	return func(image *Image) { image.GuestDisks = disks }
}

func newGuestIn(phase Phase) Guest { return Guest{ID: "vm", Phase: phase} }

// newManagedGuest loads the managed save of attachment 5, which had joined attachment 4 in generation 2.
func newManagedGuest(view View) Guest {
	g := newGuestIn(Restoring)
	for _, disk := range []base.GuestDisk{rootDisk, sharedDisk} {
		g.SavedDisks = append(g.SavedDisks, Disk{GuestDisk: disk, View: view, Generation: base.Generation{Number: 2, Writer: 1}, Attachment: 5, Source: 4})
	}
	return g
}

func TestPhaseFollowsFromChannelAndHook(t *testing.T) {
	for _, testCase := range []struct {
		channel  Channel
		kind     StartKind
		expected Phase
	}{
		{ChannelNone, StartUnreported, Running}, {ChannelNone, StartMigration, Running}, {ChannelNone, StartRestore, Running},
		{ChannelLive, StartUnreported, Undetermined}, {ChannelLive, StartMigration, Announced},
		{ChannelLive, StartBoot, Restoring}, {ChannelLive, StartRestore, Restoring},
		{ChannelStream, StartUnreported, Restoring}, {ChannelStream, StartMigration, Restoring},
	} {
		if actual := New("vm", testCase.channel, Domain{Start: Start{Kind: testCase.kind}}).Phase; actual != testCase.expected {
			t.Errorf("%+v has phase %d", testCase, actual)
		}
	}
}

func TestDecide(t *testing.T) {
	undetermined, restoring, managed := newGuestIn(Undetermined), newGuestIn(Restoring), newManagedGuest(ViewCurrent)
	for name, testCase := range map[string]struct {
		guest           Guest
		request         Request
		image           Image
		expected        Verdict
		expectedRefusal string
	}{
		"boot":                               {Guest{}, nbdRoot, newImage(rootDisk, replaceFile, setRecord(rootDisk)), OpenFresh, ""},
		"hot plug":                           {newGuestIn(Loaded), vhostRoot, newImage(rootDisk), OpenFresh, ""},
		"declared":                           {restoring, Request{Name: "root", IsDeclared: true}, newImage(rootDisk), OpenDeclared, ""},
		"libvirt migration":                  {newGuestIn(Announced), nbdRoot, Image{}, OpenJoining, ""},
		"migration":                          {undetermined, nbdRoot, newImage(rootDisk, setLiveMember, setPermission), OpenJoining, ""},
		"migration without a UUID":           {Guest{Phase: Undetermined}, nbdRoot, newImage(rootDisk, setLiveMember), 0, "-uuid"},
		"storage migration":                  {undetermined, nbdRoot, newImage(rootDisk, setUnused), 0, `"root//incoming"`},
		"storage migration of a second disk": {newGuestIn(Migrating), nbdRoot, newImage(rootDisk, setUnused), OpenFresh, ""},
		"second storage migration":           {undetermined, nbdRoot, newImage(rootDisk), 0, `"root//incoming"`},
		"recreated image":                    {undetermined, nbdRoot, newImage(rootDisk, setUnused, replaceFile, setRecord(rootDisk)), 0, "replaced"},
		"shared disk is now an image":        {undetermined, nbdShared, newImage(rootDisk, setUnused, setRecord(sharedDisk)), 0, "replaced"},
		"plugged vhost-user image":           {undetermined, Request{Name: "root", IsVhostUser: true}, newImage(rootDisk, setUnused), 0, "attach --incoming"},
		"unused vhost-user image":            {undetermined, vhostRoot, newImage(rootDisk, setUnused), 0, "no live source"},
		"second disk has no source":          {newGuestIn(Migrating), nbdRoot, newImage(rootDisk), 0, "no live source"},

		"NBD save":                 {restoring, nbdRoot, newImage(rootDisk, setHandoff, setRecord(rootDisk)), 0, "'fencefs image allow-restore root'"},
		"NBD save beside a member": {restoring, nbdRoot, newImage(rootDisk, setLiveMember), 0, "in use"},
		"save on an unused image":  {restoring, nbdRoot, newImage(rootDisk, setUnused), 0, "allow-restore"},
		"permitted save":           {restoring, nbdRoot, newImage(rootDisk, replaceFile, setRecord(rootDisk), setPermission), OpenPermitted, ""},
		"rings":                    {restoring, vhostRoot, newImage(rootDisk, setHandoff), OpenByRings, ""},
		"rings through defer":      {undetermined, vhostRoot, newImage(rootDisk, setHandoff), OpenByRings, ""},
		"rings beside a member":    {restoring, vhostRoot, newImage(rootDisk, setLiveMember), OpenByRings, ""},
		"no handoff":               {restoring, vhostRoot, newImage(rootDisk), 0, "allow-restore"},
		"handoff with new rings":   {restoring, vhostRoot, newImage(rootDisk, setNewRings), 0, "allow-restore"},
		"rings of an earlier run":  {restoring, vhostRoot, newImage(rootDisk, setHandoff, setRecord(baseDisk)), 0, "allow-restore"},

		"managed save after a write":       {managed, nbdRoot, newImage(rootDisk), OpenManagedSave, ""},
		"managed save without a write":     {managed, nbdRoot, newImage(rootDisk, setGeneration(2, 1)), OpenManagedSave, ""},
		"managed save after a late source": {managed, nbdRoot, newImage(rootDisk, setGeneration(3, 4)), OpenManagedSave, ""},
		"source has resumed":               {managed, nbdRoot, newImage(rootDisk, setGeneration(4, 4)), 0, "has been written"},
		"another writer":                   {managed, nbdRoot, newImage(rootDisk, setGeneration(3, 6)), 0, "has been written"},
		"another writer of rings":          {managed, vhostRoot, newImage(rootDisk, setGeneration(3, 6), setHandoff), 0, "has been written"},
		"managed save on another file":     {managed, nbdRoot, newImage(rootDisk, replaceFile), 0, "replaced"},
		"managed save in another history":  {managed, nbdRoot, newImage(rootDisk, restoreCluster), 0, "allow-restore"},
		"managed save of a refused guest":  {newManagedGuest(ViewUnverified), nbdRoot, newImage(rootDisk), 0, "allow-restore"},
		"disk is now a backing image":      {managed, Request{Name: "root", IsReadOnly: true}, newImage(rootDisk), OpenManagedSave, ""},
		"written backing image":            {managed, Request{Name: "root", IsReadOnly: true}, newImage(rootDisk, setGeneration(3, 6)), 0, "allow-restore"},
		"managed save with a shared disk":  {managed, nbdShared, newImage(sharedDisk, setGeneration(8, 8)), OpenManagedSave, ""},
		"managed save with a shrunk disk":  {managed, nbdShared, newImage(sharedDisk, shrinkFile), 0, "shrunk"},

		"recorded read-only disk":          {restoring, nbdBase, newImage(baseDisk, setRecord(rootDisk, baseDisk)), OpenByIdentity, ""},
		"needless permission":              {managed, nbdShared, newImage(sharedDisk, setPermission), OpenPermitted, ""},
		"unrecorded read-only disk":        {restoring, nbdBase, newImage(baseDisk, setRecord(rootDisk), setOpen), 0, `allow-restore base', also for "root"`},
		"replaced read-only disk":          {undetermined, nbdBase, newImage(baseDisk, setRecord(rootDisk, baseDisk), replaceFile, setOpen), 0, "base//readonlyincoming"},
		"only a shared disk":               {restoring, nbdShared, newImage(sharedDisk, setRecord(sharedDisk), setOpen), 0, "allow-restore"},
		"migration with a shared disk":     {undetermined, nbdShared, newImage(sharedDisk, setLiveMember), OpenJoining, ""},
		"shared disk of another guest":     {undetermined, nbdShared, newImage(sharedDisk, setOpen), 0, "no live source"},
		"replaced during a libvirt run":    {newGuestIn(Announced), nbdBase, newImage(baseDisk, setRecord(baseDisk), replaceFile), 0, "replaced"},
		"shared disk without a source":     {undetermined, nbdShared, newImage(sharedDisk, setRecord(sharedDisk)), 0, "no live source"},
		"read-only disk follows its image": {newGuestIn(Migrating), nbdBase, newImage(baseDisk), OpenJoining, ""},
	} {
		verdict, err := testCase.guest.Decide(testCase.request, testCase.image)
		if verdict != testCase.expected || (err == nil) != (testCase.expectedRefusal == "") || err != nil && !strings.Contains(err.Error(), testCase.expectedRefusal) {
			t.Errorf("%s: verdict %d and error %v, expected %d and %q", name, verdict, err, testCase.expected, testCase.expectedRefusal)
		}
	}
}

func TestAdmitDecidesAgainAfterTheOpen(t *testing.T) {
	for name, testCase := range map[string]struct {
		guest          Guest
		request        Request
		verdict        Verdict
		image          Image
		expectedPhase  Phase
		expectedAccess Access
	}{
		"joined":                          {newGuestIn(Undetermined), vhostRoot, OpenJoining, newImage(rootDisk, setLiveMember), Migrating, Inherited},
		"NBD source has ended":            {newGuestIn(Undetermined), nbdRoot, OpenJoining, newImage(rootDisk), Undetermined, Refused},
		"vhost-user source has ended":     {newGuestIn(Undetermined), vhostRoot, OpenJoining, newImage(rootDisk, setHandoff), Restoring, Unverified},
		"libvirt source has ended":        {newGuestIn(Announced), vhostRoot, OpenJoining, newImage(rootDisk, setHandoff), Announced, Unverified},
		"stream beside a member":          {newGuestIn(Restoring), vhostRoot, OpenByRings, newImage(rootDisk, setLiveMember), Restoring, Unverified},
		"permission has ended":            {newGuestIn(Restoring), vhostRoot, OpenPermitted, newImage(rootDisk, setHandoff), Restoring, Refused},
		"written before the open":         {newManagedGuest(ViewCurrent), nbdRoot, OpenManagedSave, newImage(rootDisk, setGeneration(4, 6)), Restoring, Refused},
		"managed save":                    {newManagedGuest(ViewCurrent), vhostRoot, OpenManagedSave, newImage(rootDisk), Restoring, Inherited},
		"declared disk without a source":  {newGuestIn(Undetermined), Request{Name: "root", IsDeclared: true}, OpenDeclared, newImage(rootDisk), Undetermined, Verified},
		"disk of a guest that has booted": {Guest{}, vhostRoot, OpenFresh, newImage(rootDisk), Running, Verified},
	} {
		next, access, err := testCase.guest.Admit(testCase.request, testCase.verdict, testCase.image)
		if next.Phase != testCase.expectedPhase || access != testCase.expectedAccess || (err != nil) != (access == Refused) {
			t.Errorf("%s: phase %d, access %d and error %v, expected %d and %d", name, next.Phase, access, err, testCase.expectedPhase, testCase.expectedAccess)
		}
	}
}

func TestPendingDiskFollowsTheWritableOne(t *testing.T) {
	pending, _, err := newGuestIn(Undetermined).Admit(nbdBase, OpenJoining, newImage(baseDisk, setOpen))
	require.NoError(t, err)
	pending, _, err = pending.Admit(nbdBase, OpenFresh, newImage(baseDisk, setOpen)) // A second open is no evidence.
	require.NoError(t, err)
	if disks := pending.ListRecordedDisks(); disks != nil {
		t.Errorf("a guest that may load saved memory records %v", disks)
	}
	if _, _, err := pending.Admit(vhostRoot, OpenByRings, newImage(rootDisk, setHandoff)); err == nil || !strings.Contains(err.Error(), "allow-restore base") {
		t.Errorf("saved memory with an unrecorded disk has error %v", err)
	}
	migrating, _, err := pending.Admit(vhostRoot, OpenJoining, newImage(rootDisk, setLiveMember))
	require.NoError(t, err)
	if disks := migrating.ListRecordedDisks(); !slices.Equal(disks, []base.GuestDisk{baseDisk, rootDisk}) {
		t.Errorf("a migrating guest records %v", disks)
	}
}

func TestUnusedImageIsNoDiskOfSavedMemory(t *testing.T) {
	pending, _, err := newGuestIn(Undetermined).Admit(Request{Name: "data", IsVhostUser: true, IsDeclared: true}, OpenFresh, newImage(baseDisk, setUnused))
	require.NoError(t, err)
	if _, _, err := pending.Admit(vhostRoot, OpenByRings, newImage(rootDisk, setHandoff)); err == nil || !strings.Contains(err.Error(), "allow-restore data") {
		t.Errorf("saved memory with an unused image has error %v", err)
	}
	if disks := pending.RecordRun().ListRecordedDisks(); len(disks) != 1 {
		t.Errorf("after a hot plug the guest records %v", disks)
	}
}

func TestSharedDiskDependsOnAWritableDiskOfTheSameMemory(t *testing.T) {
	admit := func(g Guest, request Request, verdict Verdict, image Image) Guest {
		g, _, err := g.Admit(request, verdict, image)
		require.NoError(t, err)
		return g
	}
	admitShared := func(g Guest) Guest {
		return admit(g, nbdShared, OpenByIdentity, newImage(sharedDisk, setRecord(rootDisk, sharedDisk)))
	}
	dependent := admitShared(newGuestIn(Restoring))
	unverified := admit(dependent, vhostRoot, OpenByRings, newImage(rootDisk, setHandoff))
	for name, testCase := range map[string]struct {
		guest    Guest
		expected View
	}{
		"no writable disk": {dependent.RecordRun(), ViewDependent},
		"hot-plugged disk": {admit(dependent.FinishLoading(), vhostRoot, OpenFresh, newImage(rootDisk)).RecordAccess("root", Verified), ViewDependent},
		"unchecked rings":  {unverified.FinishLoading(), ViewDependent},
		"refused rings":    {unverified.RecordAccess("root", Refused), ViewDependent},
		"admitted rings":   {unverified.FinishLoading().RecordAccess("root", Verified), ViewCurrent},
		"later disk":       {admit(dependent, nbdRoot, OpenPermitted, newImage(rootDisk, setPermission)), ViewCurrent},
		"earlier disk":     {admitShared(admit(newGuestIn(Restoring), nbdRoot, OpenPermitted, newImage(rootDisk, setPermission))), ViewCurrent},
	} {
		if actual := testCase.guest.GetView("shared"); actual != testCase.expected {
			t.Errorf("%s: the view is %d, expected %d", name, actual, testCase.expected)
		}
	}
}

func TestCheckRings(t *testing.T) {
	const otherFingerprint = testFingerprint + 1
	for _, testCase := range []struct {
		access           Access
		actual, expected uint64
		next             Access
	}{
		{Verified, initialFingerprint, testFingerprint, Verified},
		{Verified, testFingerprint, unknownFingerprint, Verified},
		{Verified, otherFingerprint, testFingerprint, Refused},
		{Inherited, testFingerprint, testFingerprint, Verified},
		{Inherited, initialFingerprint, testFingerprint, Verified},
		{Inherited, testFingerprint, initialFingerprint, Refused},
		{Unverified, testFingerprint, testFingerprint, Verified},
		{Unverified, otherFingerprint, testFingerprint, Refused},
		{Unverified, initialFingerprint, testFingerprint, Refused},
		{Unverified, initialFingerprint, initialFingerprint, Refused},
		{Unverified, testFingerprint, unknownFingerprint, Refused},
		{Refused, testFingerprint, testFingerprint, Refused},
	} {
		if next := testCase.access.CheckRings(testCase.actual, testCase.expected); next != testCase.next {
			t.Errorf("%+v gives state %d", testCase, next)
		}
	}
}

func TestReleaseRecordsOnlyTheSaveOfThatRun(t *testing.T) {
	earlier := Domain{Start: Start{Kind: StartBoot}, ManagedSave: ManagedSave{"earlier", []Disk{{GuestDisk: baseDisk}}}}
	ended := Guest{Disks: []Disk{{GuestDisk: rootDisk}}}
	for name, testCase := range map[string]struct {
		isSaved                bool
		digest, loadedDigest   string
		expectedSavedDiskNames string
	}{
		"new save":            {true, "new", "new", "root"},
		"another file":        {true, "new", "earlier", ""},
		"unknown file":        {false, "", "", ""},
		"removed save":        {false, "", "earlier", ""},
		"save of another run": {false, "stale", "stale", ""},
		"failed start":        {false, "earlier", "earlier", "base"},
		"placed save":         {false, "new", "new", ""},
	} {
		domain := earlier
		if testCase.isSaved {
			domain = NewSavedDomain(ended, testCase.digest)
		}
		domain = domain.Release(testCase.digest)
		domain.Announcement = StartRestore
		names := ""
		for _, disk := range New("vm", ChannelLive, domain.BeginStart(testCase.loadedDigest)).SavedDisks {
			names += disk.Name
		}
		if names != testCase.expectedSavedDiskNames {
			t.Errorf("%s: the saved disks are %q, expected %q", name, names, testCase.expectedSavedDiskNames)
		}
	}
}

func TestMigrationSourceIsKnownOnlyUntilTheGuestRuns(t *testing.T) {
	for kind, expected := range map[StartKind]base.AttachmentID{StartMigration: 5, StartUnreported: 0} {
		image := newImage(rootDisk, setLiveMember, func(image *Image) { image.Source = 5 })
		g, _, err := New("id", ChannelLive, Domain{Start: Start{Kind: kind}}).Admit(nbdRoot, OpenJoining, image)
		require.NoError(t, err)
		if before, after := g.FinishLoading().GetMigrationSource("root"), g.RecordRun().GetMigrationSource("root"); before != expected || after != 0 {
			t.Errorf("start kind %d: the source is %d before the first write and %d after it, expected %d and 0", kind, before, after, expected)
		}
	}
}
