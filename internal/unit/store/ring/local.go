package ring

import "github.com/fencefs/fencefs/internal/base"

// localChanges implements the methods of Store that number their own records.
type localChanges struct{ *Writer }

func newLocalChanges(store Store) localChanges { return localChanges{NewLocalWriter(store)} }

func (l localChanges) InvalidateBlock(offset base.DeviceOffset) error {
	return l.sink([]Change{{Kind: ChangeInvalidate, BlockCount: 1, Block: BlockAt(offset)}})
}

func (l localChanges) MatchesChecksum(content []byte, offset base.DeviceOffset) (bool, error) {
	var versions [1]Change
	err := l.store.ReadVersions(nil, BlockAt(offset), versions[:])
	return versions[0].Kind == ChangeWrite && versions[0].Checksum == ComputeChecksum(content), err
}

func (l localChanges) FlushCounter() base.FlushCounter { return l.store.GetDurableHead().FlushCounter }

func (l localChanges) RaiseFlushCounter(minimum base.FlushCounter) {
	_ = l.store.Append(Record{Head: Head{FlushCounter: minimum}}) // The next Flush reports a failure.
}
