package agent_test

import (
	"testing"

	"github.com/fencefs/fencefs/internal/config"
)

// The reader has cached its extents, and misses the whole life of the writer, whose discard leaves only holes.
func TestFencedReaderNeitherReadsNorMapsAnImageThatHasBeenWritten(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"tool", "guest"} {
		t.Run(kind, func(t *testing.T) {
			cluster := startCluster(t, 8*config.MiB)
			readerAgent, writerAgent := cluster.Agents[0], cluster.Agents[1]
			runTool(t, "qemu-io", "-f", "raw", "-c", "write -P 7 0 1M", formatURL(writerAgent, imageName))
			var reader, writer *qemuIO
			if kind == "tool" {
				writer = startQEMUIOOnSocket(t, writerAgent.NBDSocket, imageName+"//guest")
				reader = startQEMUIOOnSocket(t, readerAgent.NBDSocket, imageName, "--read-only")
			} else {
				reader = startQEMUIOOnSocket(t, readerAgent.NBDSocket, imageName+"//guest")
				readerAgent.Stop()
				writer = startQEMUIOOnSocket(t, writerAgent.NBDSocket, imageName+"//guest")
				cluster.StartNode(readerAgent)
			}
			reader.runCommands("read -P 7 0 1M", "alloc 0 8M")

			cluster.RunCLI("host", "fence", readerAgent.Name)
			writer.runCommands("discard 0 8M", "flush")
			writer.kill()
			for _, command := range []string{"alloc 0 8M", "read 4M 4k", "read 0 4k"} {
				reader.expectFailure(command)
			}
		})
	}
}
