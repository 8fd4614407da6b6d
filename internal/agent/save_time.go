package agent

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/fencefs/fencefs/client"
)

// NBD shows neither that a guest is saved nor which save is restored. The only evidence
// that a restored guest's view is current is the time of its save (safety rule 8).

// unknownSaveTime precedes 1970 on every clock; see client.OpenOptions.SaveTime.
var unknownSaveTime = time.Date(1900, time.January, 1, 0, 0, 0, 0, time.UTC)

// outputRedirectionPattern matches a file that a shell command only writes. It does not match the operator <>.
var outputRedirectionPattern = regexp.MustCompile(`\s[0-9&]?>>?\s*['"]?[^\s'"<>|;&()]+`)

// findSaveTimes dates the save of a QEMU with -incoming that opens key through the socket at socketPath.
// readTimes dates a file that the command line names.
func (g *guestTable) findSaveTimes(p peer, key attachmentKey, socketPath string, readTimes func(string, fs.FileInfo) SaveTimes) (SaveTimes, error) {
	commandLine, err := readCommandLine(p.PID)
	// Saved memory has no view of a disk that is plugged in later.
	isColdPlugged := strings.Contains(commandLine, filepath.Base(socketPath)) && (key.SocketPath != "" || strings.Contains(commandLine, key.Image))
	if err != nil || !isColdPlugged || g.isStartedByMigration(p.uuid) {
		return SaveTimes{}, err
	}
	if domain, err := g.domains.load(p.uuid); err == nil && isCurrentBoot(domain.BootID) && !domain.SaveTime.IsZero() {
		return domain.SaveTimes, nil
	}
	var saveTimes, otherFileTimes []SaveTimes
	for _, path := range listIncomingPaths(p.PID, commandLine) {
		switch info, err := os.Stat(path); {
		case err != nil || !info.Mode().IsRegular() || info.Mode()&0o111 != 0:
		case !mayBeSave(path, info):
			otherFileTimes = append(otherFileTimes, readTimes(path, info))
		default:
			saveTimes = append(saveTimes, readTimes(path, info))
		}
	}
	if len(saveTimes) == 0 {
		saveTimes = otherFileTimes
	}
	if len(saveTimes) == 0 {
		return SaveTimes{SaveTime: unknownSaveTime}, nil
	}
	return slices.MinFunc(saveTimes, SaveTimes.Compare), nil
}

// checkUnattachedSave refuses a shared or read-only disk to saved memory that has the view of another image.
func (a *attachment) checkUnattachedSave(c *connection) error {
	guests := c.server.guests
	if _, wasAdmitted := guests.admittedDisks.Load(a.key); wasAdmitted || !guests.mayBeIncoming(c.peer) || c.isSaveDeclaredCurrent(a.key.Tag) {
		return nil
	}
	save, err := guests.findSaveTimes(c.peer, a.key, c.conn.LocalAddr().String(), ReadSaveTimes)
	if err != nil || save.SaveTime.IsZero() {
		return err
	}
	err = a.file.Load().CheckNaming(a.table.ctx, save.getLatestTime())
	if errors.Is(err, client.ErrNoHandoff) {
		return fmt.Errorf("image %q has been replaced or shrunk since this guest's memory was saved, at %s; "+
			"boot the guest afresh or, if the content is the same, use the export name %q, or over vhost-user the --incoming sockets of its writable disks",
			a.key.Image, save.getBestTime().Format(time.RFC3339), a.key.Image+tagSeparator+a.key.Tag+string(RoleIncoming))
	}
	if err == nil {
		guests.recordAdmission(a.key)
	}
	return err
}

// isSaveDeclaredCurrent also considers the other sockets of a vhost-user guest, because a read-only one cannot have a second role.
func (c *connection) isSaveDeclaredCurrent(tag string) bool {
	if c.socket == nil || c.socket.Protocol != ProtocolVhostUser || c.socket.Role != RoleReadOnly {
		return RoleIncoming.isDeclaredBy(strings.TrimPrefix(tag, string(RoleReadOnly)))
	}
	commandLine, _ := readCommandLine(c.peer.PID) // findSaveTimes reports a failure.
	return slices.ContainsFunc(c.socket.table.listWritableVhostPaths(commandLine), func(path string) bool {
		socket := c.socket.table.findSocket(path)
		return socket != nil && socket.Role == RoleIncoming
	})
}

func (g *guestTable) recordAdmission(key attachmentKey) {
	g.admittedDisks.Range(func(other, peer any) bool {
		if peer, ok := peer.(process); ok && peer.hasExited() {
			g.admittedDisks.Delete(other)
		}
		return true
	})
	g.admittedDisks.Store(key, key.Peer)
}

// listIncomingPaths returns the paths that the value of -incoming may refer to.
func listIncomingPaths(pid int, commandLine string) (paths []string) {
	_, remainder, _ := strings.Cut(commandLine, "-incoming\x00")
	uri, _, _ := strings.Cut(remainder, "\x00")
	switch scheme, address, _ := strings.Cut(uri, ":"); scheme {
	case "fd":
		return []string{fmt.Sprintf("/proc/%d/fd/%s", pid, address)}
	case "file":
		path, _, _ := strings.Cut(address, ",offset=")
		paths = []string{path}
	case "exec":
		paths = strings.FieldsFunc(outputRedirectionPattern.ReplaceAllString(address, " "), func(character rune) bool { return strings.ContainsRune(` '"<|;`, character) })
	}
	for index, path := range paths {
		if !filepath.IsAbs(path) {
			paths[index] = fmt.Sprintf("/proc/%d/cwd/%s", pid, path)
		}
	}
	return paths
}

func explainRefusedRestore(image string, save SaveTimes) error {
	reason := fmt.Sprintf("has been used since this guest's memory was saved, at %s, or no host has reported a run at that time",
		save.getBestTime().Format(time.RFC3339))
	if save.SaveTime.Equal(unknownSaveTime) {
		reason = "has had a guest, and the agent cannot find the file of this guest's saved memory to tell whether it is outdated"
	} else if save.SaveTime.Equal(unprovenSaveTime) {
		reason = "may have been written since this guest's memory was saved: the save has no readable clock, which needs an uncompressed x86 guest with '-rtc clock=host'"
	} else {
		reason += " (copy a save with 'cp -p')"
	}
	return fmt.Errorf("image %q %s; boot the guest afresh or, if nothing has written the image since the save, use the export name %q",
		image, reason, image+tagSeparator+string(RoleIncoming))
}
