package deployment

import (
	"archive/tar"
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"strings"
	"time"

	"github.com/fencefs/fencefs/internal/atomicfile"
	"github.com/fencefs/fencefs/internal/pki"
)

const (
	serviceUser       = "fencefs"
	systemdDirectory  = "etc/systemd/system"
	machineTargetName = "fencefs-machine.target"
)

var (
	serviceNames = map[pki.Role]string{pki.RoleServer: "server", pki.RoleUnit: "unit", pki.RoleHost: "agent"}
	// systemdEscaper makes a path literal between double quotes; see systemd.syntax(7).
	systemdEscaper = strings.NewReplacer(`\`, `\\`, `"`, `\"`, `%`, `%%`)
)

// BundlePath returns the archive that holds the files of a [[machine]], relative to its root directory.
func (d Directory) BundlePath(machineName string) string { return d.joinPath(machineName + ".tar") }

// findBundledSecret returns a bundle that has a server's copy of the secret, and the name of that entry, or empty strings.
func (d Directory) findBundledSecret() (bundlePath, entryName string) {
	names, _ := fs.Glob(os.DirFS(string(d)), "*.tar") // The pattern is valid.
	for _, name := range names {
		content, _ := os.ReadFile(d.joinPath(name)) // What cannot be read holds no secret.
		reader := tar.NewReader(bytes.NewReader(content))
		for header, err := reader.Next(); err == nil; header, err = reader.Next() {
			if path.Base(header.Name) == secretFileName {
				return d.joinPath(name), header.Name
			}
		}
	}
	return "", ""
}

// WriteBundles packs the present files of the nodes of each machine.
func (d Directory) WriteBundles(description *Description) error {
	nodesByMachine := map[string][]NodeSummary{}
	for _, node := range description.ListNodes() {
		nodesByMachine[node.Machine] = append(nodesByMachine[node.Machine], node)
	}
	for _, machine := range description.Machines {
		if err := d.writeBundle(machine.Name, nodesByMachine[machine.Name]); err != nil {
			return fmt.Errorf("write the bundle of machine %q: %w", machine.Name, err)
		}
	}
	return nil
}

// writeBundle adds no entry for a directory that the machine has already, so that extracting changes none.
func (d Directory) writeBundle(machineName string, nodes []NodeSummary) error {
	var archive bytes.Buffer
	writer := tar.NewWriter(&archive)
	var err error
	addEntry := func(name, owner string, mode int64, content []byte) {
		header := tar.Header{Name: name, Uname: owner, Gname: owner, Mode: mode, Size: int64(len(content)), ModTime: time.Now().Truncate(time.Second)}
		headerError := writer.WriteHeader(&header)
		_, writeError := writer.Write(content)
		err = errors.Join(err, headerError, writeError)
	}
	target := fmt.Sprintf("[Unit]\nDescription=fencefs nodes of machine %s\n", machineName)
	for _, node := range nodes {
		directory, fileNames := path.Join("etc/fencefs", node.Name), []string{configFileName, credentialsFileName}
		if node.Role == pki.RoleServer {
			fileNames = append(fileNames, secretFileName)
		}
		addEntry(directory+"/", serviceUser, 0o700, nil)
		for _, name := range fileNames {
			content, readError := os.ReadFile(d.joinPath(node.Name, name))
			err = errors.Join(err, readError)
			addEntry(path.Join(directory, name), serviceUser, 0o600, content)
		}
		service := fmt.Sprintf("fencefs-%s@%s.service", serviceNames[node.Role], node.Name)
		dropIn := fmt.Appendf(nil, "[Unit]\nPartOf=%s\nRequiresMountsFor=\"%s\"\n", machineTargetName, systemdEscaper.Replace(node.node.getDataDirectory()))
		addEntry(path.Join(systemdDirectory, service+".d")+"/", "root", 0o755, nil)
		addEntry(path.Join(systemdDirectory, service+".d", "machine.conf"), "root", 0o644, dropIn)
		target += "Wants=" + service + "\n"
	}
	addEntry(path.Join(systemdDirectory, machineTargetName), "root", 0o644, []byte(target+"\n[Install]\nWantedBy=multi-user.target\n"))
	if err := errors.Join(err, writer.Close()); err != nil {
		return err
	}
	return atomicfile.Write(d.BundlePath(machineName), archive.Bytes(), 0o600)
}
