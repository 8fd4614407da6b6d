// Package adminapi serves the operations of package admin. All but one
// require a certificate with the admin role.
package adminapi

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"unicode/utf8"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/replication"
	"github.com/fencefs/fencefs/internal/server/coordinator"
	"github.com/fencefs/fencefs/internal/server/identity"
	"github.com/fencefs/fencefs/internal/server/metastore"
)

const maxRequestBytes = 64 << 10

// Config connects the API to its server.
type Config struct {
	// Name is this server's name.
	Name string
	// PeerNames are the servers in its configuration.
	PeerNames []string
	Raft      *replication.Node
	Store     *metastore.Store
	// GetCoordinator returns nil unless this server is the leader.
	GetCoordinator func() *coordinator.Coordinator
	ForeignHosts   *identity.ForeignHosts
	// FounderName is the server that founds the cluster, after CheckUnitsUnused has succeeded.
	FounderName      string
	CheckUnitsUnused func(context.Context) error
	// CaptureOwnState returns the newest state that this server's disk has.
	CaptureOwnState func(context.Context) (*metadata.State, error)
	Logger          *slog.Logger
}

// leader is the context of one operation.
type leader struct {
	*coordinator.Coordinator
	name         string
	raft         *replication.Node
	foreignHosts *identity.ForeignHosts
	// state is a private copy that reflects every change completed before the request arrived.
	state *metadata.State
}

type router struct {
	Config
	*http.ServeMux
	keyLocks *keyLocks
}

// NewHandler returns the handler of the admin listener.
func NewHandler(config Config) http.Handler {
	r := router{config, http.NewServeMux(), &keyLocks{}}
	r.HandleFunc("/", refuseUnknownOperation)
	addQuery(r, admin.GetStatus, leader.getStatus)
	addQuery(r, admin.CheckCluster, leader.checkCluster)
	addQuery(r, admin.CheckClusterDeeply, leader.checkClusterDeeply)
	addQuery(r, admin.ListEvents, leader.listEvents)
	addQuery(r, admin.ListTasks, leader.listTasks)
	addChange(r, admin.ProtectBackup, leader.protectBackup)
	addChange(r, admin.AcknowledgeDisk, leader.acknowledgeDisk)

	addQuery(r, admin.ListImages, leader.listImages)
	addQuery(r, admin.ListUsage, leader.listUsage)
	addQuery(r, admin.GetImage, leader.getImage)
	addKeyedChange(r, admin.CreateImage, leader.createImage, nil)
	addKeyedChange(r, admin.DeleteImage, leader.deleteImage, nil)
	addChange(r, admin.ResizeImage, leader.resizeImage)
	addKeyedChange(r, admin.RenameImage, leader.renameImage, nil)
	addChange(r, admin.MoveImage, leader.moveImage)
	addChange(r, admin.PinImage, leader.pinImage)
	addChange(r, admin.LimitImage, leader.limitImage)
	addQuery(r, admin.RelocateImage, leader.relocateImage)
	addQuery(r, admin.AllowRestore, leader.allowRestore)
	addQuery(r, admin.WatchImage, leader.watchImage)
	addQuery(r, admin.SpreadSnapshot, leader.spreadSnapshot)
	addSnapshotEndpoints(r)

	addQuery(r, admin.ListHosts, leader.listHosts)
	addQuery(r, admin.GetStockHostLogin, leader.getStockHostLogin)
	addChange(r, admin.AddStockHost, leader.addStockHost)
	addChange(r, admin.FenceHost, leader.fenceHost)
	addChange(r, admin.RemoveHost, leader.removeHost)

	addChange(r, admin.AddUnit, leader.addUnit)
	addChange(r, admin.AddExternalUnit, leader.addExternalUnit)
	addChange(r, admin.DrainUnit, leader.drainUnit)
	addChange(r, admin.ConvertUnit, leader.convertUnit)
	addChange(r, admin.RemoveUnit, leader.removeUnit)
	addChange(r, admin.RecheckUnit, leader.recheckUnit)
	addChange(r, admin.AddUnitReplica, leader.addUnitReplica)
	addChange(r, admin.RemoveUnitReplica, leader.removeUnitReplica)
	addHealingEndpoints(r)
	addRebalanceEndpoints(r)

	addChange(r, admin.AddServer, leader.addServer)
	addChange(r, admin.RemoveServer, leader.removeServer)
	addEndpoint(r, admin.TrustDisk, config.trustDisk)
	addEndpoint(r, admin.Bootstrap, config.bootstrap)

	addStream(r, admin.DownloadBackup, config.serveBackup)

	addQuery(r, admin.ListFindings, leader.listFindings)
	addEndpoint(r, admin.GetServerReport, config.getServerReport)
	addStream(r, admin.DownloadServerBackup, config.serveServerBackup)
	return restrictServers(r)
}

