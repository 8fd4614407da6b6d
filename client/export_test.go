package client

import (
	"encoding/json"
	"errors"
	"runtime"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/retention"
)

// IsDeallocating reports whether the server is being asked to free deferred discards of file.
func IsDeallocating(file *File) bool {
	file.inode.mutex.Lock()
	defer file.inode.mutex.Unlock()
	return file.inode.isDeallocating()
}

// SimulateDeallocation makes file behave as if a deallocation were in flight until done is closed.
func SimulateDeallocation(file *File, done chan struct{}) {
	file.inode.mutex.Lock()
	defer file.inode.mutex.Unlock()
	file.inode.deallocationDone = done
}

// IsMapCached reports whether the client has every extent of file.
func IsMapCached(file *File) bool {
	n := file.inode
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.cache.Covers(base.FileRange{End: n.size})
}

// ExpireDeferredDiscards makes the deferred discards of file due, and reports whether there are any.
func ExpireDeferredDiscards(file *File) bool {
	file.inode.mutex.Lock()
	defer file.inode.mutex.Unlock()
	file.inode.discards.CheckTimeout(time.Now().Add(time.Hour), false)
	return file.inode.discards.HasDeferred()
}

// HasRejectedWrites reports whether a unit has rejected retained writes of file.
func HasRejectedWrites(file *File) bool {
	file.inode.mutex.Lock()
	defer file.inode.mutex.Unlock()
	return file.inode.log.IsMediated()
}

// StartClose is File.Close that does not wait.
func StartClose(file *File) { file.release() }

// IsReplayDeferred reports whether the retained writes of the image of file wait for a candidate.
func IsReplayDeferred(file *File) bool {
	file.inode.mutex.Lock()
	defer file.inode.mutex.Unlock()
	return errors.Is(file.inode.log.GetRejection(), errReplayDeferred)
}

// StartOpenAfterLookup queues the first request of another Open of the file of f, and returns its result.
func StartOpenAfterLookup(f *File, options OpenOptions) <-chan error {
	n, result := f.inode, make(chan error, 1)
	n.client.retainInode(n)
	file := n.acquireFile(f.name, options)
	request := file.newInternalRequest(operationOpen, f.Size(), 0)
	request.OnComplete = func(_ *Request, err error) { result <- err }
	n.mutex.Lock()
	defer n.advanceAndUnlock()
	file.pendingCount++
	n.waiting.push(request)
	return result
}

// LeavePersistentLog replaces the sync markers of files, whose Client has ended, by a log with records.
func LeavePersistentLog(files []*File, records []retention.Record) error {
	n := files[0].inode
	label := logLabel{File: n.id, Name: files[0].name, RetentionID: n.client.retentionID}
	for _, file := range files {
		label.Owners = append(label.Owners, []byte(file.owner))
		if err := n.client.removeSyncMarker(n.id, file.owner); err != nil {
			return err
		}
	}
	encodedLabel, _ := json.Marshal(label)
	log, err := retention.Create(n.client.config.RetentionDirectory, n.id, n.client.config.MaxRetainedBytes, encodedLabel)
	for index := 0; err == nil && index < len(records); index++ {
		err = log.Append(records[index])
	}
	return errors.Join(err, log.Close())
}

// FreeAsDeferredRange frees the first size bytes of an idle file as a deferred discard does.
func FreeAsDeferredRange(file *File, size base.FileOffset) {
	n, done := file.inode, make(chan struct{})
	for isStarted := false; !isStarted; runtime.Gosched() {
		n.mutex.Lock()
		if isStarted = !n.isStepRunning; isStarted {
			n.discards.Defer(base.FileRange{End: size})
			n.startStep(func(*inode, *Request) error {
				defer close(done)
				return n.freeDeferredRanges(nil)
			}, nil)
		}
		n.mutex.Unlock()
	}
	<-done
}
