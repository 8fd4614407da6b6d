package history

import "slices"

// replicaState is what the landings so far show about one replica.
type replicaState struct {
	name, unit   string
	primaryEpoch uint64 // Of its latest Promotion.
	// staleWrite is an out-of-order write that only a Resynchronization can excuse, or zero.
	staleWrite identity
}

// checkWriteOrder replays the records of all replicas, and requires that no
// attachment's write lands on any unit after a later attachment's on any unit.
//
// A paused primary may resume after its mirror's promotion, and run the commands
// in its sockets in any order. Such a write is not a write to the logical unit,
// provided that the replica is resynchronized before it is the primary again.
func (r *Report) checkWriteOrder(replicas []UnitRecord, relocations []Relocation) {
	type entry struct {
		*Landing
		replica *replicaState
	}
	var entries []entry
	states := make([]replicaState, len(replicas))
	for replicaIndex, replica := range replicas {
		states[replicaIndex] = replicaState{name: replica.Name, unit: replica.Unit}
		for index := range replica.Landings {
			entries = append(entries, entry{&replica.Landings[index], &states[replicaIndex]})
		}
	}
	slices.SortStableFunc(entries, func(a, b entry) int { return a.Time.Compare(b.Time) })

	newestMirrorEpochs, newestWriters := map[string]uint64{}, map[ImageID]Epoch{}
	for _, landing := range entries {
		replica := landing.replica
		switch id, hasIdentity := parseIdentity(landing.DataPrefix); {
		case landing.Kind == Promotion:
			r.requireNoStaleWrite(replica)
			replica.primaryEpoch = landing.MirrorEpoch
			newestMirrorEpochs[replica.unit] = max(newestMirrorEpochs[replica.unit], landing.MirrorEpoch)
		case landing.Kind == Resynchronization:
			replica.staleWrite = identity{}
		case !hasIdentity:
		case id.write.Epoch() >= newestWriters[id.image]:
			newestWriters[id.image] = id.write.Epoch()
		case landing.isExpectedCopy(id.image, relocations):
		case replica.primaryEpoch < newestMirrorEpochs[replica.unit]:
			r.DeposedWriteCount++
			replica.staleWrite = id
		default:
			r.addViolation(SingleWriter, "%s: write %v of image %v landed under key %v after a write of attachment %d",
				replica.name, id.write, id.image, landing.Key, newestWriters[id.image])
		}
	}
	for index := range states {
		r.requireNoStaleWrite(&states[index])
	}
}

// isExpectedCopy reports whether l is a leader's copy during a relocation of image.
func (l *Landing) isExpectedCopy(image ImageID, relocations []Relocation) bool {
	_, isLeader := l.Key.LeaderTerm()
	return l.IsCopy && isLeader && slices.ContainsFunc(relocations, func(relocation Relocation) bool {
		return relocation.Image == image && !l.Time.Before(relocation.StartTime) && !l.Time.After(relocation.EndTime)
	})
}

func (r *Report) requireNoStaleWrite(replica *replicaState) {
	if stale := replica.staleWrite; stale.write != 0 {
		r.addViolation(SingleWriter, "%s: write %v of image %v landed after a later attachment's while the replica was deposed, and no resynchronization followed",
			replica.name, stale.write, stale.image)
		replica.staleWrite = identity{}
	}
}
