package agent

import (
	"errors"
	"path/filepath"
	"strings"

	"github.com/fencefs/fencefs/client"
)

// New rings have no fingerprint that identifies a save, so only the time of that save can admit them, as over NBD (safety rule 8).

// openVhostDisk first opens with the time of the guest's save. If the servers refuse that time, the rings' fingerprint decides alone.
func (c *connection) openVhostDisk(key attachmentKey, options client.OpenOptions) (*attachment, error) {
	attachments := c.server.attachments
	if options.MayBeIncoming && attachments.findAttachment(key) == nil {
		save, err := c.server.guests.findSaveTimes(c.peer, key, c.socket.Path, readProvenSaveTimes)
		if err == nil && save.SaveTime.After(unprovenSaveTime) {
			datedOptions := options
			datedOptions.SaveTime, datedOptions.SaveClockTime = save.SaveTime, save.SaveClockTime
			if a, err := attachments.addConnection(openRequest{key, c, datedOptions}); !errors.Is(err, client.ErrNoHandoff) {
				return a, err
			}
		}
	}
	return attachments.addConnection(openRequest{key, c, options})
}

// isHotPlugged reports whether each vhost-user disk on the peer's command line has another socket than that of c.
func (c *connection) isHotPlugged() bool {
	commandLine, err := readCommandLine(c.peer.PID)
	paths := c.socket.table.listWritableVhostPaths(commandLine)
	if err != nil || strings.Count(commandLine, "vhost-user-blk") > len(paths) {
		return false
	}
	for _, path := range paths {
		if !strings.Contains(c.socket.Path, filepath.Base(path)) { // Its name may end with that of c's socket.
			commandLine = strings.ReplaceAll(commandLine, path, "\x00")
		}
	}
	return !strings.Contains(commandLine, filepath.Base(c.socket.Path))
}
