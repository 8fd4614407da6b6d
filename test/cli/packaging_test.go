package cli_test

import (
	"debug/elf"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/top"
)

// The build occupies every processor, so this test is not parallel.
func TestPackagedBinaryRunsACluster(t *testing.T) {
	dpkgDeb, outputDirectory, root := testcluster.RequireTool(t, "dpkg-deb"), t.TempDir(), t.TempDir()
	testcluster.RunTool(t, exec.Command("../../packaging/build-deb", outputDirectory))
	packages, _ := filepath.Glob(filepath.Join(outputDirectory, "*.deb"))
	testcluster.RunTool(t, exec.Command(dpkgDeb, "--extract", packages[0], root))
	for _, path := range []string{
		"lib/systemd/system/fencefs-agent@.service",
		"usr/share/man/man1/fencefs-image-import.1.gz",
		"usr/share/bash-completion/completions/fencefs",
		"usr/share/fencefs/alerts.yml",
		"usr/share/doc/fencefs/README.md",
		"usr/share/doc/fencefs/docs/guarantees.md",
		"usr/share/doc/fencefs/journal/README.md",
	} {
		if info, err := os.Stat(filepath.Join(root, path)); err != nil || info.Size() == 0 {
			t.Errorf("the package lacks %s", path)
		}
	}

	binary := filepath.Join(root, "usr/bin/fencefs")
	executable, err := elf.Open(binary)
	require.NoError(t, err)
	if executable.Section(".interp") != nil {
		t.Error("the packaged binary is dynamically linked")
	}
	require.NoError(t, executable.Close())

	cli, data := testcluster.Start(t, testcluster.Options{Binary: binary}).CLI, generateData(1, mebibyte)
	requireText(t, cli.RunCLI("--version"), "version 0.5.0")
	cli.RunCLI("image", "import", writeTemporaryFile(t, data), "vm1")
	requireImageContents(t, cli, "vm1", data)
}

func TestStockTLSClientAuthenticatesTheAdminAPI(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{UnitCount: 1})
	credentials := cluster.AdminConfig.CredentialsFile
	for _, address := range cluster.AdminConfig.AdminAddresses {
		testcluster.RunTool(t, exec.Command("curl", "--noproxy", "*", "--fail", "--retry", "8", "--location",
			"--cacert", credentials, "--cert", credentials, "--data", "{}", "https://"+address+admin.GetStatus.Path))
	}
}

func TestAlertsAndDashboardUseExistingMetrics(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ServerCount: 1, UnitCount: 1, AgentCount: 1})
	startAgentLoad(t, cluster)
	paths, _ := filepath.Glob("../../packaging/monitoring/*")
	for _, path := range append(paths, "../../docs/operations.md") {
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, name := range regexp.MustCompile(`fencefs_[a-z_]*[a-z]\b`).FindAllString(string(text), -1) {
			testcluster.WaitUntil(t, "a node exports "+name, func() bool {
				return slices.ContainsFunc(cluster.AdminConfig.MetricsTargets, func(address string) bool {
					families, _ := top.ScrapeMetrics(t.Context(), address)
					return families[strings.TrimSuffix(name, "_bucket")] != nil
				})
			})
		}
	}
}
