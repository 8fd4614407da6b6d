package unit

import (
	"slices"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/history"
	"github.com/fencefs/fencefs/internal/scsi/reservation"
	"github.com/fencefs/fencefs/internal/unit/control"
)

func TestLandingRecordSeparatesTheWritersOfOneKey(t *testing.T) {
	journal, record := history.OpenJournal(make([]byte, 1<<12)), newLandingRecord(1<<20)
	var recorders []*history.Recorder
	for epoch := range history.Epoch(2) {
		recorders = append(recorders, journal.NewRecorder(history.Attachment{Image: 1, Epoch: epoch + 1, GranuleSize: base.BlockSize, WritableGranuleCount: 1}))
	}
	var expected []control.LandingKind
	for index, write := range []struct {
		recorderIndex int
		groupNumber   byte
		expectedKind  control.LandingKind // Empty if the write is not recorded.
	}{
		{0, 0, control.LandingWrite},
		{0, 0, ""},
		{1, 0, control.LandingWrite},
		{0, 0, control.LandingWrite},
		{0, control.CopyGroupNumber, control.LandingCopy},
		{0, 0, control.LandingWrite},
	} {
		data := make([]byte, base.BlockSize)
		recorders[write.recorderIndex].BeginWrite(history.Span{GranuleCount: 1}, data)
		record.recordChange(reservation.Registration{Key: base.LeaderKey(1)}, base.DeviceRange{End: base.BlockSize}, data, write.groupNumber)
		if write.expectedKind != "" {
			expected = append(expected, write.expectedKind)
		}
		landings := record.getPage(0).Landings
		if !slices.EqualFunc(landings, expected, func(landing control.Landing, kind control.LandingKind) bool { return landing.Kind == kind }) {
			t.Fatalf("after write %d the record is %+v, expected the kinds %q", index, landings, expected)
		}
	}
}
