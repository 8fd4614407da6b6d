package metadata

import "testing"

func TestRestoreProtectsAnUnrecordedBackup(t *testing.T) {
	f := newFixture(t, 1)
	if _, err := f.PrepareRestore(f.newRestoreInput(nil)); err != nil {
		t.Fatal(err)
	}
	requireEqual(f, "protected backup count", len(f.ListProtectedBackups(f.now.Time())), 1)
}
