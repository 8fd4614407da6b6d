package daemon

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/pki"
	"github.com/fencefs/fencefs/internal/pki/pkitest"
	"github.com/fencefs/fencefs/internal/require"
)

func openTestNode(t *testing.T) *Node {
	t.Helper()
	node, err := Open(config.Node{
		Name:             "unit0",
		DataDirectory:    filepath.Join(t.TempDir(), "missing", "data"),
		RuntimeDirectory: t.TempDir(),
		CredentialsFile:  pkitest.NewAuthority(t).IssueFile(pki.RoleUnit, "unit0"),
		MetricsAddress:   "127.0.0.1:0",
	}, pki.RoleUnit, io.Discard)
	require.NoError(t, err)
	t.Cleanup(func() {
		if err := node.Close(); err != nil {
			t.Error(err)
		}
	})
	return node
}

func TestMonitoringEndpoints(t *testing.T) {
	node := openTestNode(t)
	checkResponse := func(path string, expectedStatus int, expectedText string) {
		t.Helper()
		response := httptest.NewRecorder()
		node.Mux.ServeHTTP(response, httptest.NewRequest(http.MethodGet, path, nil))
		if response.Code != expectedStatus || !strings.Contains(response.Body.String(), expectedText) {
			t.Errorf("GET %s returned %d %q, expected %d %q", path, response.Code, response.Body, expectedStatus, expectedText)
		}
	}
	checkResponse("/metrics", http.StatusOK, `fencefs_node_info{node="unit0",role="unit"`)
	checkResponse("/healthz", http.StatusOK, "ok")
	checkResponse("/debug/pprof/", http.StatusNotFound, "")
	checkResponse("/readyz", http.StatusServiceUnavailable, "starting")
	node.SetReadinessCheck(func(context.Context) error { return nil })
	checkResponse("/readyz", http.StatusOK, "ok")
}

func TestOpenRefusesAnotherNodesResources(t *testing.T) {
	running := openTestNode(t)
	for expected, settings := range map[string]config.Node{
		"in use by another fencefs process":        {DataDirectory: running.DataDirectory},
		"choose another port":                      {MetricsAddress: running.MetricsAddress},
		`install the file issued for unit "unit1"`: {Name: "unit1", CredentialsFile: running.CredentialsFile},
	} {
		if _, err := Open(settings, pki.RoleUnit, io.Discard); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Open returned %v, expected %q", err, expected)
		}
	}
}
