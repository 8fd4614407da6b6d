package localcluster

import (
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

const (
	portRangePath = "/proc/sys/net/ipv4/ip_local_port_range"
	minPort       = 5000
	// minPortLimit leaves space for clusters on a machine where almost every port is ephemeral.
	minPortLimit = 15000
	// sparePortCount is reserved for nodes that are added later.
	sparePortCount      = 32
	maxPortAttemptCount = 1000
)

// getPortLimit returns the first ephemeral port. No outgoing connection takes a
// lower port while the node that owns it is down.
func getPortLimit() (port int, err error) {
	text, err := os.ReadFile(portRangePath)
	if err == nil {
		_, err = fmt.Sscan(string(text), &port)
	}
	return max(port, minPortLimit), err
}

func createReservation(clusterDirectory string, portCount int, others []reservation) (reservation, error) {
	r := reservation{ID: strings.ToLower(cryptorand.Text()[:10]), ClusterDirectory: clusterDirectory, PortCount: portCount}
	portLimit, err := getPortLimit()
	if err != nil {
		return r, err
	}
	for range maxPortAttemptCount {
		r.FirstPort = minPort + rand.IntN(portLimit-minPort-portCount)
		if !slices.ContainsFunc(others, r.overlapsPorts) && r.arePortsFree() {
			return r, r.saveTo(clusterDirectory)
		}
	}
	return r, fmt.Errorf("no %d consecutive ports from %d to %d are free; delete the directories of unused local clusters", portCount, minPort, portLimit)
}

func (r reservation) arePortsFree() bool {
	for offset := range r.PortCount {
		if probePort(r.FirstPort+offset) != nil {
			return false
		}
	}
	return true
}

// probePort binds without listening. A child process holds a copy of every
// socket between its fork and exec, and a copy of a listener would keep the
// port from its node.
func probePort(port int) error {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	return errors.Join(
		unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1),
		unix.Bind(socket, &unix.SockaddrInet4{Port: port, Addr: [4]byte{127, 0, 0, 1}}),
		unix.Close(socket))
}
