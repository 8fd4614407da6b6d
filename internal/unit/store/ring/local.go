package ring

import "github.com/fencefs/fencefs/internal/base"

// localChanges implements the methods of Store that number their own records.
type localChanges struct{ *Writer }

func newLocalChanges(store Store) localChanges { return localChanges{NewLocalWriter(store)} }

func (l localChanges) FlushCounter() base.FlushCounter { return l.store.GetDurableHead().FlushCounter }

func (l localChanges) RaiseFlushCounter(minimum base.FlushCounter) {
	_ = l.store.Append(Record{Head: Head{FlushCounter: minimum}}) // The next Flush reports a failure.
}
