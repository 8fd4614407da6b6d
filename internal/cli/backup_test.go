package cli

import (
	"maps"
	"testing"
)

func TestUnitURLFlagKeepsThePunctuationOfASecret(t *testing.T) {
	expected := map[string]string{"san0": `iscsi://user%a=b,"c@192.0.2.1/target/0`, "san1": "iscsi://192.0.2.1/target/1"}
	actual, err := parseUnitURLFlags([]string{"san0=" + expected["san0"] + ",san1=" + expected["san1"]})
	if err != nil || !maps.Equal(actual, expected) {
		t.Fatalf("got %v and error %v, expected %v", actual, err, expected)
	}
}
