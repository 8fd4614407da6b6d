package metadata

import (
	"fmt"

	"github.com/fencefs/fencefs/internal/base"
)

// File ids are comparable only within one history, which a stock client does not know. So the id
// in its filehandles is combined with the history's, and a restore or a new cluster makes them
// stale. The root is exempt, so that a mount survives. So are the files that existed at the
// upgrade to cluster version 3: Linux takes a changed filehandle for another file.

// boundHandleFlag is set in a bound id, and in no file id.
const boundHandleFlag = 1 << 63

// GetStockHandleID returns the id that stands for file in the filehandles of stock clients.
func (s *State) GetStockHandleID(file base.FileID) base.FileID {
	if file <= max(s.last.LastUnboundFile, RootID) || s.GetClusterVersion() < base.ClusterVersion3 || s.last.History.ID == base.NoHistoryID {
		return file
	}
	return file ^ s.getHandleMask()
}

// ResolveHandleID returns the file that the id in a filehandle stands for. A native client compares histories itself.
func (s *State) ResolveHandleID(id base.FileID, isStock bool) (base.FileID, error) {
	file := id
	if id&boundHandleFlag != 0 {
		file ^= s.getHandleMask()
	}
	if isStock && s.GetStockHandleID(file) != id {
		return 0, fmt.Errorf("%w: id %d belongs to another history", ErrStaleFile, id)
	}
	return file, nil
}

func (s *State) getHandleMask() base.FileID { return base.FileID(s.last.History.ID) | boundHandleFlag }

// keepIssuedHandles precedes the first bound filehandle of an upgraded cluster.
func (s *State) keepIssuedHandles() {
	if s.GetClusterVersion() >= base.ClusterVersion3 {
		s.last.LastUnboundFile = s.last.File
	}
}
