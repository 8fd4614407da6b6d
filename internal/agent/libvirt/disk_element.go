package libvirt

import (
	"encoding/xml"
	"fmt"
	"regexp"
	"strings"
	"unicode/utf8"

	"github.com/fencefs/fencefs/internal/agent"
	"github.com/fencefs/fencefs/internal/base"
)

// targetPattern matches the names that libvirt allows for a virtio disk.
var targetPattern = regexp.MustCompile(`^vd[a-z]{1,3}$`)

// CheckDiskElement refuses what FormatDiskElement cannot express.
func CheckDiskElement(image, target string) error {
	isForbidden := func(character rune) bool { // XML 1.0, section 2.2.
		return character < ' ' && !strings.ContainsRune("\t\n\r", character) || character == 0xfffe || character == 0xffff
	}
	switch {
	case !targetPattern.MatchString(target):
		return fmt.Errorf("target %q is not the name of a virtio disk, such as vda", target)
	case !utf8.ValidString(image) || strings.ContainsFunc(image, isForbidden):
		return fmt.Errorf("image name %q has a character that XML cannot contain; rename the image", image)
	}
	return nil
}

// FormatDiskElement returns the <disk> of a domain that uses socket. sectorSize matters only for NBD.
func FormatDiskElement(socket agent.Socket, target string, sectorSize uint32) string {
	var lines []string
	addLine := func(format string, values ...any) {
		for index, value := range values {
			var escaped strings.Builder
			_ = xml.EscapeText(&escaped, fmt.Append(nil, value)) // A strings.Builder does not fail.
			values[index] = escaped.String()
		}
		lines = append(lines, fmt.Sprintf(format, values...))
	}
	if socket.Protocol == agent.ProtocolVhostUser { // The socket's name gives the role, because libvirt refuses <readonly/> here.
		addLine(`<disk type='vhostuser' device='disk'>`)
		addLine(`  <driver name='qemu' type='raw'/>`)
		addLine(`  <source type='unix' path='%v'><reconnect enabled='yes' timeout='1'/></source>`, socket.Path)
	} else {
		addLine(`<disk type='network' device='disk'>`)
		addLine(`  <driver name='qemu' type='raw' cache='none' discard='unmap' error_policy='stop'/>`)
		addLine(`  <source protocol='nbd' name='%v'>`, socket.Image)
		addLine(`    <host transport='unix' socket='%v'/>`, socket.Path)
		addLine(`    <reconnect delay='600'/>`)
		addLine(`  </source>`)
		if sectorSize > base.SectorSize {
			addLine(`  <blockio logical_block_size='%v' physical_block_size='%[1]v'/>`, sectorSize)
		}
		if socket.Role == agent.RoleReadOnly {
			addLine(`  <readonly/>`)
		}
	}
	addLine(`  <target dev='%v' bus='virtio'/>`, target)
	addLine(`</disk>`)
	return strings.Join(lines, "\n")
}
