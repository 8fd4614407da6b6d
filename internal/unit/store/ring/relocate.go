package ring

const (
	// maxRelocationCount is how often a block is appended again before it counts as cold and goes home.
	maxRelocationCount = 2
	// relocationsPerDepth blocks are appended together for each unit of the pacer's depth.
	relocationsPerDepth = pacedBytesPerRequest / blockSize
)

// relocation is a buffered block of the tail that is appended again, which is a sequential write, instead of a random one at home.
type relocation struct {
	change *entry
	// homeWrite has the data.
	homeWrite transfer
}

// markRelocations selects the lone overwrites among the survivors of one segment, unless that is mostly live.
// A first write is no sign of another, and a run goes home sequentially.
func markRelocations(survivors []survivor, segments segmentList) {
	if len(survivors) > slotsPerSegment/2 {
		return
	}
	continuesRun := func(index int) bool {
		return index > 0 && index < len(survivors) && segments.getEntry(survivors[index].position).block() == segments.getEntry(survivors[index-1].position).block()+1
	}
	for index := range survivors {
		change := segments.getEntry(survivors[index].position)
		if change.kind() == ChangeWrite && !change.isFirstWrite() && change.relocationCount < maxRelocationCount && !continuesRun(index) && !continuesRun(index+1) {
			survivors[index].action = appendAgain
		}
	}
}

// relocateBlocks appends the relocations durably (rule 5d). It returns writes, and the home writes of those that it cannot append.
func (e *engine) relocateBlocks(relocations []relocation, writes []transfer) ([]transfer, error) {
	intact := relocations[:0]
	for _, next := range relocations {
		// Recovery would take a frame with a corrupt block for a torn one, and end the log there (rule 5e).
		// It could take a torn frame for an intact one if the checksum is a CRC.
		if e.options.Hasher.HasKeyedChecksum(next.homeWrite.buffer, next.change.checksum) || !hasRule(ruleRelocateOnlyIntact) {
			intact = append(intact, next)
		} else {
			writes = append(writes, next.homeWrite)
		}
	}
	for len(intact) > 0 {
		count := min(len(intact), relocationsPerDepth*e.destager.device.selectDepth(), MaxRecordChanges)
		writes, intact = e.appendRelocations(intact[:count], writes), intact[count:]
		if !hasRule(ruleSyncRelocations) {
			continue
		}
		if _, err := Sync(e); err != nil {
			return nil, err
		}
	}
	return writes, nil
}

// appendRelocations never waits for slots, because only its caller frees them. It skips a block that has changed meanwhile (rule 5f).
func (e *engine) appendRelocations(relocations []relocation, writes []transfer) []transfer {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	log := &e.log
	end := log.head + countNeededSlots(len(relocations))
	hasSlots := e.failure == nil && end+computeFreeTarget(len(log.segments.list))/4 <= log.limit && end <= log.durable+stagingSlotCount
	changes := make([]Change, 0, len(relocations))
	var originals []*entry
	for _, next := range relocations {
		if !hasSlots || next.change.successorDistance != 0 && hasRule(ruleRelocateOnlyLast) {
			writes = append(writes, next.homeWrite)
			continue
		}
		change := next.change.getVersion().toChange(next.change.block())
		change.Data = next.homeWrite.buffer
		changes, originals = append(changes, change), append(originals, next.change)
	}
	e.appendRecordLocked(Record{Changes: changes})
	for _, original := range originals {
		p, _ := log.findChange(original.block())
		relocated := log.segments.getEntry(p)
		relocated.relocationCount, relocated.isSwept = original.relocationCount+1, true // The table has this version already.
	}
	e.destagedBytes.Add(uint64(len(changes)) * blockSize)
	return writes
}
