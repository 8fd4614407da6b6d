// Package repository_test checks the structure of the source tree.
package repository_test

import (
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/fencefs/fencefs/internal/require"
)

const (
	rootDirectory = "../.."
	modulePrefix  = "github.com/fencefs/fencefs/"
)

// layers assigns every directory tree to a layer, lowest first.
// A package imports only from its own layer and lower ones.
var layers = []struct{ name, trees string }{
	{"utility", "internal/aesgcm internal/atomicfile internal/base internal/block internal/bootid internal/cpucache internal/crctrailer internal/datahash internal/eventloop internal/fairness internal/mutation internal/netfault internal/pathmtu internal/pki internal/rawsocket internal/throttle internal/wait internal/yield"},
	{"wire", "internal/iscsi internal/nbd internal/nfs internal/oncrpc internal/scsi internal/vhostuser internal/virtio"},
	{"library", "client internal/extentio internal/history internal/metadata internal/replication internal/retention"},
	{"node support", "api internal/admin internal/config internal/daemon"},
	{"daemon", "internal/agent internal/server internal/unit"},
	{"command", "cmd internal/bench internal/cli internal/deployment internal/localcluster internal/top internal/transfer"},
	{"development", "internal/pki/pkitest internal/replication/replicationtest internal/require internal/simnet internal/testcluster internal/unit/unittest packaging test tools"},
}

// restrictions narrow the layers: importers use nothing in forbidden, except what is in allowed.
var restrictions = []struct{ reason, importers, forbidden, allowed string }{
	{"the state machine has no wire format and no I/O", "internal/metadata", "client internal", "internal/base internal/metadata internal/mutation"},
	{"the checker is independent of what it checks", "internal/history", "client internal", "internal/base internal/crctrailer"},
	{"a unit links no other node's code", "internal/unit", "client internal/agent internal/metadata internal/server", ""},
	{"a host reaches other nodes only over the network", "client internal/agent", "internal/metadata internal/replication internal/server internal/unit", ""},
	{"a server reaches other nodes only over the network", "internal/server", "client internal/agent internal/unit", "internal/unit/control"},
	{"only an upgrade needs the reuse log's writer and the inference", "internal/server/adminapi internal/server/archive internal/server/companiond internal/server/coordinator internal/server/nfsd internal/server/restore/survey", "internal/server/reusewriter internal/server/restore/inference", ""},
}

func isInTrees(directory, trees string) bool {
	return slices.ContainsFunc(strings.Fields(trees), func(tree string) bool { return strings.HasPrefix(directory+"/", tree+"/") })
}

// findLayer returns the index of the highest layer that contains directory.
func findLayer(t *testing.T, directory string) int {
	t.Helper()
	for index, layer := range slices.Backward(layers) {
		if isInTrees(directory, layer.trees) {
			return index
		}
	}
	t.Fatalf("package %s has no layer; add it to layers", directory)
	return 0
}

// listFiles returns the paths, relative to rootDirectory, of the files with extension.
func listFiles(t *testing.T, extension string) (paths []string) {
	t.Helper()
	err := fs.WalkDir(os.DirFS(rootDirectory), ".", func(filePath string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && filePath != "." && strings.HasPrefix(entry.Name(), ".") {
			return fs.SkipDir
		}
		if path.Ext(filePath) == extension {
			paths = append(paths, filePath)
		}
		return err
	})
	if err != nil || len(paths) == 0 {
		t.Fatalf("found %d %s files, error %v", len(paths), extension, err)
	}
	return paths
}

// listModuleImports returns the directories of this module that a source file imports.
func listModuleImports(t *testing.T, filePath string) (directories []string) {
	t.Helper()
	file, err := parser.ParseFile(token.NewFileSet(), path.Join(rootDirectory, filePath), nil, parser.ImportsOnly)
	require.NoError(t, err)
	for _, specification := range file.Imports {
		if directory, ok := strings.CutPrefix(strings.Trim(specification.Path.Value, `"`), modulePrefix); ok {
			directories = append(directories, directory)
		}
	}
	return directories
}

func TestImportsFollowTheLayers(t *testing.T) {
	for _, filePath := range listFiles(t, ".go") {
		if strings.HasSuffix(filePath, "_test.go") {
			continue
		}
		importer := path.Dir(filePath)
		for _, imported := range listModuleImports(t, filePath) {
			if from, to := findLayer(t, importer), findLayer(t, imported); from < to {
				t.Errorf("%s (%s layer) imports %s from the higher %s layer", filePath, layers[from].name, imported, layers[to].name)
			}
			for _, rule := range restrictions {
				if isInTrees(importer, rule.importers) && isInTrees(imported, rule.forbidden) && !isInTrees(imported, rule.allowed) {
					t.Errorf("%s imports %s, but %s", filePath, imported, rule.reason)
				}
			}
		}
	}
}
