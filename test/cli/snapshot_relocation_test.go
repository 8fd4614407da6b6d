package cli_test

import (
	"slices"
	"testing"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

// layeredCluster has the template debian on unit0, and its clone vm1 with a snapshot.
type layeredCluster struct {
	*testcluster.Cluster
	t        *testing.T
	contents map[string][]byte
}

func startLayeredCluster(t *testing.T, options testcluster.Options) layeredCluster {
	t.Parallel()
	options.UnitSize, options.ConfigureUnit = 256*config.MiB, func(unit *config.Unit) { unit.StoreEngine = "log" }
	cluster, template := startWithSnapshots(t, options), generateData(1, 6*mebibyte)
	cluster.RunCLI("image", "import", writeTemporaryFile(t, template), "debian")
	cluster.RunCLI("image", "relocate", "debian", "--to", "unit0")
	cluster.RunCLI("snapshot", "create", "debian@v1")
	cluster.RunCLI("image", "clone", "debian@v1", "vm1")
	clone := slices.Clone(template)
	overwriteImage(t, cluster, clone, generateData(2, 5000), mebibyte)
	cluster.RunCLI("snapshot", "create", "vm1@a")
	contents := map[string][]byte{"debian": template, "debian@v1": template, "vm1@a": slices.Clone(clone), "vm1": clone}
	overwriteImage(t, cluster, clone, generateData(3, 5000), mebibyte+4000)
	return layeredCluster{cluster, t, contents}
}

func (c layeredCluster) requireAllContents() {
	c.t.Helper()
	for name, expected := range c.contents {
		requireImageContents(c.t, c.CLI, name, expected)
	}
}

func TestClonesAreFlattenedAndTheirUnitIsDrained(t *testing.T) {
	c := startLayeredCluster(t, testcluster.Options{UnitCount: 2})
	c.RunCLI("image", "clone", "debian@v1", "vm2")
	c.RunCLI("snapshot", "create", "vm1@b")
	c.contents["vm2"], c.contents["vm1@b"] = c.contents["debian"], slices.Clone(c.contents["vm1"])
	changes := c.RunCLI("image", "diff", "--from-snap", "a", "vm1@b")
	requireFailure(t, c.CLI, "flatten or delete those first", "image", "relocate", "debian", "--to", "unit1")
	requireFailure(t, c.CLI, "a unit that its template does not use", "image", "flatten", "vm1", "--to", "unit0")
	requireFailure(t, c.CLI, "--flatten", "unit", "drain", "unit0")
	c.RunCLI("image", "flatten", "vm2")
	c.RunCLI("image", "flatten", "vm2")
	require.Equal(t, len(queryJSON[[]admin.Image](t, c.CLI, "image", "children", "debian")), 1)

	guest := attachImage(t, c.Cluster, "guest", "vm1")
	c.RunCLI("unit", "drain", "unit0", "--flatten", "--no-wait")
	for index := range 100 {
		data, offset := generateData(byte(index), 5000), int64(index)*60_000
		require.NoError(t, saveData(t.Context(), guest, data, offset))
		copy(c.contents["vm1"][offset:], data)
	}
	require.NoError(t, guest.Close(t.Context()))
	c.RunCLI("unit", "drain", "unit0", "--flatten")
	c.RunCLI("check")
	c.RunCLI("unit", "remove", "unit0")
	c.requireAllContents()
	require.Equal(t, c.RunCLI("image", "diff", "--from-snap", "a", "vm1@b"), changes)
}

func TestPairWithClonesIsConvertedInPlace(t *testing.T) {
	c := startLayeredCluster(t, testcluster.Options{UnitCount: 1, UnitReplicaCount: 2})
	c.RunCLI("unit", "convert", "unit0")
	require.Equal(t, queryJSON[[]admin.Unit](t, c.CLI, "unit", "list")[0].IsConverted(), true)
	c.requireAllContents()
}

func TestConversionDrainsImagesWithSnapshots(t *testing.T) {
	c := startLayeredCluster(t, testcluster.Options{UnitCount: 2})
	requireFailure(t, c.CLI, "--flatten", "unit", "convert", "unit0")
	c.RunCLI("image", "flatten", "vm1")
	c.RunCLI("unit", "convert", "unit1")
	require.Equal(t, queryJSON[[]admin.Unit](t, c.CLI, "unit", "list")[1].IsConverted(), true)
	c.requireAllContents()
}

func TestSpreadSnapshotPlacesItsClonesOnItsCopies(t *testing.T) {
	c := startLayeredCluster(t, testcluster.Options{UnitCount: 2})
	c.RunCLI("snapshot", "spread", "debian@v1")
	c.RunCLI("snapshot", "spread", "debian@v1")
	c.RunCLI("image", "clone", "debian@v1", "vm2", "vm3", "vm4", "vm5")
	parents := map[string]bool{}
	for _, clone := range queryJSON[[]admin.Image](t, c.CLI, "image", "children", "debian@v1")[1:] {
		parents[clone.Parent], c.contents[clone.Name] = true, c.contents["debian@v1"]
	}
	require.Equal(t, parents, map[string]bool{"debian@v1": true, "debian.v1.unit1@v1": true})
	c.RunCLI("check")
	c.requireAllContents()
}
