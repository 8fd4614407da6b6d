package client

import (
	"github.com/fencefs/fencefs/client/internal/layout"
	"github.com/fencefs/fencefs/internal/base"
)

// prefetch reads the whole extent map of an image in the background, once per layout.
// The first grant covers the image, so these calls need no log entry.
type prefetch struct {
	file       *File           // The File that got the latest reply, or nil if there is nothing to fetch.
	nextOffset base.FileOffset // The extents before it have been fetched.
	isRunning  bool
}

func (n *inode) startPrefetching() {
	if n.prefetch.file != nil && !n.prefetch.isRunning {
		n.prefetch.isRunning = true
		go n.runPrefetch(n.epoch.PrefetchSlots)
	}
}

// runPrefetch makes at most one call. It waits for its turn before it adds the call, so that no recall waits for that.
func (n *inode) runPrefetch(slots chan struct{}) {
	slots <- struct{}{}
	n.mutex.Lock()
	c, e := n.addPrefetchCall(slots), n.epoch
	n.prefetch.isRunning = c != nil
	n.mutex.Unlock()
	if c == nil {
		<-slots
		return
	}
	n.runCall(c, e, 0)
}

// addPrefetchCall returns nil if the map is complete, or if advance has to start the prefetch again.
func (n *inode) addPrefetchCall(slots chan struct{}) *call {
	file := n.prefetch.file
	if file == nil || n.isStepRunning || !n.isUsable() || len(n.recalls) > 0 {
		return nil
	}
	gap, hasGap := n.cache.Extents.FindGap(base.FileRange{Start: min(n.prefetch.nextOffset, n.size), End: n.size})
	if !hasGap || file.isClosed || file.session != n.epoch.Server {
		n.prefetch.file, n.prefetch.nextOffset = nil, gap.Start
		return nil
	}
	c := n.newFetchCall(file, layout.PlanPrefetch(gap.Start, n.isImageTaken()))
	fetch := c.run
	c.run = func() error {
		err := fetch()
		<-slots
		n.mutex.Lock()
		defer n.mutex.Unlock()
		n.prefetch.isRunning = false
		return err
	}
	n.addCall(c)
	// Only a reply continues the prefetch, so a failure ends it until a request has got a layout.
	n.prefetch.file, n.prefetch.nextOffset = nil, gap.Start
	return c
}
