package require

import (
	"reflect"
	"testing"
)

// Equal ends the test unless actual and expected are deeply equal.
func Equal[T any](t testing.TB, actual, expected T) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Fatalf("value is %+v, expected %+v", actual, expected)
	}
}
