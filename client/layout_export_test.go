package client

import (
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/nfs/nfsclient"
)

// FetchReadLayout runs the call for the block at offset, and returns the function that applies its reply.
func FetchReadLayout(f *File, offset base.FileOffset) (apply func(), _ error) {
	n := f.inode
	n.mutex.Lock()
	c := n.newFetchCall(f, nfsclient.LayoutRequest{Mode: base.IOModeRead, Range: base.NewRange(offset, base.BlockSize)})
	n.mutex.Unlock()
	return func() {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		c.apply()
	}, c.run()
}
