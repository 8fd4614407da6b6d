package daemon

import (
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/pki"
	"github.com/fencefs/fencefs/internal/require"
)

func TestBlockedLogDropsRecordsAndReportsThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		node, err := Open(config.Node{Name: "unit0"}, pki.RoleUnit, writer)
		require.NoError(t, err)
		startTime := time.Now()
		for index := range 2 * maxQueuedLogBytes / 1024 {
			node.Logger.Info(strings.Repeat("x", 1024), "index", index)
		}
		if delay := time.Since(startTime); delay > logWriteTimeout {
			t.Errorf("logging took %v, expected at most %v", delay, logWriteTimeout)
		}

		go func() { _ = writer.CloseWithError(node.Close()) }()
		output, err := io.ReadAll(reader)
		require.NoError(t, err)
		if text := string(output); !strings.Contains(text, "index=1\n") || !strings.Contains(text, "dropped_record_count=") || len(text) > maxQueuedLogBytes+4096 {
			t.Errorf("the log has %d bytes and ends with %q", len(text), text[max(len(text)-200, 0):])
		}
	})
}
