package netfault

import (
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// PacketLossPath is where a daemon with fault injection serves its PacketLoss.
const PacketLossPath = "/faults/packet-loss"

// scanInterval is how long a new connection may be free of loss, and how long a close may be delayed.
const scanInterval = 10 * time.Millisecond

// PacketLoss makes the kernel drop a random share of the packets that arrive for the
// TCP connections of this process, by a socket filter. Unlike a Gate, it causes
// real retransmissions, backoff and keepalive timeouts. The zero value drops nothing.
type PacketLoss struct {
	mutex      sync.Mutex
	percent    int
	exemptPort int
	scanTimer  *time.Timer
	// duplicates has a descriptor for each filtered socket, by its SO_COOKIE. A closed socket keeps its
	// filter while the kernel sends its remaining data, and only a descriptor can detach that.
	duplicates map[uint64]int
}

// ServeHTTP starts to drop the query's percent of the packets on PUT, and stops on
// DELETE, so SetHeld controls it. Connections to the HTTP server itself are exempt.
func (l *PacketLoss) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	percent, err := strconv.Atoi(request.FormValue("percent"))
	switch {
	case request.Method == http.MethodDelete:
		percent = 0
	case request.Method != http.MethodPut || err != nil || percent < 0 || percent > 100:
		http.Error(writer, "use PUT with a percent of 0 to 100, or DELETE", http.StatusBadRequest)
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.percent, l.exemptPort = percent, request.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr).Port
	err = l.updateFilters()
	if err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
	}
}

// updateFilters sets the filter of every connection, and repeats that while packets are to be dropped. It needs l.mutex.
func (l *PacketLoss) updateFilters() error {
	if l.scanTimer != nil {
		l.scanTimer.Stop()
	}
	if l.percent > 0 {
		l.scanTimer = time.AfterFunc(scanInterval, func() {
			l.mutex.Lock()
			defer l.mutex.Unlock()
			_ = l.updateFilters() // ServeHTTP has reported a kernel that refuses filters.
		})
	}
	previous := l.duplicates
	previousDescriptors := slices.Collect(maps.Values(previous))
	l.duplicates = map[uint64]int{}
	entries, err := os.ReadDir("/proc/self/fd")
	for _, entry := range entries {
		descriptor, _ := strconv.Atoi(entry.Name())
		if l.percent > 0 && !slices.Contains(previousDescriptors, descriptor) && l.isAffected(descriptor) {
			err = errors.Join(err, l.filterSocket(descriptor))
		}
	}
	for cookie, duplicate := range previous {
		if _, isFiltered := l.duplicates[cookie]; !isFiltered {
			_ = unix.SetsockoptInt(duplicate, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0) // It fails only if the attach did.
		}
		err = errors.Join(err, unix.Close(duplicate))
	}
	return err
}

// filterSocket adds the socket to l.duplicates and attaches the filter. Its owner may close or reuse descriptor at any time.
func (l *PacketLoss) filterSocket(descriptor int) error {
	duplicate, err := unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, 0)
	if err == unix.EBADF {
		return nil
	}
	if err != nil {
		return fmt.Errorf("duplicate descriptor %d: %w", descriptor, err)
	}
	cookie, _ := unix.GetsockoptUint64(duplicate, unix.SOL_SOCKET, unix.SO_COOKIE) // It fails only for a non-socket.
	if _, isFiltered := l.duplicates[cookie]; isFiltered || !l.isAffected(duplicate) {
		return unix.Close(duplicate)
	}
	l.duplicates[cookie] = duplicate
	return attachLossFilter(duplicate, l.percent)
}

// isAffected excludes listeners, whose filter would outlast the loss in the connections that wait to be accepted.
func (l *PacketLoss) isAffected(descriptor int) bool {
	protocol, _ := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_PROTOCOL)
	isListener, _ := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_ACCEPTCONN)
	if protocol != unix.IPPROTO_TCP || isListener != 0 {
		return false
	}
	address, _ := unix.Getsockname(descriptor)
	switch address := address.(type) {
	case *unix.SockaddrInet4:
		return address.Port != 0 && address.Port != l.exemptPort
	case *unix.SockaddrInet6:
		return address.Port != 0 && address.Port != l.exemptPort
	default:
		return false
	}
}

func attachLossFilter(descriptor, percent int) error {
	const loadRandomNumber = 0xfffff000 + 56 // SKF_AD_OFF + SKF_AD_RANDOM of linux/filter.h.
	program := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: loadRandomNumber},
		{Code: unix.BPF_ALU | unix.BPF_MOD | unix.BPF_K, K: 100},
		{Code: unix.BPF_JMP | unix.BPF_JGE | unix.BPF_K, K: uint32(percent), Jt: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: 0},          // Drops the packet.
		{Code: unix.BPF_RET | unix.BPF_K, K: ^uint32(0)}, // Keeps all of it.
	}
	err := unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
	return os.NewSyscallError("setsockopt SO_ATTACH_FILTER", err)
}
