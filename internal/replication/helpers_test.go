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

func (l *commandList) Apply(command []byte) any {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.commands = append(l.commands, string(command))
	return len(l.commands) - 1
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
