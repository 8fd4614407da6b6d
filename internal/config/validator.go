package config

import (
	"fmt"
	"net"
	"path/filepath"
	"regexp"
	"strconv"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/pki"
)

// MaxSocketPathBytes is the size of sun_path on Linux, less its terminator.
const MaxSocketPathBytes = 107

// Node and unit names appear in iSCSI names, so they keep to the characters of RFC 3722.
var namePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9.-]{0,62}$`)

// Validator keeps the first invalid value of a File.
type Validator struct {
	directory string
	err       error
}

// Validate checks file and resolves its relative paths against directory.
func Validate(file File, directory string) error {
	validator := Validator{directory: directory}
	file.Validate(&validator)
	return validator.err
}

// Require records an error unless condition holds. The message has the form "cause; fix".
func (v *Validator) Require(condition bool, format string, arguments ...any) {
	if !condition && v.err == nil {
		v.err = fmt.Errorf(format, arguments...)
	}
}

// CheckName requires a valid node or unit name.
func (v *Validator) CheckName(key, name string) {
	v.Require(name != "", "%s is missing; add it", key)
	v.Require(namePattern.MatchString(name),
		"%s = %q is invalid; use at most 63 lowercase letters, digits, dots and hyphens, starting with a letter or digit", key, name)
}

// CheckNotAdministrator refuses, as a host name, the name under which imports and exports connect.
func (v *Validator) CheckNotAdministrator(name string) {
	v.Require(name != pki.AdminIdentity.Name, "%q is the administrator, not a host; choose another name", name)
}

// CheckAddress requires an address of the form host:port.
func (v *Validator) CheckAddress(key, address string) {
	v.Require(address != "", `%s is missing; set it to "HOST:PORT"`, key)
	_, port, err := net.SplitHostPort(address)
	if err == nil {
		_, err = strconv.ParseUint(port, 10, 16)
	}
	v.Require(err == nil, `%s = %q is invalid; write "HOST:PORT" with a port of at most 65535`, key, address)
}

// CheckAddresses requires a non-empty list of addresses.
func (v *Validator) CheckAddresses(key string, addresses []string) {
	v.Require(len(addresses) > 0, `%s is missing; set it to ["HOST:PORT", ...]`, key)
	for _, address := range addresses {
		v.CheckAddress(key, address)
	}
}

// CheckUnitSize requires a valid capacity of a unit.
func (v *Validator) CheckUnitSize(key string, size Size) {
	v.Require(size >= MiB && size <= PiB && size%base.BlockSize == 0, "%s is %v; use a multiple of 4KiB from 1MiB to 1PiB", key, size)
}

// ResolvePath requires a path and makes it absolute.
func (v *Validator) ResolvePath(key string, path *string) {
	v.Require(*path != "", "%s is missing; set it to a path", key)
	if !filepath.IsAbs(*path) {
		*path = filepath.Join(v.directory, *path)
	}
}

// ResolveSocketPath is ResolvePath for a Unix socket, whose path length is limited.
func (v *Validator) ResolveSocketPath(key string, path *string) {
	v.ResolvePath(key, path)
	v.Require(len(*path) <= MaxSocketPathBytes,
		"%s = %q exceeds the %d bytes of a Unix socket address; choose a shorter path", key, *path, MaxSocketPathBytes)
}
