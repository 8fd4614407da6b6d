package history

import (
	"bytes"
	"compress/flate"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/require"
)

const (
	testImage       = ImageID(7)
	testGranuleSize = 4096
)

var (
	firstSpan  = Span{Offset: 1 << 20, FirstGranule: 0, GranuleCount: 1}
	secondSpan = Span{Offset: 1<<20 + testGranuleSize, FirstGranule: 1, GranuleCount: 1}
	zeros      = make([]byte, testGranuleSize)
)

func newTestJournal() *Journal { return OpenJournal(make([]byte, 1<<16)) }

func attach(journal *Journal, image ImageID, epoch Epoch) *Recorder {
	return journal.NewRecorder(Attachment{Image: image, Epoch: epoch, GranuleSize: testGranuleSize, WritableGranuleCount: 2})
}

func writeUnsaved(recorder *Recorder, span Span) ([]byte, Write) {
	data := make([]byte, testGranuleSize)
	write := recorder.BeginWrite(span, data)
	recorder.AcknowledgeWrite(write)
	return data, write
}

func writeSaved(recorder *Recorder, span Span) []byte {
	data, write := writeUnsaved(recorder, span)
	recorder.SaveWrite(write)
	return data
}

func readData(recorder *Recorder, span Span, data []byte) {
	var read Read
	recorder.BeginRead(&read, span)
	recorder.EndRead(&read, data)
}

func requirePromise(t *testing.T, report Report, expected Promise) {
	t.Helper()
	if (report.Err() == nil) != (expected == "") || expected != "" && report.Violations[0].Promise != expected {
		t.Fatalf("expected a violation of %q, got %+v", expected, report)
	}
}

