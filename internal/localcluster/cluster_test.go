package localcluster

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/require"
)

func openTestCluster(t *testing.T, directory, binary string) *Cluster {
	t.Helper()
	cluster, err := Open(Options{Directory: directory, Binary: binary, ServerCount: 3, UnitCount: 2, UnitReplicaCount: 2, AgentCount: 1, UnitSize: config.GiB})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Destroy()) })
	return cluster
}

func isReserved(t *testing.T, expected reservation) bool {
	t.Helper()
	root, err := lockRuntimeRoot()
	require.NoError(t, err)
	defer func() { require.NoError(t, root.Close()) }()
	return slices.Contains(collectReservations(), expected)
}

func TestReservationLastsAsLongAsTheClusterDirectory(t *testing.T) {
	directory := filepath.Join(t.TempDir(), strings.Repeat("long", 50))
	first := openTestCluster(t, directory, "")
	require.NoError(t, first.Close())
	if !isReserved(t, first.reservation) {
		t.Fatal("a stopped cluster lost its reservation")
	}

	second := openTestCluster(t, directory, "")
	for index, node := range second.Nodes() {
		if previous := first.Nodes()[index]; node.MetricsURL != previous.MetricsURL || node.NBDSocket != previous.NBDSocket {
			t.Errorf("the addresses of %s changed when the cluster was reopened", node.Name)
		}
	}
	require.NoError(t, os.RemoveAll(directory))
	if !isReserved(t, first.reservation) {
		t.Error("an open cluster lost its reservation")
	}
	require.NoError(t, second.Close())
	if isReserved(t, first.reservation) {
		t.Error("a deleted cluster kept its reservation")
	}
}

func TestStartReportsWhyANodeExited(t *testing.T) {
	binary := filepath.Join(t.TempDir(), "fencefs")
	require.NoError(t, os.WriteFile(binary, []byte("#!/bin/sh\necho starting\necho 'fencefs: port is in use' >&2\nexit 1\n"), 0o700))
	err := openTestCluster(t, t.TempDir(), binary).Start(t.Context())
	if err == nil || !strings.Contains(err.Error(), " exited: port is in use") {
		t.Errorf("Start returned %v", err)
	}
}

func TestOpensReservationVersion1(t *testing.T) {
	actual, err := loadReservation("testdata")
	if expected := (reservation{"zrrosbcniq", "/srv/demo", 22900, 62}); err != nil || actual != expected {
		t.Errorf("the reservation is %+v, error %v; expected %+v", actual, err, expected)
	}
}
