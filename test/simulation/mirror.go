package simulation

import "github.com/fencefs/fencefs/internal/unit/control"

// mirrorRole is the role of one replica process in one epoch. The model's
// stream sends the primary's whole disk with every barrier.
type mirrorRole struct {
	state control.MirrorState
	// requiredPeer is the secondary process that barriers wait for, for the rest of the epoch.
	requiredPeer *process
	// sequence is that of the last message sent by a primary, or applied by a secondary.
	sequence int
}

func (r *replica) getPeer() *replica { return r.unit.replicas[1-r.index] }

func (r *replica) assignRole(epoch control.Epoch, isPrimary bool) error {
	hasRestarted := r.mirror.state == control.MirrorUnassigned
	switch {
	case epoch < r.disk.epoch, epoch == r.disk.epoch && hasRestarted && isPrimary: // An epoch has one primary process.
		return errStaleEpoch
	case epoch == r.disk.epoch && !hasRestarted:
		return nil
	}
	role := &mirrorRole{state: control.MirrorAlone}
	r.disk.epoch, r.mirror = epoch, role
	if !isPrimary {
		role.state = control.MirrorSecondary
		clear(r.sessions)
	} else if r.unit.kind == mirroredUnit {
		r.process.startTask(func(t *task) { r.resynchronize(t, role) })
	}
	return nil
}

func (r *replica) resynchronize(t *task, role *mirrorRole) {
	for ; r.mirror == role; t.sleep(retryInterval) {
		if peer := r.getPeer().process; r.sendDisk(t, peer) == nil && r.mirror == role {
			role.requiredPeer = peer
			if r.passBarrier(t) == nil && role.state == control.MirrorAlone {
				role.state = control.MirrorSynchronized
			}
			return
		}
	}
}

// passBarrier succeeds once every in-sync replica has the primary's durable state.
func (r *replica) passBarrier(t *task) error {
	role := r.mirror
	if role.requiredPeer != nil && (role.state == control.MirrorBlocked || r.sendDisk(t, role.requiredPeer) != nil) {
		role.state = control.MirrorBlocked
		return errSessionLost
	}
	return nil
}

func (r *replica) sendDisk(t *task, receiver *process) error {
	r.mirror.sequence++
	peer, sequence, sent := r.getPeer(), r.mirror.sequence, r.disk
	sent.keys = r.disk.keys.Clone()
	_, err := call(t, receiver, func(reply func(struct{}, error)) { reply(struct{}{}, peer.receiveDisk(sequence, sent)) })
	return err
}

func (r *replica) receiveDisk(sequence int, received disk) error {
	if r.mirror.state != control.MirrorSecondary || r.disk.epoch != received.epoch {
		return errStaleEpoch
	}
	if sequence > r.mirror.sequence {
		r.mirror.sequence, r.disk, r.cache = sequence, received, received.blocks
	}
	return nil
}

// hasRedundancy reports whether losing this replica's disk would be the pair's only failure.
func (r *replica) hasRedundancy() bool {
	record := getReplicaSet(r.checker.state, r.unit.id)
	primary := r.unit.getPrimary(r.checker.state)
	return record.IsRedundant() && r.unit.suspectedEpoch < record.Epoch &&
		!primary.process.isDead && primary.mirror.state == control.MirrorSynchronized && !primary.mirror.requiredPeer.isDead
}
