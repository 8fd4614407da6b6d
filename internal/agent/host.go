package agent

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/fencefs/fencefs/internal/atomicfile"
)

// hostRecord describes the machine that uses the data directory.
type hostRecord struct {
	// HardwareAddresses tell a reboot from the boot of a copied disk on another machine.
	HardwareAddresses []string `json:"hardware_addresses"`
}

// updateHostRecord creates or refreshes the record. If the directory was last used
// on other hardware, that machine's guests may still run, so their attachments are left to it.
func updateHostRecord(dataDirectory string, attachments attachmentRecords, logger *slog.Logger) error {
	var host hostRecord
	path, addresses := filepath.Join(dataDirectory, "host.json"), listHardwareAddresses("/sys/class/net")
	_, err := atomicfile.ReadJSON(path, recordFormatVersion, &host)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		err = nil
	case errors.Is(err, atomicfile.ErrCorrupt):
		logger.Error("replacing the host record", "error", err)
		host, err = hostRecord{}, attachments.discardOtherBoots()
	case err != nil, slices.Equal(host.HardwareAddresses, addresses):
		return err
	case !slices.ContainsFunc(addresses, func(address string) bool { return slices.Contains(host.HardwareAddresses, address) }):
		logger.Warn("the data directory was last used on other hardware; its attachments stay in force")
		err = attachments.discardOtherBoots()
	}
	if err != nil {
		return err
	}
	host.HardwareAddresses = addresses
	return atomicfile.WriteJSON(path, recordFormatVersion, host, 0o600)
}

// listHardwareAddresses returns the addresses of the network devices. It omits
// virtual interfaces such as bridges, whose addresses come from files on the disk.
func listHardwareAddresses(interfaceDirectory string) (addresses []string) {
	devices, _ := filepath.Glob(interfaceDirectory + "/*/device") // The pattern is valid.
	for _, device := range devices {
		// A member of a bond has the bond's address, which comes from the disk too.
		address, err := os.ReadFile(filepath.Join(filepath.Dir(device), "bonding_slave", "perm_hwaddr"))
		if err != nil {
			address, err = os.ReadFile(filepath.Join(filepath.Dir(device), "address"))
		}
		if err == nil {
			addresses = append(addresses, strings.TrimSpace(string(address)))
		}
	}
	slices.Sort(addresses)
	return addresses
}
