package client

// BlockedReadBytes returns the size of the submitted reads that wait for a server, and so are in no unit's queue.
func (f *File) BlockedReadBytes() (byteCount int64) {
	f.inode.mutex.Lock()
	defer f.inode.mutex.Unlock()
	for _, request := range f.inode.blocked {
		if request.file == f && request.Operation == OperationRead {
			byteCount += int64(request.remaining.Length())
		}
	}
	return byteCount
}
