package metadata

import (
	"testing"

	"github.com/fencefs/fencefs/internal/base"
)

func TestEachIOReportCountsOnce(t *testing.T) {
	f := newFixture(t, 1)
	id := f.createImage("image")
	recordWrites := func(host string, reporter, sequence, writeCount uint64) {
		mustApply(f, RecordIO{host, base.IOReport{Reporter: reporter, Sequence: sequence, Files: []base.FileIO{{File: id, Counters: base.IOCounters{WriteCount: writeCount}}}}})
	}
	recordWrites("a", 7, 1, 1)
	recordWrites("b", 7, 1, 10)
	recordWrites("a", 7, 2, 100)
	recordWrites("a", 7, 2, 100)
	recordWrites("a", 7, 1, 1)
	recordWrites("a", 8, 1, 1000)
	requireEqual(f, "the counters", f.GetIOCounters(id), base.IOCounters{WriteCount: 1111})
	mustApply(f, Remove{Directory: RootID, Name: "image"})
	recordWrites("a", 8, 2, 1)
	requireEqual(f, "the counters of the deleted image", f.GetIOCounters(id), base.IOCounters{})
}
