package admin

import "github.com/fencefs/fencefs/internal/config"

// The operations on the cluster, and on images, hosts, units and servers.
var (
	// GetStatus returns the health, the space, the servers and the units.
	GetStatus = newEndpoint[Empty, Status]("/v1/status", ReadOnly)
	// CheckCluster compares the metadata with itself and with the units.
	CheckCluster = newEndpoint[Empty, CheckReport]("/v1/check", ReadOnly)
	// CheckClusterDeeply is CheckCluster that also reads every map page of the units' layers.
	CheckClusterDeeply = newEndpoint[Empty, CheckReport]("/v1/check/deep", ReadOnly)
	// ListEvents returns the last 10,000 events, oldest first.
	ListEvents = newEndpoint[ListEventsRequest, []Event]("/v1/events", ReadOnly)
	// DownloadBackup streams a snapshot of the metadata.
	DownloadBackup = newEndpoint[Empty, Stream]("/v1/backup", Idempotent)
	// ProtectBackup makes the reuse logs keep, for a day, what a server's state of about now needs.
	ProtectBackup = newEndpoint[Empty, Empty]("/v1/backup/protect", Idempotent)
	// AcknowledgeDisk ends the warning that a server or unit replica has joined with an empty disk, or that a unit has one copy.
	AcknowledgeDisk = newEndpoint[NameRequest, Empty]("/v1/acknowledge", Idempotent)

	// ListImages returns the images, ordered by name.
	ListImages = newEndpoint[ListImagesRequest, []Image]("/v1/image/list", ReadOnly)
	// GetImage returns an image with its attachments, and what it waits for.
	GetImage = newEndpoint[NameRequest, ImageDetails]("/v1/image/info", ReadOnly)
	// CreateImage creates a thin image.
	CreateImage = newEndpoint[CreateImageRequest, Empty]("/v1/image/create", Keyed)
	// DeleteImage deletes an image that has no snapshots.
	DeleteImage = newEndpoint[DeleteImageRequest, Empty]("/v1/image/delete", Keyed)
	// ResizeImage sets the size of an image.
	ResizeImage = newEndpoint[ResizeImageRequest, Empty]("/v1/image/resize", Idempotent)
	// RenameImage renames an image and its snapshots.
	RenameImage = newEndpoint[RenameImageRequest, Empty]("/v1/image/rename", Keyed)
	// MoveImage takes an image from its holder and assigns it to a host.
	MoveImage = newEndpoint[MoveImageRequest, Empty]("/v1/image/move", Idempotent)
	// LimitImage sets limits of an image's requests and bandwidth.
	LimitImage = newEndpoint[LimitImageRequest, Empty]("/v1/image/limit", Idempotent)
	// PinImage sets whether only the image's host may write it.
	PinImage = newEndpoint[PinImageRequest, Empty]("/v1/image/pin", Idempotent)
	// RelocateImage moves or flattens one batch of extents. Repeat it until no bytes remain.
	RelocateImage = newEndpoint[RelocateImageRequest, RelocationProgress]("/v1/image/relocate", Idempotent)
	// AllowRestore admits the next restore of saved memory on an image. A repeat after that restore admits another.
	AllowRestore = newEndpoint[NameRequest, LastChange]("/v1/image/allow-restore", Idempotent)
	// WatchImage makes the image's writers save their writes and return their layouts.
	WatchImage = newEndpoint[NameRequest, ImageVersion]("/v1/image/watch", Idempotent)

	// ListHosts returns the client machines, ordered by name.
	ListHosts = newEndpoint[Page, []Host]("/v1/host/list", ReadOnly)
	// AddStockHost adds or updates a host that mounts with the Linux NFS client.
	AddStockHost = newEndpoint[config.StockHost, Empty]("/v1/host/add", Idempotent)
	// GetStockHostLogin returns the iSCSI credentials of a stock host.
	GetStockHostLogin = newEndpoint[NameRequest, CHAPCredentials]("/v1/host/login", ReadOnly)
	// FenceHost revokes a host's keys on every unit. A running host then gets new ones, which a repeat revokes too.
	FenceHost = newEndpoint[NameRequest, Empty]("/v1/host/fence", Idempotent)
	// RemoveHost fences a host and revokes its credentials.
	RemoveHost = newEndpoint[RemoveHostRequest, Empty]("/v1/host/remove", Idempotent)

	// AddUnit adds a logical unit whose replicas are running.
	AddUnit = newEndpoint[config.LogicalUnit, Empty]("/v1/unit/add", Refused)
	// AddExternalUnit adds a logical unit of a third-party iSCSI target.
	AddExternalUnit = newEndpoint[AddExternalUnitRequest, Empty]("/v1/unit/add-external", Refused)
	// DrainUnit starts or cancels moving a unit's extents to the other units.
	DrainUnit = newEndpoint[DrainUnitRequest, Empty]("/v1/unit/drain", Idempotent)
	// ConvertUnit starts or cancels the conversion of a unit to the ring engine.
	ConvertUnit = newEndpoint[ConvertUnitRequest, Empty]("/v1/unit/convert", Idempotent)
	// RemoveUnit removes a unit that has no data.
	RemoveUnit = newEndpoint[NameRequest, Empty]("/v1/unit/remove", Refused)
	// RecheckUnit makes the leader examine the disk of a quarantined unit again.
	RecheckUnit = newEndpoint[RecheckUnitRequest, Empty]("/v1/unit/recheck", Idempotent)
	// AddUnitReplica adds a mirror to a unit.
	AddUnitReplica = newEndpoint[AddUnitReplicaRequest, Empty]("/v1/unit/add-replica", Refused)
	// RemoveUnitReplica removes one replica of a mirrored unit.
	RemoveUnitReplica = newEndpoint[RemoveReplicaRequest, Empty]("/v1/unit/remove-replica", Refused)

	// AddServer adds a metadata server, or updates its addresses.
	AddServer = newEndpoint[config.Peer, Empty]("/v1/server/add", Idempotent)
	// RemoveServer removes a metadata server, unless the others would have no quorum.
	RemoveServer = newEndpoint[NameRequest, Empty]("/v1/server/remove", Refused)
	// TrustDisk makes a recovering server vote with the disk that it has. That server answers, instead of the leader.
	TrustDisk = newEndpoint[NameRequest, Empty]("/v1/server/trust-disk", Refused)
	// Bootstrap founds a cluster on empty servers. Once the cluster exists, it fails with already_exists.
	Bootstrap = newEndpoint[Empty, Empty]("/v1/bootstrap", Idempotent)
)
