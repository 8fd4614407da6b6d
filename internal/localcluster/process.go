package localcluster

import (
	"os/exec"
	"runtime"
	"sync"
	"syscall"
)

// getSpawner returns the queue of a goroutine whose thread lives as long as
// the process. Linux sends the parent-death signal when the forking thread
// exits, and the Go runtime may end any thread that is not locked.
var getSpawner = sync.OnceValue(func() chan<- func() {
	requests := make(chan func())
	go func() {
		runtime.LockOSThread()
		for request := range requests {
			request()
		}
	}()
	return requests
})

// StartChild starts command so that it is killed when this process ends, by
// any means. The child has its own process group, so an interrupt from the
// terminal reaches only this process, which can then stop its children in order.
func StartChild(command *exec.Cmd) error {
	if command.SysProcAttr == nil {
		command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	}
	command.SysProcAttr.Pdeathsig = syscall.SIGKILL
	result := make(chan error)
	getSpawner() <- func() { result <- command.Start() }
	return <-result
}
