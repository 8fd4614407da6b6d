package survey

import (
	"testing"

	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/units"
)

func TestUnitURLReplacesTheCredentialsOfTheBackup(t *testing.T) {
	unit, _ := units.ParseUnitURL("iscsi://user%old@192.0.2.1/iqn.2027-01.test:san/0")
	unit.ID, unit.Name = 1, "san0"
	units, err := applyUnitURLs([]metadata.Unit{unit}, map[string]string{"san0": "iscsi://user%new@192.0.2.1/iqn.2027-01.test:san/0"})
	if err != nil || len(units) != 1 || units[0].ID != 1 || units[0].CHAPSecret != "new" {
		t.Fatalf("got %+v, %v; expected unit 1 with the new secret", units, err)
	}
}
