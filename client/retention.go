package client

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/retention"
)

// maxLabelNameLength leaves room for the longest Owner. The name serves only for messages.
const maxLabelNameLength = 1024

// logLabel tells a restarted process whose records a log holds.
type logLabel struct {
	File   base.FileID `json:"file"`
	Name   string      `json:"name"`
	Owners [][]byte    `json:"owners"` // Record.Writer is 1 more than an index.
	// RetentionID is that of the client. It is 0 before format version 3.
	RetentionID base.RetentionID `json:"retention_id,omitempty"`
}

// lockRetentionDirectory creates and locks the directory, and releases the lock of a deleted one.
func (c *Client) lockRetentionDirectory() error {
	directory := c.config.RetentionDirectory
	if directory == "" {
		return nil
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	lock, err := os.Open(directory)
	if err != nil {
		return err
	}
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return errors.Join(fmt.Errorf("retention directory %s is in use by another client: %w", directory, err), lock.Close())
	}
	if deleted := c.retentionLock; deleted != nil {
		err = deleted.Close()
	}
	c.retentionLock = lock
	return err
}

// restoreRetentionDirectory precedes the creation of a file there. It creates the directory
// and its history file again if they have been deleted. That hides no loss: see marker.go.
func (c *Client) restoreRetentionDirectory() error {
	c.retentionMutex.Lock()
	defer c.retentionMutex.Unlock()
	if c.retentionLock == nil {
		return nil
	}
	if _, err := os.Stat(c.getHistoryPath()); err == nil {
		return nil
	}
	locked, _ := c.retentionLock.Stat()
	if current, _ := os.Stat(c.config.RetentionDirectory); !os.SameFile(locked, current) {
		if err := c.lockRetentionDirectory(); err != nil {
			return err
		}
	}
	return c.writeHistory(c.connection.GetHistory().ID)
}

// unlockRetentionDirectory does not rely on Close: a child process shares the lock from its fork until its exec.
func (c *Client) unlockRetentionDirectory() error {
	c.retentionMutex.Lock()
	defer c.retentionMutex.Unlock()
	lock := c.retentionLock
	if lock == nil {
		return nil
	}
	c.retentionLock = nil
	return errors.Join(unix.Flock(int(lock.Fd()), unix.LOCK_UN), lock.Close())
}

// closeLog ends the log. If it has records, they stay in the retention directory.
func (n *inode) closeLog() error {
	for _, file := range n.writers {
		file.isWriter = false
		if n.log.IsEmpty() && file.lossError == nil && !file.isAnonymous {
			n.client.createSyncMarker(n.id, file.owner)
		}
	}
	n.writers = nil
	return n.log.Close()
}

// setWriters replaces the log, which must be empty, by one whose label names writers. That of an ordinary
// file has no completed write, so it has no label, ends with the process, and leaves the sync markers.
func (n *inode) setWriters(writers []*File) error {
	if err := errors.Join(n.closeLog(), n.client.restoreRetentionDirectory()); err != nil {
		return err
	}
	var directory string
	var label []byte
	if file := writers[0]; file.isImage() {
		directory = n.client.config.RetentionDirectory
		label, _ = json.Marshal(logLabel{ // Its fields always encode.
			File: n.id, Name: file.name[:min(len(file.name), maxLabelNameLength)], Owners: [][]byte{[]byte(file.owner)}, RetentionID: n.client.retentionID,
		})
	}
	log, err := retention.Create(directory, n.id, n.client.config.MaxRetainedBytes, label)
	if err != nil {
		return err
	}
	n.log.Open(log)
	n.writers = writers
	if label != nil {
		if err := n.client.removeSyncMarker(n.id, writers[0].owner); err != nil {
			return errors.Join(err, n.closeLog())
		}
	}
	for _, file := range writers {
		file.isWriter = true
	}
	return nil
}

// appendRecord appends a record of file, which is a writer.
func (n *inode) appendRecord(file *File, record retention.Record) error {
	record.Writer = uint16(slices.Index(n.writers, file) + 1)
	n.rollback.forgetRange(record.Range)
	return n.log.Append(record)
}

// recoveredLog is a log with records that an earlier process has left.
type recoveredLog struct {
	log   retention.Log
	label logLabel
}

// recoverLogs returns the logs that have to be replayed, and sets c.retentionID to that of their process.
func (c *Client) recoverLogs() (recovered []recoveredLog, err error) {
	c.retentionID = base.RetentionID(rand.Uint64() | 1)
	if c.config.RetentionDirectory == "" {
		return nil, nil
	}
	logs, err := retention.Recover(c.config.RetentionDirectory)
	for _, log := range logs {
		var label logLabel
		if json.Unmarshal(log.Label(), &label) != nil || len(label.Owners) == 0 {
			return nil, fmt.Errorf("retention log in %s has the invalid label %q", c.config.RetentionDirectory, log.Label())
		}
		if !log.IsEmpty() {
			recovered, c.retentionID = append(recovered, recoveredLog{log, label}), label.RetentionID
			continue
		}
		if recovered == nil && label.RetentionID != 0 {
			c.retentionID = label.RetentionID
		}
		for _, owner := range label.Owners {
			err = errors.Join(err, os.WriteFile(c.getSyncMarkerPath(label.File, string(owner)), nil, 0o600))
		}
		if err == nil {
			err = log.Close()
		}
	}
	return recovered, err
}

// resumeRetainedWrites starts to replay the logs of an earlier process. An Open
// of such a file queues behind the replay.
func (c *Client) resumeRetainedWrites(logs []recoveredLog) {
	for _, recovered := range logs {
		log, label := recovered.log, recovered.label
		var files []*File
		for _, owner := range label.Owners {
			files = append(files, c.acquireInode(label.File, 0).acquireFile(label.Name, OpenOptions{Owner: string(owner)}))
		}
		n := files[0].inode
		n.mutex.Lock()
		n.log.Open(log)
		n.log.ChangeEpoch(true)
		n.writers = files
		for _, file := range files {
			file.isOnlyForReplay = true
		}
		n.mutex.Unlock()
		for _, file := range files {
			file.Submit(&Request{Operation: OperationSync, OnComplete: func(*Request, error) { file.release() }})
		}
	}
}
