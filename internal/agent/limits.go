package agent

import (
	"os"

	"golang.org/x/sys/unix"
)

const (
	maxConnectionCount = 4096
	maxAttachmentCount = 8192
	maxSocketCount     = 4096
	// An image's own socket gets a small share of the agent, so that one guest cannot exhaust it.
	maxSocketConnectionCount = 8
	maxSocketAttachmentCount = 64

	// The sizes of the pools of nbd.MemoryBudget. The reserve exceeds what the connections of one image's socket can hold.
	sharedMemorySize  = 256 << 20
	reserveMemorySize = 384 << 20
)

// limits bounds what clients can multiply.
type limits struct{ connectionCount, attachmentCount, socketCount int }

// computeLimits lowers the limits until an eighth of RLIMIT_NOFILE remains for
// the cluster's connections. An attachment holds a pidfd and a retention log.
func computeLimits() (limits, error) {
	var descriptors unix.Rlimit
	err := unix.Getrlimit(unix.RLIMIT_NOFILE, &descriptors)
	return limits{
		connectionCount: int(min(maxConnectionCount, descriptors.Cur/2)),
		attachmentCount: int(min(maxAttachmentCount, descriptors.Cur/8)),
		socketCount:     int(min(maxSocketCount, descriptors.Cur/8)),
	}, os.NewSyscallError("getrlimit", err)
}
