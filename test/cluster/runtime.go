package cluster

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// runtimeEdit inserts text after the only occurrence of anchor in a file of GOROOT/src.
type runtimeEdit struct{ path, anchor, text string }

// runtimeEdits adapt the Go runtime of the child process; see journal/decisions/virtual-time-cluster.md.
var runtimeEdits = []runtimeEdit{
	// The daemons hold mutexes across network and disk waits. Without this edit, a second
	// goroutine that waits for such a mutex stops the virtual clock, and so the wait never ends.
	{"runtime/runtime2.go", "var isIdleInSynctest = [len(waitReasonStrings)]bool{",
		"waitReasonSyncMutexLock: true, waitReasonSyncRWMutexRLock: true, waitReasonSyncRWMutexLock: true,"},

	// The others make a seed replay. Each choice of the runtime inside the bubble comes from
	// one SplitMix64 sequence, and no decision depends on the real clock.
	{"runtime/rand.go", "var readRandomFailed bool", `
		var bubbleRandomState uint64
		//go:nosplit
		func drawBubbleRandom() uint64 {
			bubbleRandomState += 0x9e3779b97f4a7c15
			x := bubbleRandomState
			x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
			x = (x ^ x>>27) * 0x94d049bb133111eb
			return x ^ x>>31
		}`},
	{"runtime/rand.go", "globalRand.state.Init(*seed)", "; globalRand.state.Init([32]byte{})"},
	{"runtime/rand.go", "func rand() uint64 {", "if getg().bubble != nil { return drawBubbleRandom() }"},
	{"runtime/select.go", "j := cheaprandn(uint32(norder + 1))", "; if getg().bubble != nil { j = randn(uint32(norder + 1)) }"},
	{"runtime/time.go", "t.rand = cheaprand()", "; t.rand = uint32(drawBubbleRandom())"},
	{"runtime/sema.go", "func internal_sync_nanotime() int64 {", "if bubble := getg().bubble; bubble != nil { return bubble.now }"},
	{"runtime/proc.go", "func retake(now int64) uint32 {", "if bubbleRandomState != 0 { return 0 }"},
	// The runtime's own goroutines run at real times. They must neither reorder the others nor draw a number.
	{"runtime/proc.go", "if pp.schedtick%61 == 0 &&", " bubbleRandomState == 0 &&"},
	// Without preemption, this draw is what varies the order of runnable goroutines.
	{"runtime/proc.go", "func runqput(pp *p, gp *g, next bool) {", `
		if waker := getg().m.curg; bubbleRandomState != 0 {
			next = next && gp.bubble != nil && waker != nil && waker.bubble != nil && drawBubbleRandom()&1 == 0
		}`},
	// A context cancels its children in the order of a map, which depends on their addresses.
	{"context/context.go", "type cancelCtx struct {", "orderedChildren []canceler"},
	{"context/context.go", "p.children[child] = struct{}{}", "; p.orderedChildren = append(p.orderedChildren, child)"},
	{"context/context.go", "close(d)\n\t}", `
		for _, child := range c.orderedChildren {
			if _, isChild := c.children[child]; isChild { child.cancel(false, err, cause) }
		}`},
}

// writeRuntimeOverlay stores edited copies of the runtime's files in directory, and returns the file for 'go build -overlay'.
func writeRuntimeOverlay(goRoot, directory string) (overlayPath string, err error) {
	replacements := map[string]string{}
	for _, edit := range runtimeEdits {
		originalPath, copyPath := filepath.Join(goRoot, "src", edit.path), filepath.Join(directory, filepath.Base(edit.path))
		sourcePath := originalPath
		if replacements[originalPath] != "" {
			sourcePath = copyPath
		}
		source, err := os.ReadFile(sourcePath)
		if err != nil {
			return "", err
		}
		if count := strings.Count(string(source), edit.anchor); count != 1 {
			return "", fmt.Errorf("%s has %d occurrences of %q, expected 1; adapt runtimeEdits to this Go release", originalPath, count, edit.anchor)
		}
		if err := os.WriteFile(copyPath, []byte(strings.Replace(string(source), edit.anchor, edit.anchor+edit.text, 1)), 0o600); err != nil {
			return "", err
		}
		replacements[originalPath] = copyPath
	}
	overlay, _ := json.Marshal(map[string]any{"Replace": replacements}) // Strings always encode.
	overlayPath = filepath.Join(directory, "overlay.json")
	return overlayPath, os.WriteFile(overlayPath, overlay, 0o600)
}
