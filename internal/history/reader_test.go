package history

import (
	"testing"

	"github.com/fencefs/fencefs/internal/require"
)

func TestReaderBesideAnOwner(t *testing.T) {
	for name, test := range map[string]struct {
		expected Promise
		span     Span
		data     string
	}{
		"write of the checkpoint":              {"", firstSpan, "saved"},
		"later unsynced write that is lost":    {"", firstSpan, "unsaved"},
		"write before the checkpoint":          {LatestRead, firstSpan, "overwritten"},
		"zeros":                                {LatestRead, firstSpan, "zeros"},
		"saved write of the predecessor":       {"", secondSpan, "inherited"},
		"zeros for the write of a predecessor": {LatestRead, secondSpan, "zeros"},
	} {
		t.Run(name, func(t *testing.T) {
			journal, data := newTestJournal(), map[string][]byte{"zeros": zeros}
			data["inherited"] = writeSaved(attach(journal, testImage, 1), secondSpan)
			owner, reader := attach(journal, testImage, 2), attach(journal, testImage, 3)
			data["overwritten"] = writeSaved(owner, firstSpan)
			data["saved"] = writeSaved(owner, firstSpan)
			reader.FollowOwner(journal.TakeCheckpoint(owner.Handle()))
			lastSaved := writeSaved(owner, firstSpan)
			data["unsaved"], _ = writeUnsaved(owner, firstSpan)
			readData(reader, test.span, data[test.data])
			readData(attach(journal, testImage, 4), firstSpan, lastSaved)

			var report Report
			require.NoError(t, report.CheckJournals(journal.Bytes()))
			requirePromise(t, report, test.expected)
		})
	}
}

func TestReaderOfASnapshot(t *testing.T) {
	for name, expected := range map[string]Promise{"overwritten": LatestRead, "saved": "", "concurrent": "", "later": LatestRead} {
		t.Run(name, func(t *testing.T) {
			journal, data := newTestJournal(), map[string][]byte{}
			owner, reader := attach(journal, testImage, 1), attach(journal, testImage, 2)
			data["overwritten"] = writeSaved(owner, firstSpan)
			data["saved"] = writeSaved(owner, firstSpan)
			reader.FollowOwner(journal.TakeCheckpoint(owner.Handle()))
			data["concurrent"], _ = writeUnsaved(owner, firstSpan)
			reader.ExcludeWritesAfter(journal.TakeCheckpoint(owner.Handle()).LastIssued)
			data["later"] = writeSaved(owner, firstSpan)
			readData(reader, firstSpan, data[name])

			var report Report
			require.NoError(t, report.CheckJournals(journal.Bytes()))
			requirePromise(t, report, expected)
		})
	}
}
