package simulation

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
)

// queryTimeout is how long a member may take to answer. It is short, so that live hosts are often fenced too.
const queryTimeout = callTimeout / 4

// intents are those of a tool, a guest and a migration's destination. Most opens are migrations, or few images would move.
var intents = []metadata.Intent{{}, {IsGuest: true}, {IsGuest: true, IsIncoming: true}, {IsGuest: true, MayBeIncoming: true}}

func (h *host) getOwner(name string) string { return fmt.Sprint("guest", h.attachmentOwners[name]) }

// endUser makes the process that uses a file exit. The next operation starts another.
func (c *client) endUser(name string) {
	c.forgetExtents(c.handles[name].file, base.WholeFile())
	delete(c.handles, name)
	c.host.attachmentOwners[name]++
}

// attachImage opens or resumes the attachment of the image's present user.
func (c *client) attachImage(name string, file base.FileID) (handle, error) {
	c.returnRecalledLayouts()
	command := metadata.OpenAttachment{Client: c.id, File: file, Owner: c.host.getOwner(name), Intent: drawElement(c.simulation, intents)}
	attachment, err := sendWithAnswers(c, file, func(answers metadata.Answers) metadata.Command[metadata.Attachment] {
		command.Answers = answers
		return command
	})
	opened := handle{file: file, attachment: attachment.ID, viewTime: c.now}
	if err == nil {
		c.record("opened as "+attachment.Role.String(), c.name, name)
	}
	if attachment.Role == metadata.RoleDestination {
		opened.viewTime = notSaved
	}
	return opened, err
}

// takeImage takes an image for a candidate whose write has failed with metadata.ErrMembersUnknown.
func (c *client) takeImage(block target) error {
	_, err := sendWithAnswers(c, block.file, func(answers metadata.Answers) metadata.Command[metadata.None] {
		return metadata.TakeImage{Requester: block.requester, File: block.file, Answers: answers}
	})
	return err
}

// sendWithAnswers has the leader ask the members of file, and then apply a command with their answers.
// They are separate calls, so that the answers are often outdated.
func sendWithAnswers[R any](c *client, file base.FileID, newCommand func(metadata.Answers) metadata.Command[R]) (result R, err error) {
	answers, err := callLeader(c, func(l *leader, t *task) (metadata.Answers, error) { return l.askMembers(t, file), nil })
	if err != nil {
		return result, err
	}
	return sendCommand(c, file, newCommand(answers))
}

// askMembers releases the members that have ended, and fences those that do not answer.
func (l *leader) askMembers(t *task, file base.FileID) (answers metadata.Answers) {
	ownership := l.state.GetOwnership(file)
	for _, member := range ownership.ListAttachments(metadata.Role.MayRunGuest) {
		h := l.hosts[slices.IndexFunc(l.hosts, func(h *host) bool { return h.name == member.Host })]
		isLive, err := await(t, queryTimeout, func(complete func(bool, error)) {
			l.send(h.client.process, func() {
				isLive := h.getOwner(ownership.Name) == member.Owner
				h.client.send(l.process, func() { complete(isLive, nil) })
			})
		})
		switch {
		case err != nil:
			memberClient, _ := l.state.FindAttachmentClient(member)
			_ = submit(l, t, metadata.BeginFence{Key: memberClient.Key, Cause: "silent member"}) // The command that follows checks it.
			answers.Silent = append(answers.Silent, member.ID)
		case isLive:
			answers.Live = append(answers.Live, member.ID)
		default:
			release := l.holdFile(t, file)
			_ = submit(l, t, metadata.ReleaseAttachment{File: file, Attachment: member.ID, Force: true}) // The same.
			release()
		}
	}
	return answers
}

// isRefusal reports whether err ends the user of a file.
func isRefusal(err error) bool {
	refusals := []error{metadata.ErrOwnershipLost, metadata.ErrStaleFile, metadata.ErrNotAttached, metadata.ErrLiveMember}
	return slices.ContainsFunc(refusals, func(refusal error) bool { return errors.Is(err, refusal) })
}

// checkView verifies that no other attachment has saved a write to the image of saved
// that began after viewTime, when the writer of saved may have read the image.
func (c *checker) checkView(saved *write, viewTime time.Duration) {
	for index := range blocksPerFile {
		for _, other := range c.writes[blockAddress{saved.file, index}] {
			if other.attachment != saved.attachment && other.startTime > viewTime && other.saveTime < saved.startTime {
				c.reportFailure("%s was saved from a view of %s, which the %s has outdated", saved, viewTime, other)
			}
		}
	}
}
