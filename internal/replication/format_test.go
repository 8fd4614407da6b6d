package replication_test

import (
	"os"
	"testing"
)

// The directory holds 40 commands of a single server: some in a snapshot, the rest in the log.
func TestOpenFormatVersion1(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	c.checkError(os.CopyFS(c.servers[0].config.DataDirectory, os.DirFS("testdata/version1")))
	c.startServers(c.servers...)
	if s, _ := c.waitForLeader(); len(s.state.getCommands()) != 40 {
		t.Errorf("restored %d commands, expected 40", len(s.state.getCommands()))
	}
}
