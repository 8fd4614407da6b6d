package agent

import (
	"errors"
	"fmt"
	"slices"

	"github.com/prometheus/procfs"

	"github.com/fencefs/fencefs/internal/vhostuser"
)

// checkSharing implements vhostuser.Options.CheckSharing. QEMU 7.2, under any name, also passes the file of a backend with share=off.
// The guest's stores then miss that file, so a write from that memory would save other data. Only a memfd is shared by default.
func (p peer) checkSharing(address uint64, kind vhostuser.FileKind) error {
	isSharedByDefault := kind == vhostuser.FileSealedMemfd || kind == vhostuser.FileUnsealedMemfd && !p.isSystemQEMU // libblkio sets no seal.
	var mappings []*procfs.ProcMap
	process, err := procfs.NewProc(p.PID)
	if err == nil {
		mappings, err = process.ProcMaps()
	}
	switch {
	case err != nil && !isSharedByDefault:
		return fmt.Errorf("cannot confirm that its backend has share=on (%w); use a sealed memory-backend-memfd, or give the agent CAP_SYS_PTRACE", err)
	case err != nil && p.hasPrivateMemfd:
		return errors.New("QEMU's command line has a memory-backend-memfd with share=off; give every backend share=on")
	case slices.ContainsFunc(mappings, func(m *procfs.ProcMap) bool {
		return uint64(m.StartAddr) <= address && address < uint64(m.EndAddr) && !m.Perms.Shared && m.Inode != 0
	}):
		return errors.New("the front end has a private mapping of it; give its backend share=on")
	}
	return nil
}
