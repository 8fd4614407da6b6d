package rawsocket

import "os"

// Watch calls handleEvent once, and again after each event of a non-blocking eventfd or timerfd, until file is closed.
// The network poller is edge-triggered, so the file is never read. Events may be merged, and calls may be spurious.
func Watch(file *os.File, handleEvent func()) error {
	raw, err := file.SyscallConn()
	if err != nil {
		return err
	}
	return raw.Read(func(uintptr) bool {
		handleEvent()
		return false
	})
}
