package localcluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/atomicfile"
	"github.com/fencefs/fencefs/internal/daemon"
)

const reservationFileName = "reservation.v1.json"

// reservation is a cluster's share of the machine: a port range, and a runtime
// directory that is in memory and has a path short enough for Unix sockets.
//
// Both must stay the cluster's own while its nodes are down, so neither can be
// held by an open socket. The reservation is instead written to the cluster's
// directory and to its runtime directory. All runtime directories of a user
// share one parent, which thereby lists the port ranges in use. A runtime
// directory is deleted once no process uses it and its cluster no longer exists.
type reservation struct {
	ID               string `json:"id"`
	ClusterDirectory string `json:"cluster_directory"`
	FirstPort        int    `json:"first_port"`
	PortCount        int    `json:"port_count"`
}

func getRuntimeRoot() string { return "/dev/shm/fencefs-" + strconv.Itoa(os.Geteuid()) }

func (r reservation) getRuntimeDirectory() string { return filepath.Join(getRuntimeRoot(), r.ID) }

func (r reservation) overlapsPorts(other reservation) bool {
	return r.FirstPort < other.FirstPort+other.PortCount && other.FirstPort < r.FirstPort+r.PortCount
}

func loadReservation(directory string) (r reservation, err error) {
	path := filepath.Join(directory, reservationFileName)
	data, err := os.ReadFile(path)
	if err != nil {
		return r, err
	}
	if json.Unmarshal(data, &r) != nil || r.ID == "" || strings.ContainsAny(r.ID, "./") {
		return r, fmt.Errorf("%s was not written by 'fencefs up'; choose another directory", path)
	}
	return r, nil
}

func (r reservation) saveTo(directory string) error {
	return writeJSON(filepath.Join(directory, reservationFileName), r)
}

func writeJSON(path string, value any) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return atomicfile.Write(path, append(data, '\n'), 0o644)
}

// acquireReservation returns the reservation of the cluster in clusterDirectory,
// making one if it has none, and the lock of its runtime directory.
func acquireReservation(clusterDirectory string, portCount int) (r reservation, lock io.Closer, err error) {
	root, err := lockRuntimeRoot()
	if err != nil {
		return r, nil, err
	}
	defer func() { err = errors.Join(err, root.Close()) }()

	others := collectReservations()
	r, err = loadReservation(clusterDirectory)
	if errors.Is(err, os.ErrNotExist) {
		r, err = createReservation(clusterDirectory, portCount+sparePortCount, others)
	}
	if err != nil {
		return r, nil, err
	}
	if !isSameDirectory(r.ClusterDirectory, clusterDirectory) {
		return r, nil, fmt.Errorf("the cluster in %s was created in %s; move it back there", clusterDirectory, r.ClusterDirectory)
	}
	if err := os.MkdirAll(r.getRuntimeDirectory(), 0o700); err != nil {
		return r, nil, err
	}
	if err := r.saveTo(r.getRuntimeDirectory()); err != nil {
		return r, nil, err
	}
	lock, err = daemon.LockDirectory(r.getRuntimeDirectory())
	return r, lock, err
}

func isSameDirectory(first, second string) bool {
	firstInfo, firstError := os.Stat(first)
	secondInfo, secondError := os.Stat(second)
	return firstError == nil && secondError == nil && os.SameFile(firstInfo, secondInfo)
}

// lockRuntimeRoot serializes reservations between processes.
func lockRuntimeRoot() (*os.File, error) {
	root := getRuntimeRoot()
	if err := os.MkdirAll(root, 0o700); err != nil {
		return nil, err
	}
	// The parent is world-writable, so another user could have created the path.
	var status unix.Stat_t
	if unix.Lstat(root, &status) != nil || int(status.Uid) != os.Geteuid() {
		return nil, fmt.Errorf("%s belongs to another user; remove it", root)
	}
	return lockFile(root, unix.LOCK_EX)
}

func lockFile(path string, operation int) (*os.File, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(file.Fd()), operation); err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s: %w", path, err), file.Close())
	}
	return file, nil
}

// collectReservations deletes stale reservations and returns the others.
func collectReservations() (live []reservation) {
	directories, _ := filepath.Glob(filepath.Join(getRuntimeRoot(), "*"))
	for _, directory := range directories {
		r, err := loadReservation(directory)
		if err != nil {
			continue
		}
		if !r.isStale() || os.RemoveAll(directory) != nil {
			live = append(live, r)
		}
	}
	return live
}

func (r reservation) isStale() bool {
	current, err := loadReservation(r.ClusterDirectory)
	if isDeleted := errors.Is(err, os.ErrNotExist) || err == nil && current.ID != r.ID; !isDeleted {
		return false
	}
	lock, err := lockFile(r.getRuntimeDirectory(), unix.LOCK_EX|unix.LOCK_NB)
	return err == nil && lock.Close() == nil
}
