package libvirt

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/fencefs/fencefs/internal/agent"
)

const (
	// A save begins with saveMagic and, within saveHeaderSize, the domain's name and UUID (libvirt's qemu_saveimage.h).
	saveMagic      = "LibvirtQemudSave"
	saveHeaderSize = 4096
	// ioHelperName is the content of /proc/PID/comm for the process that reads a save under --bypass-cache.
	ioHelperName = "libvirt_iohelpe\n"
)

// saveHeader is libvirt's virQEMUSaveHeader. The domain's definition follows it, and then QEMU's stream.
type saveHeader struct {
	_                                                [len(saveMagic)]byte
	Version, DefinitionSize, WasRunning, Compression uint32
	_                                                [15]uint32
}

// decompressors are the programs that libvirt runs for each saveHeader.Compression.
var decompressors = map[uint32]string{1: "gzip", 2: "bzip2", 3: "xz", 4: "lzop", 5: "zstd"}

// findSaveTimes returns the times of the save from which the domain is being restored, or zero.
// libvirt does not pass the path to its hook, but has the file open meanwhile.
func findSaveTimes(ctx context.Context, uuid string) (oldest agent.SaveTimes) {
	processes := []string{fmt.Sprintf("/proc/%d", os.Getppid())}
	namePaths, _ := filepath.Glob("/proc/[0-9]*/comm") // The patterns are valid.
	for _, path := range namePaths {
		if name, _ := os.ReadFile(path); string(name) == ioHelperName {
			processes = append(processes, filepath.Dir(path))
		}
	}
	for _, process := range processes {
		paths, _ := filepath.Glob(process + "/fd/*")
		for _, path := range paths {
			info, err := os.Stat(path)
			if err == nil && info.Mode().IsRegular() && info.Size() > saveHeaderSize && mayBeSaveOf(path, uuid) {
				if save := readSaveTimes(ctx, path, info).DiscardCopyTime(path); oldest.SaveTime.IsZero() || save.Compare(oldest) < 0 {
					oldest = save
				}
			}
		}
	}
	return oldest
}

func readSaveTimes(ctx context.Context, path string, info fs.FileInfo) agent.SaveTimes {
	times := agent.SaveTimes{SaveTime: info.ModTime()}
	file, err := os.Open(path)
	if err != nil {
		return times
	}
	defer func() { _ = file.Close() }()
	var header saveHeader
	if binary.Read(file, binary.NativeEndian, &header) != nil || decompressors[header.Compression] == "" {
		return agent.ReadSaveTimes(path, info)
	}
	command := exec.CommandContext(ctx, decompressors[header.Compression], "-dc")
	command.Stdin = io.NewSectionReader(file, int64(binary.Size(header))+int64(header.DefinitionSize), info.Size())
	stream, err := command.StdoutPipe()
	if err == nil && command.Start() == nil {
		if clockTime := agent.ReadClockTime(stream); command.Wait() == nil {
			times.SaveClockTime = clockTime
		}
	}
	return times
}

// mayBeSaveOf is also true for a file that root cannot read, as on NFS with root_squash.
func mayBeSaveOf(path, uuid string) bool {
	file, err := os.Open(path)
	if err != nil {
		return errors.Is(err, fs.ErrPermission)
	}
	defer func() { _ = file.Close() }()
	header, _ := io.ReadAll(io.LimitReader(file, saveHeaderSize))
	return bytes.HasPrefix(header, []byte(saveMagic)) && bytes.Contains(header, []byte("<uuid>"+uuid+"</uuid>"))
}
