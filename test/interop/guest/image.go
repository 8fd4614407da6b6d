package guest

import (
	"debug/elf"
	_ "embed"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

//go:embed init.sh
var initScript []byte

var (
	baseModules = []string{"virtio_pci", "virtio_net", "virtio_blk", "crc32c_generic"}
	modulePath  = regexp.MustCompile(`(?m)^insmod (\S+)`)
	libraryPath = regexp.MustCompile(`=> (/\S+)`)
)

// Contents lists what an Image holds besides BusyBox and the virtio drivers.
type Contents struct {
	// Modules are loaded at boot, with their dependencies.
	Modules []string
	// Programs are installed in /sbin with their libraries. Each is a path, or
	// a name from open-iscsi or the test machine's PATH. BusyBox's shell
	// prefers its own applets, so call a namesake of one as /sbin/NAME.
	Programs []string
}

// Image is a kernel and its initial RAM file system. Machines can share one.
type Image struct {
	architecture              *architecture
	kernelPath, initramfsPath string
}

// BuildImage assembles an Image in a temporary directory of t. The first use of
// a kernel on a test machine downloads its package with apt-get.
func BuildImage(t testing.TB, kernel Kernel, contents Contents) Image {
	t.Helper()
	architecture := kernel.getArchitecture()
	testcluster.RequireTool(t, architecture.emulator)
	testcluster.RequireTool(t, "cpio")
	release, packageRoot := unpackPackages(t, kernel)
	builder := imageBuilder{t: t, architecture: architecture, packageRoot: packageRoot, root: t.TempDir()}
	builder.writeFile("/init", initScript)
	builder.addProgram("busybox", "/bin")
	for _, program := range contents.Programs {
		builder.addProgram(program, "/sbin")
	}
	builder.addModules(release, slices.Concat(baseModules, contents.Modules))

	image := Image{architecture, filepath.Join(packageRoot, "boot", architecture.kernelFilePrefix+release), filepath.Join(t.TempDir(), "initramfs")}
	runTool(t, builder.root, "sh", "-c", `find . | cpio --create --format=newc --owner=0:0 > "$0"`, image.initramfsPath)
	return image
}

type imageBuilder struct {
	t            testing.TB
	architecture *architecture
	packageRoot  string // The unpacked Debian packages.
	root         string // The guest's root directory.
}

// addModules numbers the files in dependency order, in which init.sh loads them.
func (b imageBuilder) addModules(release string, modules []string) {
	arguments := append([]string{"--dirname", b.packageRoot, "--set-version", release, "--show-depends", "--all"}, modules...)
	isAdded := map[string]bool{}
	for index, match := range modulePath.FindAllStringSubmatch(runTool(b.t, "", "modprobe", arguments...), -1) {
		if path := match[1]; !isAdded[path] {
			isAdded[path] = true
			module := runTool(b.t, "", "xz", "--decompress", "--force", "--stdout", path)
			b.writeFile(fmt.Sprintf("/modules/%03d.ko", index), []byte(module))
		}
	}
}

func (b imageBuilder) addProgram(program, guestDirectory string) {
	path, err := exec.LookPath(filepath.Join(b.packageRoot, guestDirectory, program))
	if err != nil {
		testcluster.RequireTool(b.t, program)
		path, err = exec.LookPath(program)
		require.NoError(b.t, err)
	}
	b.copyFile(path, guestDirectory)
	if !b.isDynamic(path) {
		return
	}
	if b.architecture != amd64 {
		b.addUnpackedLibraries()
		return
	}
	dynamicLoader := b.architecture.dynamicLoader
	b.copyFile(dynamicLoader, filepath.Dir(dynamicLoader))
	searchPath := fmt.Sprintf("%[1]s/lib/x86_64-linux-gnu:%[1]s/usr/lib/x86_64-linux-gnu", b.packageRoot)
	libraries := runTool(b.t, "", dynamicLoader, "--library-path", searchPath, "--list", path)
	for _, match := range libraryPath.FindAllStringSubmatch(libraries, -1) {
		b.copyFile(match[1], "/lib")
	}
}

// addUnpackedLibraries adds every library of the packages, because a foreign loader cannot run here to select them.
func (b imageBuilder) addUnpackedLibraries() {
	for _, pattern := range []string{"lib/*/*.so.*", "usr/lib/*/*.so.*"} {
		paths, err := filepath.Glob(filepath.Join(b.packageRoot, pattern))
		require.NoError(b.t, err)
		for _, path := range paths {
			directory := "/lib"
			if loader := b.architecture.dynamicLoader; filepath.Base(path) == filepath.Base(loader) {
				directory = filepath.Dir(loader)
			}
			b.copyFile(path, directory)
		}
	}
}

func (b imageBuilder) isDynamic(path string) bool {
	file, err := elf.Open(path)
	require.NoError(b.t, err)
	defer func() { require.NoError(b.t, file.Close()) }()
	return file.Section(".interp") != nil
}

func (b imageBuilder) copyFile(path, guestDirectory string) {
	data, err := os.ReadFile(path)
	require.NoError(b.t, err)
	b.writeFile(filepath.Join(guestDirectory, filepath.Base(path)), data)
}

func (b imageBuilder) writeFile(guestPath string, data []byte) {
	path := filepath.Join(b.root, guestPath)
	require.NoError(b.t, os.MkdirAll(filepath.Dir(path), 0o755))
	require.NoError(b.t, os.WriteFile(path, data, 0o755))
}
