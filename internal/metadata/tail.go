package metadata

import (
	"slices"

	"github.com/fencefs/fencefs/internal/base"
)

// Tail records why the committed bytes beyond a file's size may not be zeros. While
// it is stale, the file neither grows nor gets a write layout there, so those bytes
// never become visible. The leader zeroes its AbandonedTail and applies CleanTail.
type Tail struct {
	// AppendTerm is the term whose leader may write beyond the size, or 0.
	// In a later term, one of those writes may have been interrupted.
	AppendTerm base.Term
	// StaleCount counts the fences and failed writes since the last CleanTail.
	StaleCount uint64
}

// HasStaleTail reports whether file needs a CleanTail before it grows.
func (s *State) HasStaleTail(file File) bool {
	return file.Tail.StaleCount > 0 || file.Tail.AppendTerm != 0 && file.Tail.AppendTerm != s.Term()
}

// checkTail returns ErrStaleTail if a file's bytes up to end include a stale tail.
func (s *State) checkTail(file File, end base.FileOffset) error {
	switch {
	case uint64(end) <= file.Size:
		return nil
	case file.IsTruncating:
		return ErrTruncating
	case s.HasStaleTail(file):
		return ErrStaleTail
	default:
		return nil
	}
}

// abandonTail makes the tail of file stale if a writer of ranges could have changed it.
func (s *State) abandonTail(file File, ranges RangeSet) {
	if s.GetClusterVersion() < base.ClusterVersion3 {
		return
	}
	for _, r := range ranges.Intersect(rangeFrom(base.FileOffset(file.Size))) {
		for range s.scanCommitted(file, r) {
			file.Tail.StaleCount++
			s.files.Set(file.ID, file)
			return
		}
	}
}

// BeginAppend precedes the leader's first write beyond the size of a file.
type BeginAppend struct {
	File base.FileID
}

func (c BeginAppend) apply(s *State) (None, error) {
	file, err := s.getRegularFile(c.File)
	if err != nil {
		return None{}, err
	}
	err = s.checkTail(file, MaxFileSize)
	file.Tail.AppendTerm = s.Term()
	s.files.Set(file.ID, file)
	return None{}, err
}

// AbandonAppend follows a write beyond the size of a file that has failed.
type AbandonAppend struct {
	File base.FileID
}

func (c AbandonAppend) apply(s *State) (None, error) {
	file, err := s.getRegularFile(c.File)
	if err == nil {
		s.abandonTail(file, RangeSet{allBlocks})
	}
	return None{}, err
}

// CleanTail records that the extents of an AbandonedTail are zeroed. The
// caller has held the file against mediated writes and grants since it listed them.
type CleanTail struct {
	File base.FileID
	Tail Tail // The file's, when the extents were listed.
}

func (c CleanTail) apply(s *State) (None, error) {
	file, err := s.getRegularFile(c.File)
	if err != nil {
		return None{}, err
	}
	if file.Tail != c.Tail {
		return None{}, ErrStaleTail
	}
	file.Tail = Tail{}
	s.files.Set(file.ID, file)
	return None{}, nil
}

// AbandonedTail is what must be done before a file grows.
type AbandonedTail struct {
	Extents []base.Extent // To zero.
	Command *CleanTail    // To apply after that, or nil.
}

// FindAbandonedTail returns the committed extents between the size of a file and
// the block boundary from end that may hold an append whose size was never committed.
// A stale tail is returned whole. The bytes of an unconfirmed fence give a *ConflictError.
func (s *State) FindAbandonedTail(id base.FileID, end base.FileOffset) (result AbandonedTail, err error) {
	file, _ := s.files.Get(id)
	tail := base.FileRange{Start: base.FileOffset(file.Size), End: AlignToBlocks(base.FileRange{End: end}).End}
	var abandoned RangeSet
	for owner, other := range s.claims.Scan(id) { // A fence before cluster version 3 has left only its claim.
		if !other.Stock { // It writes only below the size.
			abandoned = abandoned.Union(slices.Collect(s.scanIntactRanges(id, owner, tail)))
		}
	}
	if !tail.IsEmpty() && s.HasStaleTail(file) {
		abandoned, result.Command = RangeSet{rangeFrom(tail.Start)}, &CleanTail{File: id, Tail: file.Tail}
	}
	if len(abandoned) == 0 {
		return result, nil
	}
	for _, layout := range s.layouts.Scan(id) {
		if !layout.Revoked {
			abandoned = abandoned.Difference(layout.Write)
		}
	}
	for _, r := range abandoned {
		for extent := range s.scanCommitted(file, r) {
			result.Extents = append(result.Extents, extent.Clip(r))
			if err := s.checkSettled(id, extent.Range.Intersect(r)); err != nil {
				return result, err
			}
		}
	}
	if result.Extents == nil {
		return result, nil
	}
	return result, s.checkAvailable(file)
}