func TestCheckJournals(t *testing.T) {
	type script = func(journal *Journal, old, next *Recorder)
	for name, test := range map[string]struct {
		expected Promise
		run      script
	}{
		"saved write is read by the successor": {"", func(_ *Journal, old, next *Recorder) {
			readData(next, firstSpan, writeSaved(old, firstSpan))
			readData(next, secondSpan, zeros)
		}},
		"unsaved write is torn": {"", func(_ *Journal, old, next *Recorder) {
			saved := writeSaved(old, firstSpan)
			unsaved, _ := writeUnsaved(old, firstSpan)
			readData(next, firstSpan, slices.Concat(unsaved[:1024], saved[1024:]))
		}},
		"unsaved write reverts after the successor read it": {LatestRead, func(_ *Journal, old, next *Recorder) {
			saved := writeSaved(old, firstSpan)
			unsaved, _ := writeUnsaved(old, firstSpan)
			readData(next, firstSpan, unsaved)
			readData(next, firstSpan, saved)
		}},
		"unsaved write becomes zeros after the successor read it": {LatestRead, func(journal *Journal, old, next *Recorder) {
			unsaved, _ := writeUnsaved(old, firstSpan)
			readData(next, firstSpan, unsaved)
			readData(attach(journal, testImage, 3), firstSpan, zeros)
		}},
		"successor zeroes what it read": {"", func(journal *Journal, old, next *Recorder) {
			readData(next, firstSpan, writeSaved(old, firstSpan))
			next.BeginZeroing(firstSpan)
			readData(attach(journal, testImage, 3), firstSpan, zeros)
		}},
		"read overlaps a write in flight": {"", func(_ *Journal, old, _ *Recorder) {
			before := writeSaved(old, firstSpan)
			var read Read
			old.BeginRead(&read, firstSpan)
			after := writeSaved(old, firstSpan)
			old.EndRead(&read, slices.Concat(before[:512], after[512:]))
		}},
		"old holder reads its successor's data and zeros": {"", func(journal *Journal, old, next *Recorder) {
			writeSaved(old, secondSpan)
			journal.Depose(old.Handle())
			next.BeginZeroing(secondSpan)
			readData(old, firstSpan, writeSaved(next, firstSpan))
			readData(old, secondSpan, zeros)
		}},
		"old holder reads its successor's zeros over inherited data": {"", func(journal *Journal, _, _ *Recorder) {
			writeSaved(attach(journal, testImage, 3), firstSpan)
			reader := attach(journal, testImage, 4)
			journal.Depose(reader.Handle())
			attach(journal, testImage, 5).BeginZeroing(firstSpan)
			readData(reader, firstSpan, zeros)
		}},
		"a later zeroing does not excuse the owner's zeros": {Durability, func(journal *Journal, old, next *Recorder) {
			writeSaved(old, firstSpan)
			readData(next, firstSpan, zeros)
			attach(journal, testImage, 3).BeginZeroing(firstSpan)
		}},
		"deposed holder fails": {"", func(journal *Journal, old, _ *Recorder) {
			journal.Depose(old.Handle())
			old.RecordError(errors.New("ownership lost"))
		}},
		"saved write reverts": {Durability, func(_ *Journal, old, next *Recorder) {
			stale := writeSaved(old, firstSpan)
			writeSaved(old, firstSpan)
			readData(next, firstSpan, stale)
		}},
		"one saved sector becomes zeros at a second read": {Durability, func(_ *Journal, old, next *Recorder) {
			data := writeSaved(old, firstSpan)
			readData(next, firstSpan, data)
			readData(next, firstSpan, slices.Concat(data[:3584], zeros[3584:]))
		}},
		"saved zeroing reverts": {Durability, func(_ *Journal, old, next *Recorder) {
			stale := writeSaved(old, firstSpan)
			old.SaveWrite(old.BeginZeroing(firstSpan))
			readData(next, firstSpan, stale)
		}},
		"own acknowledged write is missed": {LatestRead, func(_ *Journal, old, _ *Recorder) {
			stale := writeSaved(old, firstSpan)
			writeUnsaved(old, firstSpan)
			readData(old, firstSpan, stale)
		}},
		"own write reads as zeros": {LatestRead, func(_ *Journal, old, _ *Recorder) {
			writeUnsaved(old, firstSpan)
			readData(old, firstSpan, zeros)
		}},
		"uninitialized data": {LatestRead, func(_ *Journal, old, _ *Recorder) {
			readData(old, firstSpan, bytes.Repeat([]byte{1}, testGranuleSize))
		}},
		"data of another image": {LatestRead, func(journal *Journal, old, _ *Recorder) {
			readData(old, firstSpan, writeSaved(attach(journal, testImage+1, 1), firstSpan))
		}},
		"data of another offset": {LatestRead, func(_ *Journal, old, _ *Recorder) {
			readData(old, firstSpan, writeSaved(old, secondSpan))
		}},
		"flipped bit": {LatestRead, func(_ *Journal, old, _ *Recorder) {
			data := writeSaved(old, firstSpan)
			data[len(data)-1] ^= 1
			readData(old, firstSpan, data)
		}},
		"superseded holder reads a cached hole": {LatestRead, func(journal *Journal, old, next *Recorder) {
			readData(old, firstSpan, zeros)
			writeSaved(next, firstSpan)
			journal.Supersede(old.Handle(), firstSpan)
			readData(old, firstSpan, zeros)
		}},
		"queued write lands after the takeover": {Fencing, func(_ *Journal, old, next *Recorder) {
			queued, _ := writeUnsaved(old, firstSpan)
			readData(next, firstSpan, zeros)
			readData(next, firstSpan, queued)
		}},
		"superseded holder's write lands": {Fencing, func(journal *Journal, old, next *Recorder) {
			journal.Supersede(old.Handle(), secondSpan)
			late, _ := writeUnsaved(old, firstSpan)
			readData(next, firstSpan, late)
		}},
		"superseded holder saves a write": {SingleWriter, func(journal *Journal, old, _ *Recorder) {
			journal.Supersede(old.Handle(), secondSpan)
			writeSaved(old, firstSpan)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			journal, otherJournal := newTestJournal(), newTestJournal()
			test.run(journal, attach(journal, testImage, 1), attach(otherJournal, testImage, 2))
			var report Report
			require.NoError(t, report.CheckJournals(otherJournal.Bytes(), journal.Bytes()))
			requirePromise(t, report, test.expected)
		})
	}
}

