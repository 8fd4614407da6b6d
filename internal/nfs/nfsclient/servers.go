package nfsclient

import (
	"slices"
	"sync"
	"time"

	"github.com/fencefs/fencefs/internal/nfs/companion"
)

// serverList holds the addresses to look for the leader at. It follows the
// cluster's membership, so every configured server can be replaced under a running client.
type serverList struct {
	configured []string
	changed    chan struct{}            // Capacity 1. Signalled when a follower names an unknown leader.
	observe    func(addresses []string) // May be nil.

	mutex sync.Mutex
	// leadersByFollower holds the leader that each follower has named during the current search.
	leadersByFollower map[string]string
	learned           []string
	refreshTime       time.Time
}

func (s *serverList) list() []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Concat(s.configured, s.learned)
}

func (s *serverList) needsRefresh() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return time.Since(s.refreshTime) >= companion.ServerListLifetime
}

// learn takes the member list from the leader, and from a follower only the leader's address.
func (s *serverList) learn(result companion.LeaderResult) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case result.IsLeader:
		if s.observe != nil && !slices.Equal(s.learned, result.ServerAddresses) {
			s.observe(slices.Clone(result.ServerAddresses))
		}
		clear(s.leadersByFollower)
		s.learned, s.refreshTime = result.ServerAddresses, time.Now()
	case result.LeaderAddress != "" && !slices.Contains(s.learned, result.LeaderAddress):
		s.learned = append(s.learned[max(len(s.learned)-companion.MAX_SERVER_COUNT, 0):], result.LeaderAddress)
		select {
		case s.changed <- struct{}{}:
		default:
		}
	}
}

// recordFollower notes that the server at address follows the one at leaderAddress.
func (s *serverList) recordFollower(address, leaderAddress string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.leadersByFollower[address] = leaderAddress
}

// listFollowers returns the servers that can relay a connection to leaderAddress.
func (s *serverList) listFollowers(leaderAddress string) (addresses []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for address, leader := range s.leadersByFollower {
		if leader == leaderAddress && address != leaderAddress {
			addresses = append(addresses, address)
		}
	}
	return addresses
}
