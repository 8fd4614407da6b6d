package metadata

import (
	"fmt"
	"iter"
	"math"
	"strings"

	"github.com/fencefs/fencefs/internal/base"
)

// Resource is a kind of state that the clients of a host can multiply. Its
// limit bounds the servers' memory, and the cost of the commands that delete it.
type Resource uint8

// The resources.
const (
	ResourceFiles           Resource = iota // Names that the host created; see getNameWeight.
	ResourceOpens                           // Opens and lock owners.
	ResourceLayouts                         // Layouts, and what a fence leaves of them.
	ResourceRanges                          // Of locks, layouts and claims.
	ResourceSlots                           // Of sessions.
	ResourceReplyBytes                      // The stored results of slots.
	ResourceWritableExtents                 // Under the write layouts of stock clients.
	ResourceAttachments
	ResourceClaimBitmaps // Those that exist. Layouts and claims reserve none.
	ResourceCount
)

var resourceDescriptions = [ResourceCount]struct {
	name  string
	limit int64
	// clusterLimit is math.MaxInt64 if the resource takes no memory, or is no longer created.
	clusterLimit int64
}{
	ResourceFiles:           {"files", 1 << 19, 1 << 23},
	ResourceOpens:           {"opens", 1 << 16, 1 << 21},
	ResourceLayouts:         {"layouts", 1 << 15, 1 << 20},
	ResourceRanges:          {"ranges", 1 << 20, 1 << 25},
	ResourceSlots:           {"slots", 1 << 16, 1 << 23},
	ResourceReplyBytes:      {"reply_bytes", 32 << 20, 2 << 30},
	ResourceWritableExtents: {"writable_extents", 1 << 20, math.MaxInt64},
	ResourceAttachments:     {"attachments", 1 << 17, 1 << 23},
	ResourceClaimBitmaps:    {"claim_bitmaps", 1 << 16, math.MaxInt64},
}

func (r Resource) String() string { return resourceDescriptions[r].name }

// Limit returns how much of r one host may use, from cluster version 2.
func (r Resource) Limit() int64 { return resourceDescriptions[r].limit }

// GetClusterLimit returns how much of r all hosts together may use before GetReducedLimit applies.
func (r Resource) GetClusterLimit() int64 { return resourceDescriptions[r].clusterLimit }

// GetReducedLimit returns how much of r one host may use at the cluster's limit.
// It is not 0, so that the hosts that have exhausted r do not stop the others.
func (r Resource) GetReducedLimit() int64 { return r.Limit() / 64 }

// GetClusterUsage returns how much of resource all hosts use.
func (s *State) GetClusterUsage(resource Resource) int64 {
	return s.tallies.hostUsage[resource].Total()
}

// IsAtClusterLimit reports whether GetReducedLimit applies.
func (s *State) IsAtClusterLimit(resource Resource) bool {
	return s.GetClusterUsage(resource) >= resource.GetClusterLimit() && s.GetClusterVersion() >= base.ClusterVersion8
}

func (s *State) getClientHost(id base.ClientID) string {
	client, _ := s.clients.Get(id)
	return client.Host
}

func (id ownerID) getHost() string {
	host, _, _ := strings.Cut(string(id), "\x00")
	return host
}

// GetHostUsage returns how much of resource host uses.
func (s *State) GetHostUsage(host string, resource Resource) int64 {
	return s.tallies.hostUsage[resource].Get(host)
}

// ScanHostUsage iterates over the hosts that use some of resource.
func (s *State) ScanHostUsage(resource Resource) iter.Seq2[string, int64] {
	return s.tallies.hostUsage[resource].All()
}

func (s *State) enforcesLimits() bool { return s.GetClusterVersion() >= base.ClusterVersion2 }

// checkHostLimit fails with ErrLimit unless host may use addition more of resource.
func (s *State) checkHostLimit(host string, resource Resource, addition int64) error {
	usage := s.GetHostUsage(host, resource)
	if usage+addition > resource.Limit() && s.enforcesLimits() {
		return fmt.Errorf("%w: host %q has %d of %d %v", ErrLimit, host, usage, resource.Limit(), resource)
	}
	if usage+addition > resource.GetReducedLimit() && host != "" && s.IsAtClusterLimit(resource) {
		return fmt.Errorf("%w: all hosts together have %d of %d %v, so host %q, which has %d, may have only %d",
			ErrLimit, s.GetClusterUsage(resource), resource.GetClusterLimit(), resource, host, usage, resource.GetReducedLimit())
	}
	return nil
}

// getNameWeight returns what a name of file counts as in ResourceFiles.
func getNameWeight(file File) int64 {
	const targetBytesPerFile = 256
	return 1 + int64(len(file.SymlinkTarget)/targetBytesPerFile)
}

// CreateImageForHost is CreateImage, charged to the ResourceFiles of Host.
type CreateImageForHost struct {
	Host  string
	Image CreateImage
}

func (c CreateImageForHost) apply(s *State) (File, error) {
	s.requestingHost = c.Host
	return c.Image.apply(s)
}
