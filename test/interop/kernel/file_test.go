package kernel

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/test/interop/kernel/fileservice"
)

const (
	blockSize = 4096
	mebibyte  = 1 << 20
)

// ioModes holds the open flags of buffered and unbuffered I/O.
var ioModes = map[string]int{"buffered": 0, "unbuffered": unix.O_DIRECT}

// guestFile is a file that is open in the guest.
type guestFile struct {
	host       *linuxHost
	descriptor int
}

// openFile opens or creates a file on the mount for reading and writing.
func (h *linuxHost) openFile(name string, flags int) guestFile {
	h.t.Helper()
	return h.openWithFlags(name, flags|unix.O_RDWR|unix.O_CREAT)
}

// openReadOnly opens a file on the mount for unbuffered reading.
func (h *linuxHost) openReadOnly(name string) guestFile {
	h.t.Helper()
	return h.openWithFlags(name, unix.O_RDONLY|unix.O_DIRECT)
}

func (h *linuxHost) openWithFlags(name string, flags int) guestFile {
	h.t.Helper()
	result := guestFile{host: h}.call("Open", fileservice.Call{
		Path: "/mnt/" + name, Flags: flags &^ unix.O_DIRECT, IsDirect: flags&unix.O_DIRECT != 0,
	})
	return guestFile{h, int(result.Value)}
}

func (f guestFile) tryCall(method string, call fileservice.Call) (result fileservice.Result, err error) {
	call.Descriptor = f.descriptor
	err = f.host.files.Call("Service."+method, call, &result)
	return result, err
}

func (f guestFile) call(method string, call fileservice.Call) fileservice.Result {
	f.host.t.Helper()
	result, err := f.tryCall(method, call)
	if err != nil {
		f.host.t.Fatalf("%s in the guest: %v", method, err)
	}
	return result
}

// expectError compares the text of the error, which is all that net/rpc carries.
func (f guestFile) expectError(method string, call fileservice.Call, expected unix.Errno) {
	f.host.t.Helper()
	result, err := f.tryCall(method, call)
	if err == nil || err.Error() != expected.Error() {
		f.host.t.Errorf("%s in the guest returned %d and error %v, expected %q", method, result.Value+int64(len(result.Data)), err, expected)
	}
}

func (f guestFile) write(offset int64, data []byte) {
	f.host.t.Helper()
	if count := f.call("Write", fileservice.Call{Offset: offset, Data: data}).Value; count != int64(len(data)) {
		f.host.t.Fatalf("wrote %d of %d bytes", count, len(data))
	}
}

func (f guestFile) expectData(offset int64, expected []byte) {
	f.host.t.Helper()
	compareData(f.host.t, "the guest", f.call("Read", fileservice.Call{Offset: offset, Length: int64(len(expected))}).Data, expected)
}

func (f guestFile) truncate(size int64) { f.call("Truncate", fileservice.Call{Length: size}) }
func (f guestFile) sync()               { f.call("Sync", fileservice.Call{}) }
func (f guestFile) close()              { f.call("Close", fileservice.Call{}) }

// openNatively opens a file on the other host until the test ends.
func (h *linuxHost) openNatively(name string, options client.OpenOptions) *client.File {
	h.t.Helper()
	file, err := h.native.Open(h.t.Context(), name, options)
	require.NoError(h.t, err)
	h.t.Cleanup(func() { _ = file.Close(h.t.Context()) })
	return file
}

// expectSavedData reads a file from the other host, which bypasses the guest's caches.
func (h *linuxHost) expectSavedData(name string, offset int64, expected []byte) {
	h.t.Helper()
	actual := make([]byte, len(expected))
	_, err := h.openNatively(name, client.OpenOptions{ReadOnly: true}).ReadAt(actual, offset)
	require.NoError(h.t, err)
	compareData(h.t, "the other host, in "+name+",", actual, expected)
}

// runThroughAgent runs qemu-io commands on the NBD export of an image.
func (h *linuxHost) runThroughAgent(name string, commands ...string) {
	h.t.Helper()
	url := fmt.Sprintf("nbd+unix:///%s?socket=%s", name, h.cluster.Agents[0].NBDSocket)
	process := exec.CommandContext(h.t.Context(), testcluster.RequireTool(h.t, "qemu-io"), "-f", "raw", url)
	for _, command := range commands {
		process.Args = append(process.Args, "-c", command)
	}
	if output, err := process.CombinedOutput(); err != nil {
		h.t.Fatalf("%s: %v\n%s", process, err, output)
	}
}

// saveData writes data at the start of file and syncs it.
func saveData(ctx context.Context, file *client.File, data []byte) error {
	if _, err := file.WriteAt(data, 0); err != nil {
		return err
	}
	return file.Sync(ctx)
}

func compareData(t *testing.T, reader string, actual, expected []byte) {
	t.Helper()
	if bytes.Equal(actual, expected) {
		return
	}
	index := 0
	for index < min(len(actual), len(expected)) && actual[index] == expected[index] {
		index++
	}
	t.Errorf("%s read %d bytes, expected %d; from byte %d: %.8x, expected %.8x", reader, len(actual), len(expected), index, actual[index:], expected[index:])
}

func generateData(seed byte, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}
