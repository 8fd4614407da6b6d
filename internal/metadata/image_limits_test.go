package metadata

import (
	"errors"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
)

func TestRefusedLimitChangesNothing(t *testing.T) {
	f := newFixture(t, 1)
	id := f.createImage("image")
	mustApply(f, LimitImage{id, []base.LimitSetting{{Name: "read_iops_sec", Value: 100}}})
	_, err := LimitImage{id, []base.LimitSetting{{Name: "read_iops_sec", Value: 200}, {Name: "read_iops_sec_max", Value: 150}}}.apply(f.State)
	requireEqual(f, "a burst below the rate is invalid", errors.Is(err, ErrInvalid), true)
	requireEqual(f, "the limits", f.mustGetFile(id).GetLimits(), base.Limits{ReadIOPS: base.Limit{Rate: 100}})
	mustApply(f, LimitImage{id, []base.LimitSetting{{Name: "read_iops_sec"}}})
	requireEqual(f, "the file stores no limits", f.mustGetFile(id).Limits == nil, true)
}
