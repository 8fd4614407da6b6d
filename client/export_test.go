package client

// IsDeallocating reports whether the server is being asked to free deferred discards of file.
func IsDeallocating(file *File) bool {
	file.inode.mutex.Lock()
	defer file.inode.mutex.Unlock()
	return file.inode.isDeallocating()
}
