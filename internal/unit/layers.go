package unit

import (
	"cmp"
	"math"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/iscsi/target"
	"github.com/fencefs/fencefs/internal/scsi"
	"github.com/fencefs/fencefs/internal/scsi/reservation"
	"github.com/fencefs/fencefs/internal/unit/control"
	"github.com/fencefs/fencefs/internal/unit/layer"
	"github.com/fencefs/fencefs/internal/unit/store"
)

// The store has a layer area above the unit's size. A replica may be larger than its peer, so the
// primary fixes that size in the shared state at cluster version 7, and accepts no layer before the commit.

// getSize returns the capacity of the logical unit in bytes.
func (u *unit) getSize() uint64 {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.getSizeLocked()
}

func (u *unit) getSizeLocked() uint64 {
	return cmp.Or(u.state.Shared.LayeredSize, uint64(u.settings.Size))
}

// updateMirroredSize includes the layer area in the mirror once no peer can be of release 0.3.0, which lacks it.
func (u *unit) updateMirroredSize(permitsLayers bool) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	size := u.getSizeLocked()
	if permitsLayers || u.state.Shared.LayeredSize != 0 {
		size = layer.GetStoreSize(size)
	}
	u.volume.SetSize(size)
}

// beginServiceLocked keeps the layer volume across the epochs of one period as the primary.
func (u *unit) beginServiceLocked(permitsLayers bool) {
	if u.isServing = true; permitsLayers {
		u.state.Shared.LayeredSize = u.getSizeLocked()
	}
	if u.layers == nil {
		u.layers = layer.New(layer.Options{
			Device: layer.NewMirrorDevice(u.volume, u.store), UnitSize: u.getSizeLocked(), CacheSize: uint64(u.settings.LayerCacheSize),
			Logger: u.node.Logger, GetPoolLimit: u.getPoolLimit,
		})
	}
}

// closeLayers follows the end of the role and of every nexus. The peer may change any block from now on, so the cache goes.
func (u *unit) closeLayers() {
	u.mutex.Lock()
	layers := u.layers
	u.layers = nil
	u.mutex.Unlock()
	if layers != nil {
		layers.Close()
	}
}

// getPoolLimit returns the bytes that the extents leave to the pool of the layers.
func (u *unit) getPoolLimit() uint64 {
	if limit := u.poolLimit.Load(); limit != nil {
		return *limit
	}
	return math.MaxUint64
}

// setPoolLimit implements control.Client.SetPoolLimit.
func (u *unit) setPoolLimit(request *control.PoolLimitRequest) error {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	err := u.observeLeaderLocked(request.Stamp)
	if err == nil {
		u.poolLimit.Store(&request.LimitBytes)
	}
	return err
}

func (u *unit) getLayerStatistics() layer.Statistics {
	u.mutex.Lock()
	layers := u.layers
	u.mutex.Unlock()
	if layers == nil {
		return layer.Statistics{}
	}
	return layers.GetStatistics()
}

func (p *permission) isLeader() bool {
	_, isLeaderKey := p.key.LeaderTerm()
	return isLeaderKey
}

// checkLayerCommand lets a host only compare layers.
func (n *nexus) checkLayerCommand(permission *permission) error {
	command := &n.request.LayerCommand
	switch {
	case permission.access < reservation.AccessWrite || permission.isStock || !permission.isLeader() && command.Action != scsi.ActionCompareLayers:
		return scsi.ErrReservationConflict
	case command.IsChange() && !n.unit.acceptsLayers.Load():
		return scsi.SenseInvalidOpcode.Err()
	default:
		return nil
	}
}

// startLayerCommand runs outside the mutex, because the leader's preempts arrive on the same session.
// The command ends at its next region once the nexus has lost its access, and abortAndDrain waits for that.
func (n *nexus) startLayerCommand(task *target.Task) {
	if !n.session.AddBufferedLength(scsi.MaxLayerReplySize) { // The reply subtracts it.
		n.session.Discard(task)
		return
	}
	command, reply := n.request.LayerCommand, n.newReply(task, scsi.MaxLayerReplySize)
	reply.result.ConsumedLength = n.request.ConsumedLength
	n.layerCommands.Go(func() {
		data, err := layer.RunCommand(n.layers, command, n.checkLayerAccess)
		switch {
		case err == nil:
			reply.result.Data = data[:min(len(data), scsi.MaxLayerReplySize)]
		case command.IsChange():
			reply.result.Err = n.unit.convertStoreError(err, scsi.SenseWriteError)
		default:
			reply.result.Err = n.unit.convertStoreError(err, scsi.SenseUnrecoveredReadError)
		}
		if reply.startBarrier() {
			reply.sendLater()
		}
	})
}

func (n *nexus) checkLayerAccess() error {
	if n.session.Err() != nil || n.permission.Load().access < reservation.AccessWrite {
		return scsi.ErrTaskAborted
	}
	return nil
}

// The functions below send a validated address to the mirror, or to the layers if it has a handle.

func (n *nexus) isLayered(address base.DeviceOffset) bool { return uint64(address) >= n.disk.Size }

func (n *nexus) tryReadMedium(buffer []byte, address base.DeviceOffset) bool {
	if n.isLayered(address) {
		return n.layers.TryRead(buffer, address)
	}
	return n.unit.store.TryRead(buffer, address)
}

func (n *nexus) readMedium(buffer []byte, address base.DeviceOffset) error {
	if n.isLayered(address) {
		return n.layers.Read(buffer, address)
	}
	return n.unit.volume.Read(buffer, address)
}

func (n *nexus) writeMedium(data []byte, address base.DeviceOffset) error {
	if n.isLayered(address) {
		return n.layers.Write(data, address)
	}
	if err := n.layers.PreparePlainWrite(base.NewRange(address, uint64(len(data)))); err != nil {
		return err
	}
	return n.unit.volume.Write(data, address)
}

// deallocateMedium resets the leader's plain range in every layer too, so that freed space reads as zeros (safety rule 11).
func (n *nexus) deallocateMedium(addresses base.DeviceRange, permission *permission) error {
	switch {
	case n.isLayered(addresses.Start):
		return n.layers.Deallocate(addresses)
	case n.disk.HasLayers && permission.isLeader():
		return n.layers.Reset(addresses)
	default:
		return n.unit.volume.Deallocate(addresses)
	}
}

func (n *nexus) getAllocationStatus(addresses base.DeviceRange) (store.Allocation, error) {
	if n.isLayered(addresses.Start) {
		return n.layers.AllocationStatus(addresses)
	}
	return n.unit.store.AllocationStatus(addresses)
}
