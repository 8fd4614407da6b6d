package libvirt

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

const (
	// managedSaveDirectory has a domain's managed save as NAME.save.
	managedSaveDirectory = "/var/lib/libvirt/qemu/save"
	saveSuffix           = ".save"
	stateSuffix          = ".xml"
	// A save begins with saveMagic and, within saveHeaderSize, the domain's name and UUID (libvirt's qemu_saveimage.h).
	saveMagic      = "LibvirtQemudSave"
	saveHeaderSize = 4096
	// digestSize is how much of a save's end is hashed. The state of the processors and devices, with their counters, follows all memory.
	digestSize = 32 << 20
	// ioHelperName is the content of /proc/PID/comm for the process that reads a save under --bypass-cache.
	ioHelperName = "libvirt_iohelpe\n"
)

// saveHeader is libvirt's virQEMUSaveHeader. The domain's definition follows it, and then QEMU's stream.
type saveHeader struct {
	_                       [len(saveMagic)]byte
	Version, DefinitionSize uint32
	_                       [17]uint32
}

// computeSaveDigest identifies the memory in the save at path. It omits the definition, which 'virsh managedsave-edit' changes.
// Its error matches fs.ErrNotExist if path is no save of the domain with the given UUID.
func computeSaveDigest(path, uuid string) (string, error) {
	info, err := os.Stat(path)
	if err != nil || !info.Mode().IsRegular() || info.Size() < saveHeaderSize {
		return "", errors.Join(err, fs.ErrNotExist)
	}
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer func() { _ = file.Close() }()
	var header saveHeader
	prefix, err := io.ReadAll(io.LimitReader(file, saveHeaderSize))
	if _, decodeErr := binary.Decode(prefix, binary.NativeEndian, &header); err != nil || decodeErr != nil ||
		!bytes.HasPrefix(prefix, []byte(saveMagic)) || !bytes.Contains(prefix, []byte("<uuid>"+uuid+"</uuid>")) {
		return "", errors.Join(err, fs.ErrNotExist)
	}
	hash, offset := sha256.New(), max(int64(binary.Size(header))+int64(header.DefinitionSize), info.Size()-digestSize)
	_, err = io.Copy(hash, io.NewSectionReader(file, offset, digestSize))
	return fmt.Sprintf("%d-%x", info.Size(), hash.Sum(nil)), err
}

// findManagedDigest returns the digest of the managed save of d, or "" if it has none.
func findManagedDigest(d domain) (string, error) {
	digest, err := computeSaveDigest(filepath.Join(managedSaveDirectory, d.Name+saveSuffix), d.UUID)
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	return digest, err
}

// isSaving reports whether libvirt's current job on d is a save. The state file outlasts QEMU until the hook "stopped" has returned.
func isSaving(d domain) bool {
	isSave, _ := hasSaveJob(filepath.Join(stateDirectory, d.Name+stateSuffix))
	return isSave
}

// hasSaveJob reports whether the job in the state file at path is a save.
func hasSaveJob(path string) (bool, error) {
	var state struct {
		Job struct {
			Name string `xml:"async,attr"`
		} `xml:"job"`
	}
	text, err := os.ReadFile(path)
	if err == nil {
		err = xml.Unmarshal(text, &state)
	}
	return err == nil && state.Job.Name == "save", err
}

// findLoadedDigest returns the digest of the save from which the domain is being restored, or "". Several saves give a value that equals no digest.
// libvirt does not pass the path to its hook, but has the file open meanwhile.
func findLoadedDigest(uuid string) string {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", os.Getppid())) // The patterns are valid.
	namePaths, _ := filepath.Glob("/proc/[0-9]*/comm")
	for _, path := range namePaths {
		if name, _ := os.ReadFile(path); string(name) == ioHelperName {
			helperPaths, _ := filepath.Glob(filepath.Dir(path) + "/fd/*")
			paths = append(paths, helperPaths...)
		}
	}
	var digests []string
	for _, path := range paths {
		if digest, err := computeSaveDigest(path, uuid); err == nil {
			digests = append(digests, digest)
		}
	}
	return strings.Join(slices.Compact(digests), " ")
}
