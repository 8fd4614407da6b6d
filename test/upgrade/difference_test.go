package upgrade_test

import (
	"strings"
	"testing"

	"github.com/fencefs/fencefs/internal/require"
)

func TestDifferenceFromASnapshotOfRelease040NeedsAnEqualBase(t *testing.T) {
	t.Parallel()
	c := startLayeredCluster(t, buildRelease(t, "0.4.0"), "log")
	stream := c.RunCLI("image", "export-diff", "--from-snap", "a", "template@b", "-")
	importOnto := func(image, parent string) error {
		c.earlier.RunCLI("image", "clone", parent, image)
		c.earlier.RunCLI("snapshot", "create", image+"@a")
		_, err := c.TryCLIWithInput(strings.NewReader(stream), "image", "import-diff", "-", image)
		return err
	}
	require.NoError(t, importOnto("equal", "template@a"))
	if err := importOnto("different", "template@b"); err == nil || !strings.Contains(err.Error(), `another snapshot named "a"`) {
		t.Errorf("the import onto another base has returned %v", err)
	}
}
