package guest

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/fencefs/fencefs/internal/base"
	_ "github.com/fencefs/fencefs/internal/propertyseed"
)

// modelImage is an image as the servers keep it. version changes with every write, which they do not see.
type modelImage struct {
	base.ImageEvidence
	version int
	members []base.AttachmentID
}

// modelMemory has the version of each disk that the guest has cached, and the fingerprints of its rings.
type modelMemory struct {
	versions map[string]int
	rings    map[string]uint64
	digest   string
}

func (m modelMemory) clone() modelMemory {
	return modelMemory{maps.Clone(m.versions), maps.Clone(m.rings), m.digest}
}

type modelProcess struct {
	guest       Guest
	memory      modelMemory
	attachments map[string]base.AttachmentID
	accesses    map[string]Access
	stops       map[string]uint64 // The expected fingerprints.
}

// model is one guest whose management never loads a save beside the running guest through a migration's channel, and never overrides a refusal.
type model struct {
	t             *rapid.T
	requests      []Request
	hasHook       bool
	images        map[string]*modelImage
	recordedDisks []base.GuestDisk
	domain        Domain
	running       *modelProcess
	saves         []modelMemory
	managedDigest string
	lastNumber    int
}

func (m *model) issueNumber() int {
	m.lastNumber++
	return m.lastNumber + initialFingerprint
}

func (m *model) replaceImage(name string) {
	m.images[name] = &modelImage{version: m.issueNumber()}
	m.images[name].Identity.File, m.images[name].IsShared = base.FileID(m.issueNumber()), name == "shared"
}

func isWritableRequest(request Request) bool { return !request.IsReadOnly && request.Name != "shared" }

func (m *model) writeImage(image *modelImage, writer base.AttachmentID) {
	if image.version = m.issueNumber(); image.Generation.Writer != writer || writer == 0 {
		image.Generation = base.Generation{Number: image.Generation.Number + 1, Writer: writer}
	}
}

func (m *model) setGuest(p *modelProcess, next Guest) {
	p.guest = next
	disks := next.ListRecordedDisks()
	for _, disk := range disks {
		if index := slices.IndexFunc(m.recordedDisks, disk.IsSameDisk); index < 0 {
			m.recordedDisks = append(slices.Clone(m.recordedDisks), disk)
		} else if m.recordedDisks[index] != disk {
			m.recordedDisks = disks
		}
	}
}

// startProcess returns nil if a disk is refused at its open.
func (m *model) startProcess(channel Channel, start Start, memory modelMemory) *modelProcess {
	if m.hasHook {
		m.domain.Announcement, channel = start.Kind, min(channel, ChannelLive)
		m.domain = m.domain.BeginStart(start.SaveDigest)
	}
	p := &modelProcess{guest: New("vm", channel, m.domain), memory: memory.clone()}
	p.attachments, p.accesses, p.stops = map[string]base.AttachmentID{}, map[string]Access{}, map[string]uint64{}
	for _, request := range rapid.Permutation(m.requests).Draw(m.t, "order") {
		if !m.openDisk(p, request) {
			m.endProcess(p)
			return nil
		}
	}
	if m.hasHook {
		m.domain = m.domain.EndStart()
		m.setGuest(p, p.guest.FinishLoading())
	}
	return p
}

func (m *model) openDisk(p *modelProcess, request Request) bool {
	image := m.images[request.Name]
	evidence := Image{ImageEvidence: image.ImageEvidence}
	evidence.GuestDisks, evidence.IsOpen = m.recordedDisks, m.running != nil
	evidence.HasLiveMember = image.IsShared && m.running != nil
	if len(image.members) > 0 {
		evidence.HasLiveMember, evidence.Source = true, image.members[0]
	}
	verdict, err := p.guest.Decide(request, evidence)
	needsHandoff := request.IsVhostUser && verdict != OpenFresh && !evidence.HasLiveMember
	if err != nil || isWritableRequest(request) && needsHandoff && image.Fingerprint == unknownFingerprint {
		return false
	}
	if isWritableRequest(request) {
		evidence.Attachment, p.stops[request.Name] = base.AttachmentID(m.issueNumber()), initialFingerprint
		if needsHandoff {
			p.stops[request.Name] = image.Fingerprint
		}
		p.attachments[request.Name], image.members = evidence.Attachment, append(image.members, evidence.Attachment)
		image.HasHadGuest, image.Fingerprint = true, unknownFingerprint
	}
	next, access, err := p.guest.Admit(request, verdict, evidence)
	p.accesses[request.Name] = access
	m.setGuest(p, next)
	return err == nil
}

func (m *model) endProcess(p *modelProcess) {
	for _, request := range m.requests {
		image, id := m.images[request.Name], p.attachments[request.Name]
		image.members = slices.DeleteFunc(image.members, func(member base.AttachmentID) bool { return member == id })
		if id != 0 && request.IsVhostUser {
			image.Fingerprint = p.stops[request.Name]
		}
	}
	if m.hasHook {
		m.domain = m.domain.Release(m.managedDigest)
	}
}

// resumeGuest starts the rings, and reports whether every disk serves requests. It fails the test if the guest then has an outdated view.
func (m *model) resumeGuest() bool {
	p, isAdmitted := m.running, true
	for _, request := range m.requests {
		if name := request.Name; request.IsVhostUser && isWritableRequest(request) {
			access := p.accesses[name].CheckRings(p.memory.rings[name], p.stops[name])
			p.accesses[name], isAdmitted = access, isAdmitted && access == Verified
			m.setGuest(p, p.guest.RecordAccess(name, access))
		}
	}
	if !isAdmitted {
		return false
	}
	m.setGuest(p, p.guest.RecordRun())
	for name, version := range p.memory.versions {
		if version != m.images[name].version {
			m.t.Fatalf("the guest runs with version %d of disk %q, which has version %d", version, name, m.images[name].version)
		}
	}
	return true
}

