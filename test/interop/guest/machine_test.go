package guest

import (
	"encoding/base64"
	"strings"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/require"
)

func TestMachineRunsScriptsAndMonitorCommands(t *testing.T) {
	image := BuildImage(t, Linux612, Contents{Modules: []string{"nfsv4"}, Programs: []string{"iscsiadm"}})
	machine := Start(t, image, Options{})

	output := machine.Runf("uname -r; grep nfs4 /proc/filesystems; iscsiadm --version")
	if !strings.HasPrefix(output, "6.12.") || !strings.Contains(output, "iscsiadm version") {
		t.Errorf("output = %q, expected the kernel release and the version of iscsiadm", output)
	}
	if output, err := machine.Try("echo before; false; echo after"); err == nil || output != "before" {
		t.Errorf("failing script: output = %q, error = %v", output, err)
	}
	var state struct{ Status string }
	require.NoError(t, machine.Execute("stop", nil, nil))
	require.NoError(t, machine.Execute("query-status", nil, &state))
	if state.Status != "paused" {
		t.Errorf("status = %q, expected paused", state.Status)
	}
}

func TestScriptArrivesWholeWhileOrphansExit(t *testing.T) {
	machine := Start(t, BuildImage(t, Linux612, Contents{}), Options{})
	machine.Runf("while sleep 0.1; do (sleep 0.1 &); done > /dev/null 2>&1 &")
	_, err := machine.serial.conn.Write(base64.StdEncoding.AppendEncode(nil, []byte("echo a"))) // 6 bytes need no padding.
	require.NoError(t, err)
	time.Sleep(time.Second)
	if output := machine.Runf("b"); output != "ab" {
		t.Errorf("output = %q, expected ab", output)
	}
}
