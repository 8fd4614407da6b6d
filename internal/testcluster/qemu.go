package testcluster

import (
	"fmt"
	"os/exec"
	"strings"
	"sync"
)

// getReconnectOption tells the releases apart as the manual does: QEMU 9.2 has added reconnect-ms, and 10.2 has removed reconnect.
var getReconnectOption = sync.OnceValue(func() string {
	help, _ := exec.Command("qemu-system-x86_64", "-help").Output() // The test's start of QEMU reports a failure.
	if strings.Contains(string(help), "reconnect-ms") {
		return "reconnect-ms=1000"
	}
	return "reconnect=1"
})

// FormatVhostChardev returns the value of the installed QEMU's -chardev for a vhost-user socket.
func FormatVhostChardev(id, socketPath string) string {
	return fmt.Sprintf("socket,id=%s,%s,path=%s", id, getReconnectOption(), socketPath)
}
