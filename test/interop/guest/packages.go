package guest

import (
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

// Kernel is the name of a Debian kernel meta-package.
type Kernel string

// The kernels of Debian 12.
const (
	Linux61  Kernel = "linux-image-amd64"
	Linux612 Kernel = "linux-image-6.12-amd64"
	// Linux612LargePages has 64 KiB pages. It runs only BusyBox, open-iscsi and static programs for ppc64le.
	Linux612LargePages Kernel = "linux-image-6.12-powerpc64le-64k"
)

var kernelDependency = regexp.MustCompile(`Depends: linux-image-(\S+)`)

// unpackPackages returns the kernel's release, and a directory in the user's
// cache that holds the contents of its package and of its architecture's userPackages.
func unpackPackages(t testing.TB, kernel Kernel) (release, directory string) {
	t.Helper()
	architecture := kernel.getArchitecture()
	aptOptions := preparePackageLists(t, architecture)
	match := kernelDependency.FindStringSubmatch(runTool(t, "", "apt-cache", append(aptOptions, "depends", string(kernel))...))
	if match == nil {
		t.Fatalf("package %s depends on no kernel image", kernel)
	}
	release = match[1]
	cacheDirectory, err := os.UserCacheDir()
	require.NoError(t, err)
	directory = filepath.Join(cacheDirectory, "fencefs-test", release)
	if _, err := os.Stat(directory); err == nil {
		return release, directory
	}

	require.NoError(t, os.MkdirAll(filepath.Dir(directory), 0o755))
	stagingDirectory, err := os.MkdirTemp(filepath.Dir(directory), "staging")
	require.NoError(t, err)
	defer func() { require.NoError(t, os.RemoveAll(stagingDirectory)) }()
	downloadDirectory := t.TempDir()
	runTool(t, downloadDirectory, "apt-get", slices.Concat(aptOptions, []string{"download", "linux-image-" + release}, architecture.userPackages)...)
	archives, err := os.ReadDir(downloadDirectory)
	require.NoError(t, err)
	for _, archive := range archives {
		runTool(t, downloadDirectory, "dpkg", "--extract", archive.Name(), stagingDirectory)
	}
	runTool(t, "", "depmod", "--basedir", stagingDirectory, release)
	// A concurrent test may have finished the same directory first.
	if err := os.Rename(stagingDirectory, directory); !errors.Is(err, fs.ErrExist) {
		require.NoError(t, err)
	}
	return release, directory
}

// preparePackageLists returns the options with which apt sees the packages of architecture.
// It downloads the lists of a foreign one to a temporary directory, and leaves the machine's own alone.
func preparePackageLists(t testing.TB, architecture *architecture) (aptOptions []string) {
	if architecture == amd64 {
		return nil
	}
	directory := t.TempDir()
	aptOptions = []string{
		"-oAPT::Architecture=" + architecture.debianName, "-oAPT::Architectures=" + architecture.debianName,
		"-oDir::State::Lists=" + directory, "-oDir::Cache=" + t.TempDir(), "-oDir::State::status=" + os.DevNull,
	}
	runTool(t, "", "apt-get", append(aptOptions, "update")...)
	return aptOptions
}

// runTool runs a program of the test machine in directory and returns its standard output.
func runTool(t testing.TB, directory, name string, arguments ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), name, arguments...)
	command.Dir = directory
	return testcluster.RunTool(t, command)
}
