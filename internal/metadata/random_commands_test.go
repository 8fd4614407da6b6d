package metadata

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
)

// commandGenerator draws log entries that mostly refer to what a state contains, in any order.
type commandGenerator struct {
	*State
	random     *rand.Rand
	entryCount int
}

func newCommandGenerator(state *State, seed uint64) *commandGenerator {
	return &commandGenerator{State: state, random: rand.New(rand.NewPCG(seed, 0))}
}

// drawElement returns the zero value for an empty list.
func drawElement[T any](g *commandGenerator, list ...T) (element T) {
	if len(list) > 0 {
		element = list[g.random.IntN(len(list))]
	}
	return element
}

// isDrawn is true once in count calls.
func (g *commandGenerator) isDrawn(count int) bool { return g.random.IntN(count) == 0 }

func (g *commandGenerator) drawName(prefix string, count int) string {
	return fmt.Sprint(prefix, g.random.IntN(count))
}

func (g *commandGenerator) drawOffset() base.FileOffset {
	return base.FileOffset(g.random.IntN(12)) * drawElement[base.FileOffset](g, base.BlockSize, 64<<10, mebibyte/2)
}

func (g *commandGenerator) drawRange() base.FileRange {
	return base.NewRange(g.drawOffset(), base.BlockSize+uint64(g.drawOffset())/3)
}

func (g *commandGenerator) drawRangeOrWholeFile() base.FileRange {
	return drawElement(g, g.drawRange(), base.WholeFile())
}

func (g *commandGenerator) drawAnswers(file base.FileID) (answers Answers) {
	for _, id := range g.attachments.Keys(file) {
		if g.hasRoles() && g.isDrawn(4) {
			answers.Live = append(answers.Live, id)
		} else if g.hasRoles() {
			answers.Silent = append(answers.Silent, id)
		}
	}
	return answers
}

// weightedCommand is a command, and how often it is drawn.
type weightedCommand struct {
	weight int
	encode func(Header) []byte // Nil if the cluster version does not enable the command.
}

func weighCommand[R any](g *commandGenerator, weight int, command Command[R]) weightedCommand {
	if g.CheckEnabled(command) != nil {
		return weightedCommand{}
	}
	return weightedCommand{weight, func(header Header) []byte { return Encode(header, command) }}
}

// drawEntry returns the next log entry.
func (g *commandGenerator) drawEntry() []byte {
	g.entryCount++
	client, file := drawElement(g, g.clients.Values()...), drawElement(g, g.files.Values()[1:]...)
	header := Header{Time: Timestamp(g.entryCount)}
	if sessions := g.sessions.Values(client.ID); len(sessions) > 0 && g.isDrawn(2) {
		header.Request = RequestID{Session: sessions[0].ID, Sequence: uint32(g.entryCount)}
	}
	commands := slices.Concat(g.listClusterCommands(file), g.listClientCommands(client), g.listFileCommands(client, file), g.listImageCommands(client, file), g.listLayerCommands(file))
	totalWeight := 0
	for _, command := range commands {
		totalWeight += command.weight
	}
	for remaining := g.random.IntN(totalWeight); ; commands = commands[1:] {
		remaining -= commands[0].weight
		if remaining < 0 {
			return commands[0].encode(header)
		}
	}
}

func (g *commandGenerator) listClusterCommands(file File) []weightedCommand {
	unit, unitName := drawElement(g, g.units.Values()...), g.drawName("unit", 3)
	return []weightedCommand{
		weighCommand(g, 1, BeginTerm{Term: g.last.Term + 1}),
		weighCommand(g, 10, AddUnit{UnitSpec{Name: unitName, Size: drawElement[uint64](g, 8, 32) * mebibyte}, []Replica{{Name: unitName}}}),
		weighCommand(g, 40, ActivateUnit{Unit: unit.ID}),
		weighCommand(g, 30, MarkZeroed{Unit: unit.ID, Ranges: g.ListDirtyRanges(unit.ID, 8, unit.Size)}),
		weighCommand(g, 50, ConfirmFence{Unit: unit.ID, Keys: g.fences.Keys()}),
		weighCommand(g, 20, ConfirmFences{[]ConfirmFence{{Unit: unit.ID, Keys: g.fences.Keys()}, {Unit: file.HomeUnit, Keys: g.fences.Keys()}}}),
		weighCommand(g, 4, DrainUnit{Unit: unit.ID, Draining: g.isDrawn(3)}),
		weighCommand(g, 3, RemoveUnit{Unit: unit.ID}),
		weighCommand(g, 10, BeginRelocation{File: file.ID, Unit: unit.ID, MaxBytes: mebibyte, Destination: drawElement(g, 0, unit.ID)}),
		weighCommand(g, 20, EndRelocation{File: drawElement(g, g.relocations.Keys()...), Commit: !g.isDrawn(3)}),
		weighCommand(g, 5, ReclaimFile{File: drawElement(g, g.deletedFiles.Keys()...)}),
	}
}

