// Package bootid identifies the current boot, so that state in a runtime directory can be told from that of an earlier one.
package bootid

import "os"

// ID is the kernel's identifier of one boot, as text.
type ID [36]byte

// Read returns the identifier of the current boot.
func Read() (id ID, err error) {
	text, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	copy(id[:], text)
	return id, err
}
