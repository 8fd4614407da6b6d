package replication_test

import (
	"bytes"
	"encoding/json"
	"io"
	"slices"
	"sync"
)

// commandList is a state machine that appends each command and returns its index.
type commandList struct {
	mutex    sync.Mutex
	commands []string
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

func hasPrefix(commands, prefix []string) bool {
	return len(commands) >= len(prefix) && slices.Equal(commands[:len(prefix)], prefix)
}
