package localcluster

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
)

const manifestFileName = "cluster.json"

// Manifest is the contents of cluster.json.
type Manifest struct {
	AdminConfigPath string         `json:"admin_config"`
	Nodes           []ManifestNode `json:"nodes"`
}

// ManifestNode is a node and its process.
type ManifestNode struct {
	*Node
	PID int `json:"pid"`
}

// WriteManifest writes cluster.json to the cluster's directory.
func (c *Cluster) WriteManifest() error {
	manifest := Manifest{AdminConfigPath: c.Directory.AdminConfigPath()}
	for _, node := range slices.Concat(c.Servers, c.Units, c.Spares, c.Agents) {
		if started := node.process.Load(); started != nil { // A script that signals pid 0 would hit its own process group.
			manifest.Nodes = append(manifest.Nodes, ManifestNode{node, started.Pid})
		}
	}
	return writeJSON(filepath.Join(c.options.Directory, manifestFileName), manifest)
}

func (c *Cluster) removeManifest() error {
	if err := os.Remove(filepath.Join(c.options.Directory, manifestFileName)); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}
