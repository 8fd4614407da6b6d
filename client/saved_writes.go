package client

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/nfs/companion"
)

// A restarted third-party target waits until the leader has found the latest saved writes of each
// write layout on its disk, also of one that has ended since the last stamp (safety rule 13).

const (
	// maxEarlierFileCount bounds the ended layouts whose writes a client can present. Any others need an operator.
	maxEarlierFileCount   = 1024
	maxEarlierSectorCount = companion.MAX_SAVED_SECTOR_COUNT / maxEarlierFileCount
	// maxSectorsPerUnit bounds what the leader reads for one file.
	maxSectorsPerUnit = 1024
	samplesPerWrite   = 2
)

// savedWritesPresenter is the part of a Client that this file maintains.
type savedWritesPresenter struct {
	isPresenting atomic.Bool
	mutex        sync.Mutex         // No other mutex is taken under it.
	earlier      []base.SavedWrites // Oldest first.
}

// keepEarlierWrites replaces the earlier writes of the same layout on the units that writes has.
func (p *savedWritesPresenter) keepEarlierWrites(writes base.SavedWrites) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if index := slices.IndexFunc(p.earlier, func(other base.SavedWrites) bool { return other.Key == writes.Key && other.File == writes.File }); index >= 0 {
		replacing := writes.Sectors
		for _, sector := range p.earlier[index].Sectors {
			if !slices.ContainsFunc(replacing, func(other base.SavedSector) bool { return other.Unit == sector.Unit }) {
				writes.Sectors = append(writes.Sectors, sector)
			}
		}
		p.earlier = slices.Delete(p.earlier, index, index+1)
	}
	p.earlier = append(p.earlier[max(0, len(p.earlier)+1-maxEarlierFileCount):], writes)
}

// retireSavedWrites follows the loss of the layout that n has had under its epoch, after which others may overwrite them.
func (n *inode) retireSavedWrites() {
	writes := n.listSavedWrites(maxEarlierSectorCount)
	writes.IsEarlier, n.rollback.writes = true, nil
	n.client.presenter.keepEarlierWrites(writes)
}

// listSavedWrites returns up to maxSectorCount sectors, of which each unit gets an equal share.
func (n *inode) listSavedWrites(maxSectorCount int) base.SavedWrites {
	writesByUnit := map[base.UnitID][][]base.SavedSector{} // Newest first.
	for _, saved := range slices.Backward(n.rollback.writes) {
		var sectors []base.SavedSector
		for index, checksum := range saved.checksums {
			if checksum != 0 {
				sectors = append(sectors, base.SavedSector{Unit: saved.extent.Unit, Offset: saved.extent.Storage + base.DeviceOffset(index*base.SectorSize), Checksum: checksum})
			}
		}
		writesByUnit[saved.extent.Unit] = append(writesByUnit[saved.extent.Unit], sectors)
	}
	var sectors []base.SavedSector
	for _, unit := range slices.Sorted(maps.Keys(writesByUnit)) {
		sectors = append(sectors, selectSectors(writesByUnit[unit], max(1, min(maxSectorCount/len(writesByUnit), maxSectorsPerUnit)))...)
	}
	return base.SavedWrites{Key: n.epoch.Key, File: n.id, Sectors: sectors}
}

// selectSectors spends up to half of maxCount on samples of each of writes, which are newest first.
// The rest completes the newest ones, because a write may have changed only one of its sectors.
func selectSectors(writes [][]base.SavedSector, maxCount int) []base.SavedSector {
	var samples, others []base.SavedSector
	for _, sectors := range writes {
		stride := (len(sectors) + samplesPerWrite - 1) / samplesPerWrite
		for index, sector := range sectors {
			if index%stride == 0 && len(samples) < maxCount/2 {
				samples = append(samples, sector)
			} else if len(others) < maxCount {
				others = append(others, sector)
			}
		}
	}
	return append(samples, others[:min(len(others), maxCount-len(samples))]...)
}

// startPresentingSavedWrites implements nfsclient.Config.PresentSavedWrites. The next heartbeat repeats a call that fails.
func (c *Client) startPresentingSavedWrites() {
	e, p := c.sessions.GetEpoch(), &c.presenter
	if e == nil || p.isPresenting.Swap(true) {
		return
	}
	go func() {
		defer p.isPresenting.Store(false)
		var presented, empty []base.SavedWrites // The leader uses the first record of each layout that has sectors on its unit.
		inodes := c.listInodes()
		for _, n := range inodes {
			n.mutex.Lock()
			if writes := n.listSavedWrites(max(1, companion.MAX_SAVED_SECTOR_COUNT/len(inodes))); len(writes.Sectors) > 0 {
				presented = append(presented, writes)
			} else if n.epoch != e {
				empty = append(empty, writes)
			}
			n.mutex.Unlock()
		}
		p.mutex.Lock()
		presented = slices.Concat(presented, p.earlier, empty)
		p.mutex.Unlock()
		if !e.IsRevoked() { // Otherwise the inodes may have retired the writes of its key.
			e.CheckRevocation(e.Server.Companion.PresentSavedWrites(e.Lifetime, e.Server.ClientID, e.Key, presented))
		}
	}()
}
