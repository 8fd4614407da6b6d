package guest

import "strings"

// architecture is what differs between the processors that a guest can emulate.
type architecture struct {
	goName, debianName string
	emulator           string
	machineArguments   []string
	kernelFilePrefix   string
	// serialDevice is the prefix of the guest's serial ports: number 0 is the console, and 1 receives scripts.
	serialDevice  string
	dynamicLoader string
	// userPackages are unpacked, not installed: installing open-iscsi would start a daemon on the test machine.
	userPackages []string
}

var (
	initiatorPackages = []string{"open-iscsi", "libopeniscsiusr", "libisns0"}

	// amd64 is the architecture of the test machine, whose programs a guest can run.
	// It has no cmpxchg16b, after which QEMU 7.2's TCG has corrupted a migrated guest's EFLAGS.
	amd64 = &architecture{
		goName: "amd64", debianName: "amd64", emulator: "qemu-system-x86_64", machineArguments: []string{"-cpu", "qemu64,-cx16"},
		kernelFilePrefix: "vmlinuz-", serialDevice: "ttyS", dynamicLoader: "/lib64/ld-linux-x86-64.so.2", userPackages: initiatorPackages,
	}
	ppc64el = &architecture{
		goName: "ppc64le", debianName: "ppc64el", emulator: "qemu-system-ppc64", machineArguments: []string{"-machine", "pseries,x-vof=on"},
		kernelFilePrefix: "vmlinux-", serialDevice: "hvc", dynamicLoader: "/lib64/ld64.so.2",
		userPackages: append(strings.Fields(`busybox-static libblkid1 libc6 libcap2 libgcrypt20 libgpg-error0 libkmod2 liblz4-1
			liblzma5 libmount1 libpcre2-8-0 libselinux1 libssl3 libsystemd0 libzstd1`), initiatorPackages...),
	}
)

func (kernel Kernel) getArchitecture() *architecture {
	if kernel == Linux612LargePages {
		return ppc64el
	}
	return amd64
}

// GetGoArchitecture returns the GOARCH of the programs that run on kernel.
func (kernel Kernel) GetGoArchitecture() string { return kernel.getArchitecture().goName }
