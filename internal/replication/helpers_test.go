package replication_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"

	"github.com/fencefs/fencefs/internal/base"
)

// commandList is a state machine that appends each command and returns its index.
type commandList struct {
	mutex      sync.Mutex
	commands   []string
	isVersion1 bool
}

func (l *commandList) Apply(commands ...[]byte) (indexes []any) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, command := range commands {
		indexes, l.commands = append(indexes, len(l.commands)), append(l.commands, string(command))
	}
	return indexes
}

func (l *commandList) getCommands() []string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clip(l.commands)
}

func (l *commandList) Snapshot() io.WriterTo {
	encoded, _ := json.Marshal(l.getCommands())
	return bytes.NewReader(encoded)
}

func (l *commandList) Restore(snapshot io.Reader) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.commands = nil
	return json.NewDecoder(snapshot).Decode(&l.commands)
}

// GetClusterVersion is 2, unless isVersion1 is set and the command "version 2" has not been applied.
func (l *commandList) GetClusterVersion() base.ClusterVersion {
	if l.isVersion1 && !slices.Contains(l.getCommands(), "version 2") {
		return base.ClusterVersion1
	}
	return base.ClusterVersion2
}

// ListMarkWindows returns the windows of the commands "window UNIT FIRST LAST".
func (l *commandList) ListMarkWindows() map[base.UnitID]base.MarkWindow {
	windows := map[base.UnitID]base.MarkWindow{}
	for _, command := range l.getCommands() {
		if arguments, isWindow := strings.CutPrefix(command, "window "); isWindow {
			var unit base.UnitID
			var window base.MarkWindow
			_, _ = fmt.Sscan(arguments, &unit, &window.First, &window.Last) // A test formats them.
			windows[unit] = window
		}
	}
	return windows
}

func hasPrefix(commands, prefix []string) bool {
	return len(commands) >= len(prefix) && slices.Equal(commands[:len(prefix)], prefix)
}
