package rawsocket

import "golang.org/x/sys/unix"

// Progress is a sample of the byte counts of a TCP connection. The zero value shows no progress.
type Progress struct {
	// queuedEnd is what acknowledged will be once the peer has all that was written before the sample.
	acknowledged, queuedEnd uint64
}

// GetProgress returns the zero value unless c is an open TCP connection.
func (c *Conn) GetProgress() (progress Progress) {
	_ = c.Control(func(descriptor uintptr) {
		info, infoErr := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		queuedSize, queueErr := unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ)
		if infoErr == nil && queueErr == nil {
			progress = Progress{info.Bytes_acked, info.Bytes_acked + uint64(queuedSize)}
		}
	})
	return progress
}

// IsDrainingSince reports whether the peer has acknowledged some, but not all, of what was queued at previous.
// A message written since is then still on its way. The kernel of a stopped process acknowledges all at once, or nothing.
func (p Progress) IsDrainingSince(previous Progress) bool {
	return previous.acknowledged < p.acknowledged && p.acknowledged < previous.queuedEnd
}

// IsKnown reports whether the sample is of an open TCP connection that has sent something.
func (p Progress) IsKnown() bool { return p != Progress{} }

// HasDelivered reports whether the peer's kernel has acknowledged all that was queued at previous.
func (p Progress) HasDelivered(previous Progress) bool {
	return p.IsKnown() && p.acknowledged >= previous.queuedEnd
}
