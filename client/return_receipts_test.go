package client_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/require"
)

// A call of their own would cost each handoff a Raft round. TestEndOfAWriteLayoutLogsItsReceipts shows that the log has them.
func TestReceiptsShareTheCompoundOfAReturn(t *testing.T) {
	cluster := startOneUnit(t)
	host := startHost(t, cluster, client.Config{})
	file := host.openFile(host.createFile(imageOptions))
	file.save(0, firstData)
	require.NoError(t, file.Close(newContext(t)))
	response, err := http.Get(cluster.Servers[0].MetricsURL)
	require.NoError(t, err)
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	if expected := `{operation="LAYOUTSTATS",status="NFS4_OK"}`; !strings.Contains(string(metrics), expected) {
		t.Errorf("the server's metrics lack %s", expected)
	}
}
