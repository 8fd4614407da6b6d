package base

// ClusterVersion names the commands and formats that the servers and units of a
// cluster may send each other. It is replicated, and it only rises.
type ClusterVersion uint32

const (
	// ClusterVersion1 is that of releases 0.1.0 and 0.2.0.
	ClusterVersion1 ClusterVersion = 1
	// ClusterVersion2 is that of release 0.3.0~pre1.
	ClusterVersion2 ClusterVersion = 2
	// ClusterVersion3 is that of release 0.3.0~pre2.
	ClusterVersion3 ClusterVersion = 3
	// ClusterVersion4 is that of release 0.3.0~pre3.
	ClusterVersion4 ClusterVersion = 4
	// ClusterVersion5 is that of release 0.3.0~pre4.
	ClusterVersion5 ClusterVersion = 5
	// ClusterVersion6 is that of release 0.3.0.
	ClusterVersion6 ClusterVersion = 6
	// ClusterVersion7 is that of release 0.4.0.
	ClusterVersion7 ClusterVersion = 7
	// ClusterVersion8 is that of release 0.5.0.
	ClusterVersion8 ClusterVersion = 8
	// MinClusterVersion is the lowest version at which this release serves. A peer that
	// does not support it is refused, and older metadata is raised to it first.
	MinClusterVersion = ClusterVersion6
	// MinRelease is the first release that supports MinClusterVersion.
	MinRelease = "0.3.0"
	// NewestClusterVersion is the highest version that this release supports.
	NewestClusterVersion = ClusterVersion8
)

// OrFirst returns v, or ClusterVersion1 for the zero value, since that version is never stated.
func (v ClusterVersion) OrFirst() ClusterVersion { return max(v, ClusterVersion1) }