func TestOwnerErrorIsUnexpected(t *testing.T) {
	journal := newTestJournal()
	attach(journal, testImage, 1).RecordError(errors.New("input/output error"))
	var report Report
	if err := report.CheckJournals(journal.Bytes()); err != nil || report.UnexpectedErrorCount != 1 || len(report.UnexpectedErrors) != 1 {
		t.Fatalf("CheckJournals returned %v with %+v; expected one unexpected error", err, report)
	}
}

func TestRepeatedReadsDoNotGrowJournal(t *testing.T) {
	journal := newTestJournal()
	data := writeSaved(attach(journal, testImage, 1), firstSpan)
	reader := attach(journal, testImage, 2)
	readData(reader, firstSpan, data)
	expected := len(journal.Bytes())
	if readData(reader, firstSpan, data); len(journal.Bytes()) != expected {
		t.Fatalf("the journal grew from %d to %d bytes", expected, len(journal.Bytes()))
	}
}

func TestCheckLandings(t *testing.T) {
	journal := newTestJournal()
	oldData, newData := writeSaved(attach(journal, testImage, 1), firstSpan), writeSaved(attach(journal, testImage, 2), secondSpan)
	write := func(second int64, key base.Key, data []byte) Landing {
		return Landing{Time: time.Unix(second, 0), Key: key, DataPrefix: data[:identitySize]}
	}
	copyData := func(second int64, key base.Key) Landing {
		return Landing{Time: time.Unix(second, 0), Key: key, IsCopy: true, DataPrefix: oldData[:identitySize]}
	}
	preempt := func(second int64) Landing { return Landing{Time: time.Unix(second, 0), Key: 1, Kind: Preempt} }
	ordered := []Landing{write(1, 1, oldData), preempt(2), write(4, 2, newData)}
	for name, test := range map[string]struct {
		expected    Promise
		home, other []Landing
	}{
		"preempts precede the reissue":      {"", ordered, []Landing{preempt(3)}},
		"another unit preempts late":        {Fencing, ordered, []Landing{preempt(5)}},
		"another unit never preempts":       {Fencing, ordered, nil},
		"write under the preempted key":     {Fencing, ordered, []Landing{preempt(2), write(3, 1, oldData)}},
		"leader copies during a relocation": {"", append(ordered, copyData(8, base.LeaderKey(1))), []Landing{preempt(3)}},
		"leader copies after a relocation":  {SingleWriter, append(ordered, copyData(10, base.LeaderKey(1))), []Landing{preempt(3)}},
		"leader writes during a relocation": {SingleWriter, append(ordered, write(8, base.LeaderKey(1), oldData)), []Landing{preempt(3)}},
		"host copies during a relocation":   {SingleWriter, append(ordered, copyData(8, 3)), []Landing{preempt(3)}},
		"host writes during a relocation":   {SingleWriter, append(ordered, write(8, 3, oldData)), []Landing{preempt(3)}},
		"old holder writes to another unit": {SingleWriter, ordered, []Landing{preempt(3), write(5, 3, oldData)}},
		"old holder writes by a new key":    {SingleWriter, append(ordered, write(5, base.LeaderKey(1), oldData)), []Landing{preempt(3)}},
	} {
		t.Run(name, func(t *testing.T) {
			var report Report
			report.CheckLandings([]UnitRecord{{Unit: "home", Landings: test.home}, {Unit: "home"}, {Unit: "other", Landings: test.other}, {Unit: "silent", HadFault: true}},
				[]Takeover{{testImage, 1, 2}}, Relocation{testImage, time.Unix(7, 0), time.Unix(9, 0)})
			requirePromise(t, report, test.expected)
			if test.expected == "" && report.OrderedTakeoverCount != 1 {
				t.Fatalf("OrderedTakeoverCount is %d, expected 1", report.OrderedTakeoverCount)
			}
		})
	}
}