func (m *model) saveMemory() modelMemory {
	save := m.running.memory.clone()
	save.digest = fmt.Sprint(m.issueNumber())
	m.saves = append(m.saves, save)
	return save
}

func (m *model) endGuest() {
	m.endProcess(m.running)
	m.running = nil
}

// isSettled reports whether the guest is verified, and could resume.
func (m *model) isSettled() bool {
	return !slices.ContainsFunc(m.requests, func(request Request) bool {
		p, name := m.running, request.Name
		isAdmitted := p.accesses[name].CheckRings(p.memory.rings[name], p.stops[name]) == Verified
		return !p.accesses[name].MayMigrate() || request.IsVhostUser && !isAdmitted
	})
}

func (m *model) listIdleActions() map[string]func() {
	drawName := func() string { return rapid.SampledFrom(m.requests).Draw(m.t, "disk").Name }
	return map[string]func(){
		"boot": func() {
			memory := modelMemory{versions: map[string]int{}, rings: map[string]uint64{}}
			for name, image := range m.images {
				memory.versions[name], memory.rings[name] = image.version, initialFingerprint
			}
			if m.running = m.startProcess(ChannelNone, Start{}, memory); m.running == nil || !m.resumeGuest() {
				m.t.Fatal("a boot is refused")
			}
		},
		"restore": func() {
			if len(m.saves) > 0 {
				save := rapid.SampledFrom(m.saves).Draw(m.t, "save")
				m.running = m.startProcess(rapid.SampledFrom([]Channel{ChannelLive, ChannelStream}).Draw(m.t, "channel"), Start{StartRestore, save.digest}, save)
			}
		},
		"write by a tool": func() {
			if image := m.images[drawName()]; image.HasHadGuest {
				m.writeImage(image, base.AttachmentID(m.issueNumber()))
				image.Fingerprint = unknownFingerprint
			}
		},
		"shrink": func() {
			image := m.images[drawName()]
			m.writeImage(image, 0)
			image.Identity.ResetStamp, image.Fingerprint = image.Identity.ResetStamp+1, unknownFingerprint
		},
		"replace": func() { m.replaceImage(drawName()) },
	}
}

func (m *model) listRunningActions() map[string]func() {
	return map[string]func(){
		"write": func() {
			request, p := rapid.SampledFrom(m.requests).Draw(m.t, "disk"), m.running
			if name := request.Name; m.resumeGuest() && isWritableRequest(request) {
				m.writeImage(m.images[name], p.attachments[name])
				p.memory.versions[name], p.memory.rings[name] = m.images[name].version, uint64(m.issueNumber())
				p.stops[name] = p.memory.rings[name]
			}
		},
		"suspend to RAM": func() {
			for name := range m.running.memory.rings {
				m.running.memory.rings[name] = initialFingerprint
			}
		},
		"snapshot": func() { m.saveMemory() },
		"destroy":  m.endGuest,
		"managed save": func() {
			isSettled, save := m.isSettled(), m.saveMemory()
			if m.managedDigest = save.digest; m.hasHook {
				m.domain = NewSavedDomain(m.running.guest, save.digest)
			}
			m.endGuest()
			if m.hasHook && rapid.Bool().Draw(m.t, "start") {
				m.running = m.startProcess(ChannelLive, Start{StartRestore, save.digest}, save)
				if isSettled && (m.running == nil || !m.resumeGuest()) {
					m.t.Fatal("a current managed save is refused")
				}
			}
		},
		"migrate": func() {
			if slices.ContainsFunc(slices.Collect(maps.Values(m.running.accesses)), func(access Access) bool { return !access.MayMigrate() }) {
				return
			}
			isSettled := m.isSettled()
			destination := m.startProcess(ChannelLive, Start{Kind: StartMigration}, m.running.memory)
			if destination == nil {
				m.t.Fatal("a live migration is refused at its start")
			}
			destination.stops = m.running.stops
			m.endGuest()
			if m.running = destination; rapid.Bool().Draw(m.t, "resume") && !m.resumeGuest() && isSettled {
				m.t.Fatal("a live migration is refused at its switchover")
			}
		},
	}
}

func TestOnlyCurrentMemoryRunsAndCurrentMemoryMigrates(t *testing.T) {
	for index := range 16 {
		t.Run(fmt.Sprint(index), rapid.MakeCheck(func(t *rapid.T) {
			m := &model{t: t, hasHook: index&8 != 0, images: map[string]*modelImage{}}
			for bit, name := range []string{"root", "data"}[:1+index>>2&1] {
				m.requests = append(m.requests, Request{Name: name, IsVhostUser: index>>bit&1 != 0, HasVhostDevice: index&3 != 0})
			}
			m.requests = append(m.requests, []Request{nbdBase, nbdShared}[:rapid.IntRange(0, 2).Draw(t, "unattached")]...)
			m.requests = m.requests[rapid.SampledFrom([]int{0, 0, 0, len(m.requests) - 1}).Draw(t, "first"):]
			for _, request := range m.requests {
				m.replaceImage(request.Name)
			}
			for range 80 {
				actions := m.listIdleActions()
				if m.running != nil {
					actions = m.listRunningActions()
				}
				actions[rapid.SampledFrom(slices.Sorted(maps.Keys(actions))).Draw(t, "action")]()
			}
		}))
	}
}
