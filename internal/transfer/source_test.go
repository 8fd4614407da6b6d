package transfer

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

type writerFunc func(data []byte, offset int64) (int, error)

func (f writerFunc) WriteAt(data []byte, offset int64) (int, error) { return f(data, offset) }

// attachLoopDevice returns a block device whose contents are those of path.
func attachLoopDevice(t *testing.T, path string) string {
	if os.Geteuid() != 0 && os.Getenv("CI") != "true" {
		t.Skip("a loop device needs root")
	}
	losetup := testcluster.RequireTool(t, "losetup")
	device := strings.TrimSpace(testcluster.RunTool(t, exec.Command(losetup, "--find", "--show", path)))
	t.Cleanup(func() { testcluster.RunTool(t, exec.Command(losetup, "--detach", device)) })
	return device
}

func TestWriteThatChangesNoTimestampFailsTheCopy(t *testing.T) {
	for name, getSourcePath := range map[string]func(*testing.T, string) string{
		"file":         func(_ *testing.T, path string) string { return path },
		"block device": attachLoopDevice,
	} {
		t.Run(name, func(t *testing.T) {
			const size = 1 << 20
			file, err := os.Create(filepath.Join(t.TempDir(), "disk"))
			require.NoError(t, errors.Join(err, file.Truncate(size)))
			mapping, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_WRITE, unix.MAP_SHARED)
			require.NoError(t, err)
			copy(mapping, bytes.Repeat([]byte{1}, size))
			source, err := OpenSource(getSourcePath(t, file.Name()))
			require.NoError(t, err)
			defer func() { require.NoError(t, errors.Join(source.Close(), unix.Munmap(mapping), file.Close())) }()
			copyWhileStoring := func(value byte) error {
				return source.copyConsistently(t.Context(), writerFunc(func(data []byte, _ int64) (int, error) {
					if mapping[size-1] != value {
						mapping[size-1] = value
					}
					return len(data), nil
				}), func(int64, int64) {})
			}
			require.NoError(t, copyWhileStoring(1))
			if message := fmt.Sprint(copyWhileStoring(2)); !strings.Contains(message, "was written during the import") {
				t.Errorf("the copy returned %s, expected a refusal", message)
			}
		})
	}
}
