package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/require"
)

// requireRefusedOutput calls prepare on the destination, once before createOutputFile and once before Commit.
// That call must fail with expectedText, and leave only the prepared file.
func requireRefusedOutput(t *testing.T, overwrite bool, expectedText string, prepare func(path string)) {
	t.Helper()
	for _, isPreparedFirst := range []bool{true, false} {
		path := filepath.Join(t.TempDir(), "export")
		var prepared os.FileInfo
		var refusal error
		if isPreparedFirst {
			prepare(path)
			prepared, _ = os.Stat(path)
			_, refusal = createOutputFile(path, overwrite)
		} else {
			output, err := createOutputFile(path, overwrite)
			require.NoError(t, err)
			prepare(path)
			prepared, _ = os.Stat(path)
			refusal = output.Commit()
			output.Discard()
		}
		current, _ := os.Stat(path)
		entries, _ := os.ReadDir(filepath.Dir(path))
		if refusal == nil || !strings.Contains(refusal.Error(), expectedText) || !os.SameFile(prepared, current) || len(entries) != 1 {
			t.Errorf("isPreparedFirst %v: the error is %v, expected %q; the directory has %v", isPreparedFirst, refusal, expectedText, entries)
		}
	}
}

func TestOutputReplacesNoFileWithoutOverwrite(t *testing.T) {
	for _, contents := range []string{"other", ""} {
		requireRefusedOutput(t, false, "pass --overwrite to replace it", func(path string) {
			require.NoError(t, os.WriteFile(path, []byte(contents), 0o600))
		})
	}
}

func TestOutputReplacesNoLockedFile(t *testing.T) {
	const qemuWritePermissionOffset = 101
	for _, lock := range []unix.Flock_t{{Type: unix.F_RDLCK, Start: qemuWritePermissionOffset, Len: 1}, {Type: unix.F_WRLCK}} {
		requireRefusedOutput(t, true, "is locked by another process", func(path string) {
			file, err := os.Create(path)
			require.NoError(t, err)
			t.Cleanup(func() { require.NoError(t, file.Close()) })
			require.NoError(t, unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &lock))
		})
	}
}

func TestCommittedOutputLeavesNoTemporaryFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "export")
	for index, expected := range []string{"created", "replaced"} {
		output, err := createOutputFile(path, index > 0)
		require.NoError(t, err)
		_, err = output.WriteString(expected)
		require.NoError(t, err)
		require.NoError(t, output.Commit())
		entries, _ := os.ReadDir(filepath.Dir(path))
		if contents, _ := os.ReadFile(path); string(contents) != expected || len(entries) != 1 {
			t.Errorf("the file has %q, expected %q; the directory has %v", contents, expected, entries)
		}
	}
}
