package coordinator

import (
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/testcluster"
)

func TestDeletionOnAUnitOutOfServiceKeepsENOSPC(t *testing.T) {
	f := newFixture(t, testcluster.Options{UnitCount: 2}, func(config *Config) { config.MaxWait = 5 * blockedTime })
	deleted, silentUnit := f.createWrittenFile("deleted")
	file, _ := f.createWrittenFile("file")
	filler, writer := f.createFile("filler"), f.addHost("writer")
	f.waitForZeroing()
	f.check(f.AllocateRange(t.Context(), Requester{Requester: writer.Requester}, filler, base.NewRange[base.FileOffset](0, f.Clone().GetPoolSpace().Free())))
	node := f.getPrimaryNode(deleted)
	node.Kill()
	apply(f, metadata.SuspendUnit{Unit: silentUnit})

	apply(f, metadata.Remove{Directory: metadata.RootID, Name: "deleted"})
	time.Sleep(blockedTime)
	f.requireError(writer.writeMediated(file, Segment{1 << 30, newBlock(1)}), metadata.ErrNoSpace)
	f.check(node.Start())
	f.waitUntil("the file is reclaimed", func(state *metadata.State) bool { return state.GetPoolSpace().Free() > 0 })
}
