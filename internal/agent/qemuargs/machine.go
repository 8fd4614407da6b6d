package qemuargs

import (
	"regexp"
	"slices"
	"strings"
)

// liveAddressPattern matches the URIs of -incoming that name no file, command or descriptor.
var liveAddressPattern = regexp.MustCompile(`^(defer$|(tcp|unix|vsock|rdma):)`)

// IsLiveChannel reports whether the value of -incoming is a socket, or defer. Since QEMU 10.0 it can also be a MigrationChannel.
func IsLiveChannel(value string) bool {
	channel := parseOptions(value).values
	isSocket := channel["addr.transport"] == "socket" && channel["addr.type"] != "fd" || channel["addr.transport"] == "rdma"
	isChannel := strings.HasPrefix(value, "{") || !strings.Contains(value[:strings.Index(value+"=", "=")], ":")
	return liveAddressPattern.MatchString(value) || isChannel && isSocket && channel["channel-type"] != "cpr"
}

// maxPlainBackendCount is the number of memory backends that fit 8 regions: x86 splits the first in two, and another at 4 GiB.
const maxPlainBackendCount = 4

// MayHaveManyRegions reports whether a guest with these arguments can get hot-plugged memory, or has many memory backends.
func MayHaveManyRegions(arguments []string) bool {
	backendCount := 0
	for index := 1; index < len(arguments); index++ {
		switch option, value := strings.TrimLeft(arguments[index-1], "-"), arguments[index]; {
		case option == "m" && strings.Contains(value, "maxmem="), (option == "machine" || option == "M") && strings.Contains(value, "memory.max-size="):
			return true
		case option == "object" && strings.Contains(value, "memory-backend-"):
			backendCount++
		}
	}
	return backendCount > maxPlainBackendCount
}

// HasPrivateMemfd reports whether arguments define a memory-backend-memfd with share=off.
func HasPrivateMemfd(arguments []string) bool {
	for index := 1; index < len(arguments); index++ {
		if strings.TrimLeft(arguments[index-1], "-") != "object" || !strings.Contains(arguments[index], "memory-backend-memfd") {
			continue
		}
		options := parseOptions(arguments[index]).values
		if share, isSet := options["share"]; isSet && !slices.Contains(trueValues, share) || options["noshare"] != "" {
			return true
		}
	}
	return false
}
