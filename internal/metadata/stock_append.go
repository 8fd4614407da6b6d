package metadata

import "github.com/fencefs/fencefs/internal/base"

// With O_DIRECT, Linux raises its cached size only from a reply, which can be reordered, or discarded by a killed caller.
// It pads a write that ends at that size with the memory after its buffer. So a client gets no write layout of a page in which
// its cached size may end, until it closes the file (safety rule 14). Any open can gain O_DIRECT by fcntl(2), which sends no request.

// Appends bounds the sizes that a stock client may have cached while its own requests grow a file.
type Appends struct {
	MinSize uint64
	// LastBytes contains the last byte of each such size that ends inside a page.
	LastBytes base.FileRange
}

func (a *Appends) addSize(size, pageSize uint64) {
	if size < a.MinSize || size%pageSize == 0 {
		return
	}
	lastByte := base.NewRange(base.FileOffset(size-1), 1)
	if a.LastBytes.IsEmpty() {
		a.LastBytes = lastByte
	}
	a.LastBytes = a.LastBytes.Join(lastByte)
}

// trackAppends updates Open.Appends before a request that ends at end changes the size of file.
func (s *State) trackAppends(file File, end, pageSize uint64) {
	if pageSize == 0 {
		return
	}
	for _, open := range s.opens.Values(file.ID) {
		writesDirectly := open.Access&ShareWrite != 0 && IsLinuxOwner(open.Owner) && (open.IsDirect || !open.IsBuffered || s.GetClusterVersion() >= base.ClusterVersion5)
		if open.Client != s.requestingClient || !writesDirectly || open.Appends == nil && end <= file.Size {
			continue
		}
		appends := Appends{MinSize: file.Size}
		if open.Appends != nil {
			appends = Appends{min(file.Size, open.Appends.MinSize), open.Appends.LastBytes}
		}
		appends.addSize(file.Size, pageSize)
		appends.addSize(end, pageSize)
		open.Appends = &appends
		s.opens.Set(file.ID, open.StateID.Number, open)
	}
}

// CheckWriteEnd returns a *ConflictError if a write can raise the cached size of client to end, inside a
// page of its own write layout. That layout was granted after a later append had overtaken the write.
func (s *State) CheckWriteEnd(client base.ClientID, file base.FileID, end base.FileOffset, pageSize uint64) error {
	var lastBytes base.FileRange
	for _, open := range s.opens.Scan(file) {
		if open.Client == client && open.Appends != nil {
			appends := Appends{open.Appends.MinSize, lastBytes}
			appends.addSize(uint64(end), pageSize)
			lastBytes = appends.LastBytes
		}
	}
	return s.checkNoWriteLayouts(file, func(layout Layout) bool { return layout.Client == client && layout.Write.Overlaps(lastBytes) })
}

// findUnpaddedBounds returns the range around the start of c.Required in which no cached size of the client ends inside a page.
func (s *State) findUnpaddedBounds(c GetLayout) base.FileRange {
	bounds := base.WholeFile()
	for _, open := range s.opens.Scan(c.File) {
		switch {
		case open.Client != c.Client || open.Appends == nil:
		case c.Required.Start < open.Appends.LastBytes.Start:
			bounds.End = min(bounds.End, open.Appends.LastBytes.Start)
		default:
			bounds.Start = max(bounds.Start, open.Appends.LastBytes.End)
		}
	}
	return bounds
}

// mixesCacheModes reports whether c opens a file for writing with O_DIRECT and its owner already has without, or the reverse.
func (s *State) mixesCacheModes(open Open, c OpenFile) bool {
	earlier, _ := s.opens.Get(open.File, open.StateID.Number)
	hasWritten := earlier.IsBuffered || earlier.Access&ShareWrite != 0
	return hasWritten && c.Access&ShareWrite != 0 && earlier.IsBuffered != c.IsBuffered && s.GetClusterVersion() >= base.ClusterVersion4
}