func TestWriteOrderOnPair(t *testing.T) {
	journal := newTestJournal()
	oldWrite := Landing{Key: 1, DataPrefix: writeSaved(attach(journal, testImage, 1), firstSpan)}
	newWrite := Landing{Key: 2, DataPrefix: writeSaved(attach(journal, testImage, 2), firstSpan)}
	resynchronization := Landing{Kind: Resynchronization}
	newPromotion := func(epoch uint64) Landing { return Landing{Kind: Promotion, MirrorEpoch: epoch} }
	const first, second = 0, 1
	type step struct {
		replicaIndex int
		landing      Landing
	}
	for name, test := range map[string]struct {
		expected Promise
		steps    []step
	}{
		"deposed, then resynchronized":    {"", []step{{second, newPromotion(2)}, {first, newWrite}, {first, oldWrite}, {first, resynchronization}, {first, newPromotion(3)}}},
		"never deposed":                   {SingleWriter, []step{{first, newWrite}, {first, oldWrite}, {first, resynchronization}}},
		"deposed only after the write":    {SingleWriter, []step{{first, newWrite}, {first, oldWrite}, {second, newPromotion(2)}, {first, resynchronization}}},
		"next epoch has the same primary": {SingleWriter, []step{{first, newPromotion(2)}, {first, newWrite}, {first, oldWrite}, {first, resynchronization}}},
		"never resynchronized":            {SingleWriter, []step{{second, newPromotion(2)}, {second, newWrite}, {first, oldWrite}}},
		"resynchronized before the write": {SingleWriter, []step{{second, newPromotion(2)}, {second, newWrite}, {first, resynchronization}, {first, oldWrite}}},
		"promoted before resynchronizing": {SingleWriter, []step{{second, newPromotion(2)}, {second, newWrite}, {first, oldWrite}, {first, newPromotion(3)}, {first, resynchronization}}},
		"old write on the new primary":    {SingleWriter, []step{{first, newWrite}, {second, newPromotion(2)}, {second, oldWrite}, {first, resynchronization}}},
	} {
		t.Run(name, func(t *testing.T) {
			pair := make([]UnitRecord, 2)
			for index, next := range append([]step{{first, newPromotion(1)}}, test.steps...) {
				next.landing.Time = time.Unix(int64(index), 0)
				pair[next.replicaIndex].Landings = append(pair[next.replicaIndex].Landings, next.landing)
			}
			var report Report
			report.CheckLandings(pair, nil)
			requirePromise(t, report, test.expected)
		})
	}
}

func TestPayloadIsIncompressible(t *testing.T) {
	recorder := attach(newTestJournal(), testImage, 1)
	payload := slices.Concat(writeSaved(recorder, firstSpan), writeSaved(recorder, firstSpan), writeSaved(recorder, secondSpan))
	var compressed bytes.Buffer
	writer, _ := flate.NewWriter(&compressed, flate.BestCompression)
	if _, err := writer.Write(payload); errors.Join(err, writer.Close()) != nil || compressed.Len() < len(payload) {
		t.Fatalf("%d bytes were compressed to %d (error: %v)", len(payload), compressed.Len(), err)
	}
}

func BenchmarkRecordWrite(b *testing.B) {
	recorder, data := attach(newTestJournal(), testImage, 1), make([]byte, testGranuleSize)
	for b.Loop() {
		write := recorder.BeginWrite(firstSpan, data)
		recorder.AcknowledgeWrite(write)
		recorder.SaveWrite(write)
	}
}
