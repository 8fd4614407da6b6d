package ring

// CorruptBlock flips one stored bit of an allocated block of a store that Open returned.
func CorruptBlock(store Store, block BlockNumber) error {
	return store.(*engine).corruptBlock(block)
}

// corruptBlock flips a bit of each copy of the current version of an allocated block.
func (e *engine) corruptBlock(block BlockNumber) error {
	_, err := Sync(e)
	if err != nil {
		return err
	}
	e.destager.mutex.Lock()
	defer e.destager.mutex.Unlock()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	stored := []transfer{{file: e.home.getShard(block).data, offset: block.homeOffset(), buffer: newAlignedBuffer(blockSize)}}
	p, isLogged := e.log.findChange(block)
	if isLogged {
		stored[0].file, stored[0].offset = e.logFile, e.log.segments.getOffset(p)
	}
	e.device.readBatch(stored)
	if stored[0].err != nil {
		return stored[0].err
	}
	stored[0].buffer[blockSize/2] ^= 1
	if isLogged {
		copy(e.getSlotMemory(p), stored[0].buffer)
	}
	e.device.writeBatch(stored)
	return stored[0].err
}
