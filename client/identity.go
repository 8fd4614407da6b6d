package client

// ID returns a non-zero number that no other file of the cluster has or will have, whatever its name.
func (f *File) ID() uint64 { return uint64(f.inode.id) }
