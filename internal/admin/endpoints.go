// Package admin defines the administration API, JSON over mutual TLS, and its client.
//
// Only the leader answers. A follower redirects to it, and a server that knows
// no leader replies 503 without executing the request. 504 means that the
// leader lost its term, and the request may or may not have been executed.
package admin

import (
	"fmt"
	"net/http"
	"time"

	"github.com/fencefs/fencefs/internal/config"
)

// Endpoint is one operation: a POST of Request to Path, answered by Response.
// The client and the server share these values, so their types cannot diverge.
type Endpoint[Request, Response any] struct {
	Path string
	// IsIdempotent allows a retry after an attempt whose outcome is unknown.
	IsIdempotent bool
}

// The operations of the API.
var (
	GetStatus    = Endpoint[Empty, Status]{"/v1/status", true}
	CheckCluster = Endpoint[Empty, CheckReport]{"/v1/check", true}
	// CheckClusterDeeply also reads every map page of the units' layers.
	CheckClusterDeeply = Endpoint[Empty, CheckReport]{"/v1/check/deep", true}
	ListEvents         = Endpoint[Empty, []Event]{"/v1/events", true}
	// ProtectBackup makes the reuse logs keep, for a day, what a server's state of about now needs.
	ProtectBackup = Endpoint[Empty, Empty]{"/v1/backup/protect", true}
	// AcknowledgeDisk ends the warning that a server or unit replica has joined with an empty disk.
	AcknowledgeDisk = Endpoint[NameRequest, Empty]{"/v1/acknowledge", true}

	ListImages  = Endpoint[Empty, []Image]{"/v1/image/list", true}
	GetImage    = Endpoint[NameRequest, ImageDetails]{"/v1/image/info", true}
	CreateImage = Endpoint[CreateImageRequest, Empty]{"/v1/image/create", true}
	DeleteImage = Endpoint[DeleteImageRequest, Empty]{"/v1/image/delete", false}
	ResizeImage = Endpoint[ResizeImageRequest, Empty]{"/v1/image/resize", true}
	RenameImage = Endpoint[RenameImageRequest, Empty]{"/v1/image/rename", false}
	MoveImage   = Endpoint[MoveImageRequest, Empty]{"/v1/image/move", true}
	PinImage    = Endpoint[PinImageRequest, Empty]{"/v1/image/pin", true}
	// RelocateImage moves one batch of extents. Repeat it until no bytes remain.
	RelocateImage = Endpoint[RelocateImageRequest, RelocationProgress]{"/v1/image/relocate", true}
	// AllowRestore admits the next restore of saved memory on an image.
	AllowRestore = Endpoint[NameRequest, LastChange]{"/v1/image/allow-restore", true}
	// WatchImage makes the image's writers save their writes and return their layouts.
	WatchImage = Endpoint[NameRequest, ImageVersion]{"/v1/image/watch", true}

	ListHosts         = Endpoint[Empty, []Host]{"/v1/host/list", true}
	AddStockHost      = Endpoint[config.StockHost, Empty]{"/v1/host/add", true}
	GetStockHostLogin = Endpoint[NameRequest, CHAPCredentials]{"/v1/host/login", true}
	FenceHost         = Endpoint[NameRequest, Empty]{"/v1/host/fence", true}
	RemoveHost        = Endpoint[RemoveHostRequest, Empty]{"/v1/host/remove", true}

	AddUnit           = Endpoint[config.LogicalUnit, Empty]{"/v1/unit/add", false}
	AddExternalUnit   = Endpoint[AddExternalUnitRequest, Empty]{"/v1/unit/add-external", false}
	DrainUnit         = Endpoint[DrainUnitRequest, Empty]{"/v1/unit/drain", true}
	ConvertUnit       = Endpoint[ConvertUnitRequest, Empty]{"/v1/unit/convert", true}
	RemoveUnit        = Endpoint[NameRequest, Empty]{"/v1/unit/remove", false}
	RecheckUnit       = Endpoint[RecheckUnitRequest, Empty]{"/v1/unit/recheck", true}
	AddUnitReplica    = Endpoint[AddUnitReplicaRequest, Empty]{"/v1/unit/add-replica", false}
	RemoveUnitReplica = Endpoint[RemoveReplicaRequest, Empty]{"/v1/unit/remove-replica", false}

	AddServer    = Endpoint[config.Peer, Empty]{"/v1/server/add", false}
	RemoveServer = Endpoint[NameRequest, Empty]{"/v1/server/remove", false}
	// TrustDisk is answered by the named server instead of the leader.
	TrustDisk = Endpoint[NameRequest, Empty]{"/v1/server/trust-disk", false}
	// Bootstrap is answered by a server without a leader; see Client.Bootstrap.
	Bootstrap = Endpoint[Empty, Empty]{"/v1/bootstrap", true}
)

// OperationTimeout bounds, on the server, an operation that waits for a recall, a fence or a unit.
const OperationTimeout = time.Minute

// BackupPath streams a snapshot of the metadata instead of JSON.
const BackupPath = "/v1/backup"

// Empty is the request or response of an operation that has none.
type Empty struct{}

// Error is the body of every response other than 200.
type Error struct {
	StatusCode int    `json:"-"`
	Message    string `json:"error"`
}

func (e *Error) Error() string { return e.Message }

// NewNotFoundError reports that no image, host, unit or server, according to kind, is called name.
func NewNotFoundError(kind, name string) error {
	return &Error{http.StatusNotFound, fmt.Sprintf("%[1]s %[2]q does not exist; see 'fencefs %[1]s list'", kind, name)}
}
