package metadata

import "github.com/fencefs/fencefs/internal/metadata/space"

// Limits on the state that clients can create. They are part of the state
// machine: replicas with different values would diverge.
const (
	MaxNameLength    = 255
	MaxSymlinkLength = 4096
	MaxOwnerLength   = 1024 // NFS4_OPAQUE_LIMIT
	MaxLinkCount     = 65000
	MaxFileSize      = 1 << 60
	MaxUnitSize      = space.MaxUnitSize

	MaxClients             = 65536
	MaxClientsPerHost      = 2048
	MaxSessionsPerClient   = 16
	MaxSlotsPerSession     = 1024
	MaxStateIDsPerClient   = 1 << 18
	MaxRangesPerStateID    = 16384
	MaxAttachmentsPerImage = 1024
	MaxExtentsPerGrant     = 16384
	MaxReplicasPerUnit     = 2
	MaxEvents              = 10000
)
