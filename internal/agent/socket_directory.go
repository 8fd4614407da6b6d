package agent

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/fencefs/fencefs/internal/config"
)

const (
	socketSuffix = ".sock"
	// vhostMarker follows the image's name in that of a vhost-user socket.
	vhostMarker = "@vhost"
	// domainDirectoryPrefix makes a domain's directory name equal to the name of its AppArmor profile.
	domainDirectoryPrefix = "libvirt-"
	// socketDirectoryMode lets a client reach a socket, but not list the others.
	socketDirectoryMode = 0o711
	nameHashSize        = 8
	// firstGeneration selects the default path of a socket. Later generations have their number in the name.
	firstGeneration = 1
)

var (
	uuidPattern = regexp.MustCompile(`^[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}$`)
	// plainNamePattern matches the names that need no quoting in a URL, a shell or QEMU's options.
	plainNamePattern = regexp.MustCompile(`^\w[\w.-]*$`)
	// fileNamePatterns match the results of getPath. Their groups are the image, the hash of its name, and the role.
	fileNamePatterns = map[Protocol]*regexp.Regexp{ProtocolNBD: compileFileNamePattern(""), ProtocolVhostUser: compileFileNamePattern(vhostMarker)}
)

func compileFileNamePattern(marker string) *regexp.Regexp {
	return regexp.MustCompile(`^(?:([^@].*?)|(@[0-9a-f]{16}))` + marker + `(?:@(guest|incoming|readonly))?(?:@\d+)?\.sock$`)
}

func formatNameHash(image string) string {
	hash := sha256.Sum256([]byte(image))
	return fmt.Sprintf("@%x", hash[:nameHashSize])
}

// SocketDirectory holds the sockets that serve one image each. Their paths depend
// only on nbd_socket, so a guest keeps its configuration when it migrates.
type SocketDirectory string

// NewSocketDirectory returns the directory of an agent: for /run/fencefs/nbd.sock, it is /run/fencefs/nbd.d.
func NewSocketDirectory(settings config.Agent) SocketDirectory {
	return SocketDirectory(filepath.Clean(strings.TrimSuffix(settings.NBDSocket, socketSuffix) + ".d"))
}

// Contains reports whether path lies below d.
func (d SocketDirectory) Contains(path string) bool {
	return strings.HasPrefix(filepath.Clean(path), string(d)+"/")
}

// IsInDomainDirectory reports whether path lies in the directory of the domain with the given UUID.
func (d SocketDirectory) IsInDomainDirectory(path, uuid string) bool {
	return filepath.Dir(path) == d.getDomainDirectory(uuid)
}

func (d SocketDirectory) getDomainDirectory(uuid string) string {
	return filepath.Join(string(d), domainDirectoryPrefix+uuid)
}

// getPath names a socket after its image, or after a hash if the name is unsuitable. domain may be empty.
func (d SocketDirectory) getPath(socket *Socket, domain string, generation int) string {
	image, directory, suffix := socket.Image, string(d), socketSuffix
	if generation != firstGeneration {
		suffix = fmt.Sprintf("@%d%s", generation, suffix)
	}
	if domain != "" {
		directory = d.getDomainDirectory(domain)
	}
	if socket.Role != RoleUndeclared {
		suffix = "@" + string(socket.Role) + suffix
	}
	if socket.Protocol == ProtocolVhostUser {
		suffix = vhostMarker + suffix
	}
	path := filepath.Join(directory, image+suffix)
	if plainNamePattern.MatchString(image) && len(path) <= config.MaxSocketPathBytes {
		return path
	}
	return filepath.Join(directory, formatNameHash(image)+suffix)
}

// ParseSocketPath describes the socket at path for a client without an export name, by the file's name.
// If that has the hash of the image's name, Image is empty, and the agent looks it up.
func ParseSocketPath(path string, protocol Protocol) (_ Socket, isValid bool) {
	match := fileNamePatterns[protocol].FindStringSubmatch(filepath.Base(path))
	if match == nil {
		return Socket{}, false
	}
	return Socket{Image: match[1], Protocol: protocol, Role: Role(match[3]), Path: path}, true
}

// findHashedImage returns the one of images whose hash is in the name of the socket at path.
func findHashedImage(path string, images []string) (string, error) {
	for _, image := range images {
		if strings.HasPrefix(filepath.Base(path), formatNameHash(image)) {
			return image, nil
		}
	}
	return "", fmt.Errorf("the image of socket %q does not exist; see 'fencefs image list'", path)
}

// resolvePath checks the path of socket, or gives it the default one. A domain may use
// any name in its own directory, or the path that the image has without a domain.
func (d SocketDirectory) resolvePath(socket *Socket) error {
	defaultPath := d.getPath(socket, socket.Domain, firstGeneration)
	if socket.Path == "" {
		socket.Path = defaultPath
	}
	socket.Path = filepath.Clean(socket.Path)
	isInDomainDirectory := d.IsInDomainDirectory(socket.Path, socket.Domain) && strings.HasSuffix(socket.Path, socketSuffix)
	switch {
	case socket.Protocol != ProtocolNBD && socket.Protocol != ProtocolVhostUser:
		return fmt.Errorf("this agent does not know the protocol %q", socket.Protocol)
	case socket.Image == "" || strings.HasSuffix(socket.Image, "/"):
		return fmt.Errorf("%q is not the name of an image; see 'fencefs image list'", socket.Image)
	case socket.Domain != "" && !uuidPattern.MatchString(socket.Domain):
		return fmt.Errorf("domain %q is not a UUID in lower case; see 'virsh domuuid'", socket.Domain)
	case !isInDomainDirectory && socket.Path != d.getPath(socket, "", firstGeneration):
		return fmt.Errorf("socket %q of image %q is not this domain's own; use %s", socket.Path, socket.Image, defaultPath)
	case len(socket.Path) > config.MaxSocketPathBytes:
		return fmt.Errorf("socket %q exceeds the %d bytes of a Unix socket address; choose a shorter name or nbd_socket", socket.Path, config.MaxSocketPathBytes)
	}
	return nil
}

// createParents creates the directories above the socket at path, whatever the umask.
func (d SocketDirectory) createParents(path string) error {
	for _, directory := range []string{string(d), filepath.Dir(path)} {
		err := os.Mkdir(directory, socketDirectoryMode)
		if err == nil {
			err = os.Chmod(directory, socketDirectoryMode)
		}
		if err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	return nil
}

// removeSocket removes the file at path, and its domain's directory if that is then empty.
func (d SocketDirectory) removeSocket(path string) error {
	err := os.RemoveAll(path)
	if directory := filepath.Dir(path); directory != string(d) {
		_ = os.Remove(directory)
	}
	return err
}
