package agent

import (
	"os"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/vhostuser"
)

func TestUnsealedMemoryNeedsEvidenceOfSharing(t *testing.T) {
	const missingPID = 1 << 30
	file, err := unix.MemfdCreate("memory", unix.MFD_CLOEXEC)
	require.NoError(t, err)
	defer func() { _ = unix.Close(file) }()
	qemu, other := program{isSystemQEMU: true}, program{}
	for _, testCase := range []struct {
		pid, flags int
		program    program
		kind       vhostuser.FileKind
		isRefused  bool
	}{
		{os.Getpid(), unix.MAP_SHARED, qemu, vhostuser.FileOrdinary, false},
		{os.Getpid(), unix.MAP_SHARED, program{isSystemQEMU: true, hasPrivateMemfd: true}, vhostuser.FileSealedMemfd, false},
		{os.Getpid(), unix.MAP_PRIVATE, qemu, vhostuser.FileOrdinary, true},
		{os.Getpid(), unix.MAP_PRIVATE, qemu, vhostuser.FileSealedMemfd, true},
		{os.Getpid(), unix.MAP_PRIVATE, other, vhostuser.FileOrdinary, true},
		{missingPID, unix.MAP_SHARED, qemu, vhostuser.FileOrdinary, true},
		{missingPID, unix.MAP_SHARED, qemu, vhostuser.FileUnsealedMemfd, true},
		{missingPID, unix.MAP_SHARED, qemu, vhostuser.FileSealedMemfd, false},
		{missingPID, unix.MAP_SHARED, other, vhostuser.FileOrdinary, true},
		{missingPID, unix.MAP_SHARED, other, vhostuser.FileUnsealedMemfd, false},
		{missingPID, unix.MAP_PRIVATE, program{hasPrivateMemfd: true}, vhostuser.FileUnsealedMemfd, true},
	} {
		memory, err := unix.Mmap(file, 0, 4096, unix.PROT_READ, testCase.flags)
		require.NoError(t, err)
		p := peer{process: process{PID: testCase.pid}, program: testCase.program}
		if err = p.checkSharing(uint64(uintptr(unsafe.Pointer(&memory[0]))), testCase.kind); (err != nil) != testCase.isRefused {
			t.Errorf("%+v: checkSharing returned %v", testCase, err)
		}
		require.NoError(t, unix.Munmap(memory))
	}
}