func (g *commandGenerator) listClientCommands(client Client) []weightedCommand {
	identity := ClientIdentity{Host: g.drawName("host", 3), Owner: "owner", Verifier: Verifier{byte(g.entryCount / 300)}}
	identity.Stock = identity.Host == "host2"
	return []weightedCommand{
		weighCommand(g, 5, PutHost{Name: "host2", Stock: true, InitiatorName: "iqn.2027-01.test:host2"}),
		weighCommand(g, 20, ExchangeID{ClientIdentity: identity}),
		weighCommand(g, 30, CreateSession{Client: client.ID, Host: client.Host, Sequence: 1, SlotCount: 1}),
		weighCommand(g, 2, ExpireClient{Client: client.ID}),
		weighCommand(g, 8, BeginFence{Key: client.Key}),
		weighCommand(g, 20, RenewKey{Client: client.ID}),
	}
}

func (g *commandGenerator) drawRequester(client Client, file File) Requester {
	own := slices.DeleteFunc(g.attachments.Values(file.ID), func(attachment Attachment) bool { return attachment.Client != client.ID })
	return Requester{Client: client.ID, Attachment: drawElement(g, own...).ID, Resume: !client.Stock && g.isDrawn(6)}
}

func (g *commandGenerator) drawOpen(client Client, file File) Open {
	return drawElement(g, slices.DeleteFunc(g.opens.Values(file.ID), func(open Open) bool { return open.Client != client.ID })...)
}

func (g *commandGenerator) listFileCommands(client Client, file File) []weightedCommand {
	requester, open, name := g.drawRequester(client, file), g.drawOpen(client, file), g.drawName("file", 4)
	layout, _ := g.FindLayout(client.ID, file.ID)
	grant := GetLayout{
		Requester: requester, File: file.ID, Mode: drawElement(g, base.IOModeRead, base.IOModeReadWrite, base.IOModeReadWrite),
		Required: g.drawRange(), Range: g.drawRangeOrWholeFile(), MaxExtents: drawElement(g, 0, 0, 1, 3),
		IncludeHoles: !client.Stock, SkipAllocation: !client.Stock && g.isDrawn(4),
	}
	if client.Stock && g.hasRoles() {
		grant.PageSize, grant.Required = base.BlockSize, AlignToBlocks(grant.Required)
	}
	placement := Placement{ExtentSize: drawElement[uint64](g, 0, 64<<10), Striped: g.isDrawn(3)}
	size := uint64(g.drawOffset()) + drawElement[uint64](g, 0, 8*mebibyte, 8*mebibyte)
	return []weightedCommand{
		weighCommand(g, 15, CreateImage{Directory: RootID, Name: name, Size: size, Shared: g.isDrawn(3), Placement: placement}),
		weighCommand(g, 3, Remove{Directory: RootID, Name: name, Force: g.isDrawn(3)}),
		weighCommand(g, 3, Rename{SourceDirectory: RootID, SourceName: name, TargetDirectory: RootID, TargetName: g.drawName("file", 4)}),
		weighCommand(g, 40, OpenFile{
			Client: client.ID, File: file.ID, Owner: g.drawName("owner", 3), Access: drawElement(g, ShareRead, ShareBoth, ShareBoth), Answers: g.drawAnswers(file.ID),
		}),
		weighCommand(g, 5, DowngradeOpen{Client: client.ID, File: file.ID, StateID: open.StateID, Access: ShareRead}),
		weighCommand(g, 30, CloseFile{Client: client.ID, File: file.ID, StateID: open.StateID}),
		weighCommand(g, 5, LockRange{Client: client.ID, File: file.ID, StateID: open.StateID, Owner: "locker", Range: g.drawRange(), Exclusive: true}),
		weighCommand(g, 120, grant),
		weighCommand(g, 20, CommitLayout{Client: client.ID, File: file.ID, Ranges: layout.Write.Intersect(g.drawRange())}),
		weighCommand(g, 90, ReturnLayout{Client: client.ID, File: file.ID, Range: g.drawRangeOrWholeFile(), Mode: drawElement(g, base.IOModeAny, base.IOModeAny, base.IOModeReadWrite)}),
		weighCommand(g, 40, PrepareWrite{Requester: requester, File: file.ID, Range: g.drawRange(), SkipAllocation: g.isDrawn(5)}),
		weighCommand(g, 10, PrepareWrite{Requester: requester, File: file.ID, Range: grant.Required, IsAllocation: true}),
		weighCommand(g, 20, Deallocate{Requester: requester, File: file.ID, Range: g.drawRange()}),
		weighCommand(g, 5, SetAttributes{Requester: requester, File: file.ID, Attributes: Attributes{Size: &size}}),
		weighCommand(g, 5, SetAttributes{Requester: requester, File: file.ID, Attributes: Attributes{ModifyTime: new(Timestamp(1))}}),
		weighCommand(g, 20, FinishTruncation{File: file.ID, IsZeroed: !g.isDrawn(4)}),
		weighCommand(g, 2, BeginAppend{File: file.ID}),
		weighCommand(g, 1, AbandonAppend{File: file.ID}),
		weighCommand(g, 20, CleanTail{File: file.ID, Tail: file.Tail}),
		weighCommand(g, 3, WatchFile{File: file.ID}),
		weighCommand(g, 8, ResizeImage{File: file.ID, Size: size, AllowShrink: true, Force: g.hasRoles() && g.isDrawn(2)}),
	}
}