// addEndpoint serves an operation on any server.
func addEndpoint[Request, Response any](r router, endpoint admin.Endpoint[Request, Response], execute func(context.Context, Request) (Response, error)) {
	r.HandleFunc("POST "+endpoint.Path, func(writer http.ResponseWriter, httpRequest *http.Request) {
		ctx, cancel := context.WithTimeout(httpRequest.Context(), admin.OperationTimeout)
		defer cancel()
		var request Request
		var response Response
		key, err := r.acceptKey(writer, httpRequest, endpoint.Repeat)
		if err == nil {
			err = readRequest(writer, httpRequest, &request)
		}
		if err == nil && key != "" {
			var unlock func()
			if unlock, err = r.keyLocks.lockKey(ctx, key); err == nil {
				defer unlock()
			}
		}
		if err == nil {
			response, err = execute(context.WithValue(ctx, idempotencyKey{}, key), request)
		}
		if err != nil {
			writeError(writer, httpRequest, err)
			return
		}
		writeJSON(writer, http.StatusOK, response)
	})
}

// addStream serves an operation whose response serve writes.
func addStream(r router, endpoint admin.Endpoint[admin.Empty, admin.Stream], serve http.HandlerFunc) {
	r.HandleFunc("POST "+endpoint.Path, func(writer http.ResponseWriter, request *http.Request) {
		if err := readRequest(writer, request, &admin.Empty{}); err != nil {
			writeError(writer, request, err)
			return
		}
		writer.Header().Set("Content-Type", "application/octet-stream")
		serve(writer, request)
	})
}

// addQuery serves an operation on the leader.
func addQuery[Request, Response any](r router, endpoint admin.Endpoint[Request, Response], execute func(leader, context.Context, Request) (Response, error)) {
	addEndpoint(r, endpoint, func(ctx context.Context, request Request) (response Response, err error) {
		l, err := r.confirmLeadership(ctx)
		if err != nil {
			return response, err
		}
		return execute(l, ctx, request)
	})
}

// addChange serves an operation on the leader and logs it. Its success outlives a server's revert (safety rule 15).
func addChange[Request any](r router, endpoint admin.Endpoint[Request, admin.Empty], execute func(leader, context.Context, Request) error) {
	addQuery(r, endpoint, func(l leader, ctx context.Context, request Request) (admin.Empty, error) {
		start := l.BeginRead()
		err := execute(l, ctx, request)
		if err == nil && endpoint.Path != admin.RemoveServer.Path { // That can end the term.
			err = l.ConfirmChange(ctx, start, nil)
			if err == nil {
				err = l.ArchiveChange(ctx, isRemedy(endpoint.Path))
			}
		} else if isNotFound(err) && !isRemedy(endpoint.Path) {
			err = cmp.Or(l.ArchiveNames(ctx), err)
		}
		r.Logger.Info("admin request", "path", endpoint.Path, "request", request, "error", err)
		return admin.Empty{}, err
	})
}

func (c Config) newLeader(current *coordinator.Coordinator) leader {
	return leader{current, c.Name, c.Raft, c.ForeignHosts, current.Clone()}
}

func (c Config) confirmLeadership(ctx context.Context) (leader, error) {
	if current := c.GetCoordinator(); current != nil && current.ReadIndex(ctx) == nil {
		return c.newLeader(current), nil
	}
	status := c.Raft.Status()
	if status.Leader.AdminAddress != "" && status.Leader.Name != c.Name {
		return leader{}, redirectError{status.Leader.AdminAddress}
	}
	return leader{}, newError(http.StatusServiceUnavailable, "%s (%s) knows no serving leader", c.Name, describeRole(status))
}

func propose[Result any](l leader, command metadata.Command[Result]) error {
	_, err := coordinator.Propose(l.Coordinator, metadata.RequestID{}, command)
	return err
}

// readRequest treats an empty body as an empty object, and validates a request that is also a configuration table.
func readRequest(writer http.ResponseWriter, httpRequest *http.Request, request any) error {
	if httpRequest.Header.Get("Expect") != "" { // The automatic 100 Continue would lack admin.KeyRecordedHeader.
		writer.WriteHeader(http.StatusContinue)
	}
	body, err := io.ReadAll(http.MaxBytesReader(writer, httpRequest.Body, maxRequestBytes))
	if err == nil {
		err = decodeRequest(body, request)
	}
	if table, ok := request.(config.File); ok && err == nil {
		err = config.Validate(table, "")
	}
	if err != nil {
		return newError(http.StatusBadRequest, "invalid request: %v", err)
	}
	return nil
}

func decodeRequest(body []byte, request any) error {
	if !utf8.Valid(body) { // The decoder would replace the invalid bytes, and so merge distinct names.
		return errors.New("the body is not UTF-8")
	}
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(request); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	if len(bytes.TrimSpace(body[decoder.InputOffset():])) > 0 {
		return errors.New("the body has data after its JSON value")
	}
	return nil
}

func writeJSON(writer http.ResponseWriter, statusCode int, body any) {
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(statusCode)
	_ = json.NewEncoder(writer).Encode(body) // It fails only if the client has gone.
}
