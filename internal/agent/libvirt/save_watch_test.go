package libvirt

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/require"
)

func TestOnlyAWriteOfASecondProcessSpoilsASave(t *testing.T) {
	const libvirtPID, helperPID, otherPID = 10, 11, 12
	link, d := filepath.Join(t.TempDir(), "link"), &WatchedDomain{Name: "vm"}
	require.NoError(t, os.Symlink(d.Name+saveSuffix, link))
	w := saveWatch{byName: map[string]*WatchedDomain{d.Name: d}}
	w.applyEvent(unix.FAN_MODIFY, link, helperPID, libvirtPID)
	w.applyEvent(unix.FAN_MODIFY|unix.FAN_CLOSE_WRITE, link, helperPID, libvirtPID)
	w.applyEvent(unix.FAN_ACCESS|unix.FAN_CLOSE_WRITE, link, otherPID, libvirtPID)
	require.Equal(t, d.save.hasOtherWriter, false)
	w.applyEvent(unix.FAN_MODIFY, link, otherPID, libvirtPID)
	require.Equal(t, d.save.hasOtherWriter, true)
}
