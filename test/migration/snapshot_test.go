package migration_test

import (
	"crypto/sha256"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/localcluster"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

func computeDigest(cli testcluster.CLI, name string) [sha256.Size]byte {
	return sha256.Sum256([]byte(cli.RunCLI("image", "export", name, "-")))
}

// runBesideRestart kills the node that findVictim returns while a command runs. The command is repeated once if it meets a unit that is down.
func (s *scenario) runBesideRestart(findVictim func() *localcluster.Node, arguments ...string) (output string) {
	victim, result := findVictim(), make(chan error)
	go func() {
		var err error
		output, err = s.cluster.TryCLI(arguments...)
		result <- err
	}()
	s.restartNode(victim)
	err := <-result
	require.NoError(s.t, s.cluster.WaitUntilHealthy(s.t.Context()))
	if err != nil {
		s.t.Log(err)
		return s.cluster.RunCLI(arguments...)
	}
	return output
}

func (s *scenario) findPrimary() *localcluster.Node {
	replicas := testcluster.CallAdmin(s.cluster, admin.GetStatus, admin.Empty{}).Units[0].Replicas
	return s.cluster.FindNode(replicas[slices.IndexFunc(replicas, func(replica admin.UnitReplica) bool { return replica.IsPrimary })].Name)
}

// requireFileSystem replays the journal of a copy of name, which must then be clean and have marker.
func (s *scenario) requireFileSystem(cli testcluster.CLI, name, marker string) {
	path := filepath.Join(s.t.TempDir(), "raw")
	cli.RunCLI("image", "export", name, path)
	s.runTool("e2fsck", "-p", "-E", "journal_only", path)
	s.runTool("e2fsck", "-fn", path)
	content, err := exec.Command(testcluster.RequireTool(s.t, "debugfs"), "-R", "cat marker", path).Output()
	require.NoError(s.t, err)
	require.Equal(s.t, strings.TrimSpace(string(content)), marker)
	require.NoError(s.t, os.Remove(path))
}

// A snapshot has the marker that the guest saved before it, and not the one after it.
func TestGuestIsClonedBackedUpAndRolledBackUnderKills(t *testing.T) {
	t.Parallel()
	for _, interfaceName := range []string{"nbd", "vhost-user"} {
		t.Run(interfaceName, func(t *testing.T) {
			t.Parallel()
			s := createScenarioWithOptions(t, "raw", testcluster.Options{AgentCount: 2, UnitCount: 1, UnitReplicaCount: 2})
			source, backup := s.cluster.CLI, testcluster.Start(t, testcluster.Options{ServerCount: 1, UnitCount: 1}).CLI
			source.RunCLI("image", "rename", "disk", "template")
			templateDigest := computeDigest(source, "template")
			source.RunCLI("snapshot", "create", "template@v1")
			source.RunCLI("image", "clone", "template@v1", "disk")
			for index := 0; interfaceName == "vhost-user" && index < len(s.cluster.Agents); index++ {
				s.vhostPaths = append(s.vhostPaths, strings.TrimSpace(source.RunCLI("agent", "attach", "disk", "--config", s.cluster.Agents[index].ConfigPath)))
			}
			s.bootGuest()
			s.machine.Runf("%s", backgroundScript)

			findAgent := func() *localcluster.Node { return s.cluster.Agents[s.agentIndex] }
			previous := ""
			for round, findVictim := range []func() *localcluster.Node{findAgent, s.cluster.GetLeader, s.findPrimary} {
				name := fmt.Sprint("s", round)
				s.machine.Runf("echo %s | dd of=/disk/marker conv=fsync", name)
				s.runBesideRestart(findVictim, "snapshot", "create", "disk@"+name)
				s.machine.Runf("echo later | dd of=/disk/marker conv=fsync,notrunc")
				stream := s.runBesideRestart(findVictim, "image", "export-diff", "--from-snap", previous, "disk@"+name, "-")
				_, err := backup.TryCLIWithInput(strings.NewReader(stream), "image", "import-diff", "-", "disk")
				require.NoError(t, err)
				s.verifyProgress()
				s.requireFileSystem(backup, "disk@"+name, name)
				previous = name
			}
			source.RunCLI("snapshot", "delete", "disk@s0")
			s.verifyProgress()

			t.Log("kill the guest and its host, roll back, and boot on the other host")
			s.machine.Kill()
			findAgent().Kill()
			source.RunCLI("snapshot", "rollback", "--force", "disk@s1")
			s.cluster.StartAll()
			for _, pair := range [][2]string{{"disk", "disk@s1"}, {"disk@s1", "disk@s1"}, {"disk@s2", "disk@s2"}} {
				require.Equal(t, computeDigest(source, pair[0]), computeDigest(backup, pair[1]))
			}
			s.agentIndex = 1
			s.bootGuest()
			require.Equal(t, s.machine.Runf("cat /disk/marker"), "s1")
			source.RunCLI("snapshot", "purge", "disk")
			s.verifyProgress()
			s.checkFileSystem()
			require.Equal(t, computeDigest(source, "template@v1"), templateDigest)
			source.RunCLI("check", "--deep")
		})
	}
}