func (g *commandGenerator) listImageCommands(client Client, file File) []weightedCommand {
	attachment, open, answers := drawElement(g, g.attachments.Values(file.ID)...), g.drawOpen(client, file), g.drawAnswers(file.ID)
	owner := g.drawName("owner", 3)
	commands := []weightedCommand{
		weighCommand(g, 4, PinImage{File: file.ID, Pinned: g.isDrawn(4)}),
		weighCommand(g, 8, MoveImage{File: file.ID, Host: g.drawName("host", 3), Force: g.hasRoles() && g.isDrawn(2)}),
		weighCommand(g, 20, TakeImage{Requester: g.drawRequester(client, file), File: file.ID, Answers: answers}),
		weighCommand(g, 20, ReleaseAttachment{File: file.ID, Attachment: attachment.ID, Force: g.isDrawn(2)}),
		weighCommand(g, 5, RevokeExpiredDestinations{File: file.ID, Holder: file.Image.Writer}),
		weighCommand(g, 2, RevokeAttachments{File: file.ID}),
		weighCommand(g, 5, RecordHandoff{File: file.ID, Attachment: attachment.ID}),
		weighCommand(g, 3, RecordRun{Client: client.ID, File: file.ID, Owner: owner, Run: GuestRun{1, 2, 3}}),
		weighCommand(g, 2, RecordGuestSize{File: file.ID, Attachment: attachment.ID, Size: 4096}),
		weighCommand(g, 2, RecordGuestDisks{GuestID: owner, Disks: []base.GuestDisk{{Name: "disk", Identity: base.DiskIdentity{File: file.ID}}}}),
		weighCommand(g, 2, AllowRestore{File: file.ID}),
		weighCommand(g, 2, UseRestorePermission{File: file.ID, Host: client.Host, Owner: owner}),
		weighCommand(g, 2, RecordTableLoad{File: file.ID, Attachment: attachment.ID}),
		weighCommand(g, 2, ConfirmReplay{File: file.ID, Attachment: attachment.ID, FenceCount: attachment.FenceCount}),
		weighCommand(g, 10, StartDestination{File: file.ID, Attachment: attachment.ID}),
		weighCommand(g, 3, RefuseDestination{File: file.ID, Attachment: attachment.ID}),
	}
	if client.Stock { // It cannot call the companion program.
		return commands
	}
	intent, legacyWeight := Intent{IsGuest: g.isDrawn(2), IsIncoming: g.isDrawn(2), RequireWritable: g.isDrawn(2)}, 60
	if g.hasRoles() {
		legacyWeight = 5
	}
	intent.RequireConsistentReads = !intent.IsGuest && !intent.IsIncoming && g.GetClusterVersion() >= base.ClusterVersion7 && g.isDrawn(2)
	return append(commands,
		weighCommand(g, legacyWeight, AttachImage{Client: client.ID, File: file.ID, Owner: owner, Open: open.StateID}),
		weighCommand(g, 80, OpenAttachment{Client: client.ID, File: file.ID, Owner: owner, Open: open.StateID, MustResume: g.isDrawn(4), Intent: intent, Answers: answers}),
		weighCommand(g, 40, ForgetAttachment{Client: client.ID, File: file.ID, Owner: owner}),
	)
}
