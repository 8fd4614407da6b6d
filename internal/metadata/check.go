package metadata

import (
	"fmt"

	"github.com/fencefs/fencefs/internal/base"
)

// maxProblems bounds the report of Check.
const maxProblems = 100

// checker recomputes the invariants of a state from its primary tables.
type checker struct {
	*State
	problems []string
}

// Check returns a description of each broken invariant: leaked or doubly owned
// blocks, overlapping writers, stray keys and dangling references. It reads the
// whole state, so run it on a Clone.
func (s *State) Check() []string {
	c := checker{State: s}
	c.checkNamespace()
	c.checkStorage()
	c.checkLayers()
	c.checkClients()
	c.checkLayouts()
	c.checkTallies()
	c.checkSlots()
	return c.problems
}

func (c *checker) report(format string, arguments ...any) {
	if len(c.problems) < maxProblems {
		c.problems = append(c.problems, fmt.Sprintf(format, arguments...))
	}
}

func (c *checker) checkNamespace() {
	linkCounts := map[base.FileID]uint32{RootID: 2}
	for row := range c.snapshotsByName.All() {
		linkCounts[row.Value]++
	}
	for row := range c.entriesByName.All() {
		file, found := c.files.Get(row.Value.File)
		if name, _ := c.namesByCookie.Get(row.Group, row.Value.Cookie); !found || name != row.Key {
			c.report("entry %q of directory %d has no file or no cookie", row.Key, row.Group)
		}
		linkCounts[file.ID]++
		if file.Type == TypeDirectory {
			linkCounts[file.ID]++
			linkCounts[row.Group]++
			if file.Parent != row.Group {
				c.report("directory %d is in directory %d but has parent %d", file.ID, row.Group, file.Parent)
			}
		}
	}
	if c.entriesByName.Len() != c.namesByCookie.Len() {
		c.report("%d directory entries have %d cookies", c.entriesByName.Len(), c.namesByCookie.Len())
	}
	for id, file := range c.files.All() {
		if file.LinkCount != linkCounts[id] {
			c.report("file %d has link count %d, expected %d", id, file.LinkCount, linkCounts[id])
		}
		if file.LinkCount == 0 && !c.opens.HasGroup(id) {
			c.report("file %d is leaked: it has no name and no open", id)
		}
	}
}

func (c *checker) checkClients() {
	clientCounts := map[string]int{}
	for id, client := range c.clients.All() {
		clientCounts[client.Host]++
		if holder, _ := c.clientsByKey.Get(client.Key); client.Key != 0 && holder != id {
			c.report("key %s of client %d is not live", client.Key, id)
		}
		if count := len(c.stateIDs.Keys(id)); count != client.StateIDCount {
			c.report("client %d counts %d stateids, expected %d", id, client.StateIDCount, count)
		}
	}
	for name, host := range c.hosts.All() {
		if host.ClientCount != clientCounts[name] {
			c.report("host %q counts %d clients, expected %d", name, host.ClientCount, clientCounts[name])
		}
	}
	for key := range c.clientsByKey.All() {
		_, isFenced := c.fences.Get(key)
		if holder, _ := c.FindKeyHolder(key); holder.Key != key || isFenced {
			c.report("live key %s has no client, or is being fenced", key)
		}
	}
	for row := range c.stateIDs.All() {
		if info, _ := c.ResolveStateID(row.Group, StateID{Number: row.Key}); info.Current.Number != row.Key {
			c.report("stateid %d of client %d has no state", row.Key, row.Group)
		}
	}
	for row := range c.opens.All() {
		c.checkReferences("open", row.Value.Client, row.Group)
	}
	for row := range c.locks.All() {
		c.checkReferences("lock", row.Value.Client, row.Group)
	}
	isExpired := map[WriteID]bool{}
	for row := range c.expiredSessions.All() {
		for _, id := range row.Value.Writes {
			_, isExpired[id] = c.files.Get(id.File)
		}
	}
	for row := range c.pendingWrites.All() {
		if !isExpired[row.Value.ID] {
			c.checkReferences("pending write", row.Value.Request.Session.Client(), row.Group)
		}
	}
	for row := range c.lostOpens.All() {
		indexed, _ := c.lostOpensByHost.Get(row.Value.Instance.getHost(), row.Key)
		if _, found := c.files.Get(row.Group); !found || indexed != row.Group || c.lostOpens.Len() != c.lostOpensByHost.Len() {
			c.report("lost open %d of file %d has no file, or does not match its index", row.Key, row.Group)
		}
	}
	for row := range c.attachedClients.All() {
		c.checkReferences("attachment", row.Group, row.Value)
	}
}

func (c *checker) checkReferences(kind string, client base.ClientID, file base.FileID) {
	_, hasClient := c.clients.Get(client)
	if _, hasFile := c.files.Get(file); !hasClient || !hasFile {
		c.report("%s of client %d on file %d has outlived one of them", kind, client, file)
	}
}

func (c *checker) checkLayouts() {
	if c.layouts.Len() != c.layoutsByKey.Len() {
		c.report("%d layouts have %d index entries", c.layouts.Len(), c.layoutsByKey.Len())
	}
	for row := range c.layouts.All() {
		layout := row.Value
		_, isLive := c.clientsByKey.Get(layout.Key)
		if _, isFenced := c.fences.Get(layout.Key); isFenced != layout.Revoked || isLive == layout.Revoked {
			c.report("layout of file %d is held by stray key %s", layout.File, layout.Key)
		}
		file, found := c.findFileOrDeleted(layout.File)
		if !found {
			c.report("key %s has a layout on missing file %d", layout.Key, layout.File)
		}
		if file.IsImage && len(layout.Write) > 0 && layout.Host != file.Image.Host {
			c.report("image %d belongs to host %q, but host %q can write it", file.ID, file.Image.Host, layout.Host)
		}
		c.checkSingleWriter(layout)
	}
	for row := range c.provisional.rows.All() {
		isHeld := false
		for _, layout := range c.layouts.Scan(row.Group) {
			isHeld = isHeld || layout.Write.Covers(row.Value.toExtent(row.Key).Range)
		}
		if !isHeld && !c.canBeOrphan(row.Group, row.Value.toExtent(row.Key).Range) {
			c.report("provisional extent at offset %d of file %d is leaked: no layout covers it", row.Key, row.Group)
		}
	}
}

func (c *checker) checkSingleWriter(writer Layout) {
	for key, other := range c.layouts.Scan(writer.File) {
		for _, r := range writer.Write {
			if key != writer.Key && other.Overlaps(r, base.IOModeAny) {
				c.report("key %s writes bytes %d to %d of file %d, which key %s also holds", writer.Key, r.Start, r.End, writer.File, key)
			}
		}
	}
}
