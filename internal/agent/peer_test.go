package agent

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/fencefs/fencefs/internal/require"
)

func TestOnlyAQEMUIsRefusedForALongCommandLine(t *testing.T) {
	for name, isRefused := range map[string]bool{"qemu-io": false, "qemu-kvm": true} {
		command := exec.CommandContext(t.Context(), "sh")
		command.Args = append([]string{name, "-c", "echo; read line"}, slices.Repeat([]string{strings.Repeat("x", maxCommandLineSize/4)}, 5)...)
		input, err := command.StdinPipe()
		require.NoError(t, err)
		output, err := command.StdoutPipe()
		require.NoError(t, err)
		require.NoError(t, command.Start())
		_, err = output.Read(make([]byte, 1))
		require.NoError(t, err)
		if _, err := readProgram(command.Process.Pid); (err != nil) != isRefused {
			t.Errorf("%s: readProgram returned %v", name, err)
		}
		_, err = input.Write([]byte("\n"))
		require.NoError(t, err)
		require.NoError(t, command.Wait())
	}
}
