package metadata

import (
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/base"
)

func TestRunIncludesOnlySavesBetweenItsLastWriteAndItsEnd(t *testing.T) {
	const millisecond = Timestamp(time.Millisecond)
	run := GuestRun{StartTime: 10_500 * millisecond, LastWriteTime: 20_500 * millisecond, EndTime: 30_500 * millisecond}
	for name, testCase := range map[string]struct {
		fileTime, clockTime Timestamp
		isCurrent           bool
	}{
		"current":                               {25_100, 25_600, true},
		"current without a clock":               {25_100, 0, true},
		"stamped by the coarse clock":           {20_495, 0, true},
		"truncated to seconds":                  {20_000, 0, true},
		"copied after the end":                  {40_100, 25_600, true},
		"on a file server with a slow clock":    {5_100, 25_600, true},
		"with a write after the guest's stop":   {20_600, 20_400, true},
		"continued":                             {20_400, 21_000, false},
		"continued without a clock":             {20_400, 0, false},
		"continued and copied":                  {40_100, 15_000, false},
		"of an earlier run":                     {5_100, 5_600, false},
		"of an earlier run, copied in this one": {25_100, 5_600, false},
		"copied without a clock":                {40_100, 0, false},
		"of a host with a fast clock":           {40_100, 40_600, false},
	} {
		save := GuestSave{testCase.fileTime * millisecond, testCase.clockTime * millisecond}
		if run.Includes(save) != testCase.isCurrent || (GuestRun{}).Includes(save) {
			t.Errorf("save %q: Includes returns %t, and %t for the zero run", name, run.Includes(save), GuestRun{}.Includes(save))
		}
	}
}

func TestBarredGuestOutdatesNoSaveOfAnUnwrittenImage(t *testing.T) {
	newRun := func(start, lastWrite, end Timestamp) GuestRun {
		return GuestRun{start * oneSecond, lastWrite * oneSecond, end * oneSecond}
	}
	runs := map[base.AttachmentID]GuestRun{1: newRun(2, 2, 5), 2: newRun(10, 18, 50), 3: newRun(20, 20, 30)}
	for _, roles := range [][2]Role{{RoleRevoked, RoleHolder}, {RoleYielded, RoleYielded}} {
		ownership := Ownership{Image: Image{RunWriter: 2}, Attachments: []Attachment{{ID: 1, Role: RoleYielded}, {ID: 2, Role: roles[0]}, {ID: 3, Role: roles[1]}}}
		for _, id := range []base.AttachmentID{1, 3, 2, 2, 1} {
			ownership.MergeRun(id, runs[id])
		}
		for saveTime, isCurrent := range map[Timestamp]bool{3: false, 15: false, 25: true} {
			if ownership.LastRun.Includes(GuestSave{FileTime: saveTime * oneSecond}) != isCurrent {
				t.Errorf("with roles %v, Includes returns %t for a save at %d s", roles, !isCurrent, saveTime)
			}
		}
	}
}

func TestSuccessorWithALaggingClockHidesNoWrite(t *testing.T) {
	ownership := Ownership{Image: Image{RunWriter: 1}, Attachments: []Attachment{{ID: 1, Role: RoleRevoked}, {ID: 2, Role: RoleHolder}}}
	ownership.MergeRun(2, GuestRun{20 * oneSecond, 20 * oneSecond, 21 * oneSecond})
	ownership.MergeRun(1, GuestRun{10 * oneSecond, 40 * oneSecond, 70 * oneSecond})
	if ownership.LastRun.Includes(GuestSave{FileTime: 25 * oneSecond}) {
		t.Error("a save from before the last write is current")
	}
}

func TestFailedDestinationsRunAdmitsNoOutdatedSave(t *testing.T) {
	ownership := Ownership{Image: Image{RunWriter: 1}, Attachments: []Attachment{{ID: 1, Role: RoleHolder}, {ID: 2, Role: RoleDestination}}}
	mergeRun := func(id base.AttachmentID, start, lastWrite, end Timestamp) {
		ownership.MergeRun(id, GuestRun{start * oneSecond, lastWrite * oneSecond, end * oneSecond})
		if ownership.LastRun.Includes(GuestSave{FileTime: 25 * oneSecond}) {
			t.Errorf("after the report of attachment %d, a save from before the last write is current", id)
		}
	}
	mergeRun(2, 20, 20, 30)
	ownership.Attachments[0].Role = RoleRevoked
	mergeRun(2, 20, 20, 30)
	ownership.Attachments = []Attachment{{ID: 1, Role: RoleRevoked}, {ID: 3, Role: RoleHolder}}
	mergeRun(3, 50, 50, 60)
	mergeRun(1, 10, 40, 70)
}
