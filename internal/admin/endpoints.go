// Package admin defines the administration API, JSON over mutual TLS, and its client.
//
// Only the leader answers. A follower redirects to it, and a server that knows
// no leader replies 503 without executing the request.
package admin

import (
	"fmt"
	"net/http"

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
	ListEvents   = Endpoint[Empty, []Event]{"/v1/events", true}

	ListImages  = Endpoint[Empty, []Image]{"/v1/image/list", true}
	GetImage    = Endpoint[NameRequest, ImageDetails]{"/v1/image/info", true}
	CreateImage = Endpoint[CreateImageRequest, Empty]{"/v1/image/create", false}
	DeleteImage = Endpoint[NameRequest, Empty]{"/v1/image/delete", false}
	ResizeImage = Endpoint[ResizeImageRequest, Empty]{"/v1/image/resize", true}
	RenameImage = Endpoint[RenameImageRequest, Empty]{"/v1/image/rename", false}
	MoveImage   = Endpoint[MoveImageRequest, Empty]{"/v1/image/move", true}
	PinImage    = Endpoint[PinImageRequest, Empty]{"/v1/image/pin", true}
	UnpinImage  = Endpoint[NameRequest, Empty]{"/v1/image/unpin", true}

	ListHosts    = Endpoint[Empty, []Host]{"/v1/host/list", true}
	AddStockHost = Endpoint[config.StockHost, CHAPCredentials]{"/v1/host/add", true}
	FenceHost    = Endpoint[NameRequest, Empty]{"/v1/host/fence", true}
	RemoveHost   = Endpoint[NameRequest, Empty]{"/v1/host/remove", true}

	AddUnit           = Endpoint[config.LogicalUnit, Empty]{"/v1/unit/add", false}
	AddExternalUnit   = Endpoint[AddExternalUnitRequest, Empty]{"/v1/unit/add-external", false}
	DrainUnit         = Endpoint[DrainUnitRequest, Empty]{"/v1/unit/drain", true}
	RemoveUnit        = Endpoint[NameRequest, Empty]{"/v1/unit/remove", false}
	AddUnitReplica    = Endpoint[AddUnitReplicaRequest, Empty]{"/v1/unit/add-replica", false}
	RemoveUnitReplica = Endpoint[NameRequest, Empty]{"/v1/unit/remove-replica", false}

	AddServer    = Endpoint[config.Peer, Empty]{"/v1/server/add", false}
	RemoveServer = Endpoint[NameRequest, Empty]{"/v1/server/remove", false}
)

// BackupPath streams a snapshot of the metadata instead of JSON.
const BackupPath = "/v1/backup"

// Empty is the request or response of an operation that has none.
type Empty struct{}

// NameRequest selects an image, host, unit, replica or server.
type NameRequest struct {
	Name string `json:"name"`
}

// CreateImageRequest creates a thin image.
type CreateImageRequest struct {
	Name      string `json:"name"`
	SizeBytes uint64 `json:"size_bytes"`
	// IsShared makes an ordinary file, whose disjoint ranges several hosts may write at once.
	IsShared bool `json:"shared"`
}

// ResizeImageRequest changes an image's size.
type ResizeImageRequest struct {
	Name        string `json:"name"`
	SizeBytes   uint64 `json:"size_bytes"`
	AllowShrink bool   `json:"allow_shrink"`
}

// RenameImageRequest renames an image.
type RenameImageRequest struct {
	Name    string `json:"name"`
	NewName string `json:"new_name"`
	// Overwrite replaces an image called NewName, unless it is attached.
	Overwrite bool `json:"overwrite"`
}

// MoveImageRequest takes an image from its holder and reserves it for Host.
type MoveImageRequest struct {
	Name string `json:"name"`
	Host string `json:"host"`
}

// PinImageRequest restricts writing to Host, or to the current holder if Host is empty.
type PinImageRequest struct {
	Name string `json:"name"`
	Host string `json:"host"`
}

// AddExternalUnitRequest adds a logical unit of a third-party iSCSI target.
type AddExternalUnitRequest struct {
	Name string `json:"name"`
	// URL has the form iscsi://HOST[:PORT]/TARGET/LUN.
	URL string `json:"url"`
	// Overwrite accepts a device that holds data.
	Overwrite bool `json:"overwrite"`
}

// DrainUnitRequest starts or cancels moving a unit's extents to the other units.
type DrainUnitRequest struct {
	Name   string `json:"name"`
	Cancel bool   `json:"cancel"`
}

// AddUnitReplicaRequest adds a mirror to a unit.
type AddUnitReplicaRequest struct {
	Unit    string             `json:"unit"`
	Replica config.UnitReplica `json:"replica"`
}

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
