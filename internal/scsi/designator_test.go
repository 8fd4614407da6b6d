package scsi

import (
	"testing"

	"github.com/google/go-cmp/cmp"
)

func TestOnlyDesignatorsOfTheLogicalUnitAreListed(t *testing.T) {
	page := "\x00\x83\x00\x00" +
		"\x01\x23\x00\x06target" + "\x01\x13\x00\x04port" + "\x02\x01\x00\x06vendor" +
		"\x01\x03\x00\x05first" + "\x01\x02\x00\x06second" + "\x01\x03\x00\x10truncated"
	expected := []Designator{{DesignatorNAA, []byte("first")}, {DesignatorEUI64, []byte("second")}}
	if diff := cmp.Diff(expected, ListUnitDesignators([]byte(page))); diff != "" {
		t.Errorf("designators differ (-expected +actual):\n%s", diff)
	}
}
