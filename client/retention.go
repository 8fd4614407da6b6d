package client

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/retention"
)

// logLabel tells a restarted process whose records a log holds.
type logLabel struct {
	File   base.FileID `json:"file"`
	Name   string      `json:"name"`
	Owners [][]byte    `json:"owners"`
}

func (c *Client) lockRetentionDirectory() (err error) {
	directory := c.config.RetentionDirectory
	if directory == "" {
		return nil
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	if c.retentionLock, err = os.Open(directory); err != nil {
		return err
	}
	if err := unix.Flock(int(c.retentionLock.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return fmt.Errorf("retention directory %s is in use by another client: %w", directory, err)
	}
	return nil
}

// unlockRetentionDirectory does not rely on Close: a child process shares the lock from its fork until its exec.
func (c *Client) unlockRetentionDirectory() error {
	return errors.Join(unix.Flock(int(c.retentionLock.Fd()), unix.LOCK_UN), c.retentionLock.Close())
}

// setWriters replaces the log, which must be empty, by one whose label names writers.
func (n *inode) setWriters(writers []*File) error {
	for _, file := range n.writers {
		file.isWriter = false
	}
	n.writers, n.flushedEnd, n.sentEnd, n.acknowledgedEnd = nil, 0, 0, 0
	if err := n.log.Close(); err != nil || len(writers) == 0 {
		return err
	}
	label := logLabel{File: n.id, Name: writers[0].name}
	for _, file := range writers {
		label.Owners = append(label.Owners, []byte(file.owner))
	}
	encodedLabel, err := json.Marshal(label)
	if err != nil {
		return err
	}
	n.log, err = retention.Create(n.client.config.RetentionDirectory, n.id, n.client.config.MaxRetainedBytes, encodedLabel)
	if err != nil {
		return err
	}
	for _, file := range writers {
		file.isWriter = true
	}
	n.writers = writers
	return nil
}

// recoverLogs returns the logs that an earlier process has left, and the label of each.
func (c *Client) recoverLogs() ([]retention.Log, []logLabel, error) {
	logs, err := retention.Recover(c.config.RetentionDirectory)
	labels := make([]logLabel, len(logs))
	for index, log := range logs {
		decodeError := json.Unmarshal(log.Label(), &labels[index])
		if decodeError != nil || len(labels[index].Owners) == 0 {
			return nil, nil, fmt.Errorf("retention log in %s has the invalid label %q", c.config.RetentionDirectory, log.Label())
		}
	}
	return logs, labels, err
}

// resumeRetainedWrites starts to replay the logs of an earlier process. An Open
// of such a file queues behind the replay.
func (c *Client) resumeRetainedWrites() error {
	if c.config.RetentionDirectory == "" {
		return nil
	}
	logs, labels, err := c.recoverLogs()
	if err != nil {
		return err
	}
	for index, log := range logs {
		label := labels[index]
		var files []*File
		for _, owner := range label.Owners {
			files = append(files, c.acquireInode(label.File, 0).acquireFile(label.Name, OpenOptions{Owner: string(owner)}))
		}
		n := files[0].inode
		n.mutex.Lock()
		n.log, n.writers, n.mustRecover, n.mustRegrant = log, files, true, true
		for _, file := range files {
			file.isOnlyForReplay = true
		}
		n.mutex.Unlock()
		for _, file := range files {
			file.releaseAfterReplay()
		}
	}
	return nil
}

// getLossMarkerPath returns the file whose existence records that writes of
// owner were dropped, so that the owner cannot resume as if they had been
// saved. It is empty without a retention directory.
func (c *Client) getLossMarkerPath(id base.FileID, owner string) string {
	if c.config.RetentionDirectory == "" {
		return ""
	}
	return filepath.Join(c.config.RetentionDirectory, fmt.Sprintf("%d-%x.lost", id, sha256.Sum256([]byte(owner))))
}

func (f *File) createLossMarker() error {
	if path := f.inode.client.getLossMarkerPath(f.inode.id, f.owner); path != "" && !f.isAnonymous {
		return os.WriteFile(path, nil, 0o600)
	}
	return nil
}

func (f *File) checkLossMarker() error {
	_, err := os.Stat(f.inode.client.getLossMarkerPath(f.inode.id, f.owner))
	if err == nil {
		return fmt.Errorf("%w: unsynced writes of this owner were dropped", ErrDataLost)
	}
	return ignoreNotExist(err)
}

func ignoreNotExist(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
