package adminapi

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/replication"
	"github.com/fencefs/fencefs/internal/server/coordinator"
	"github.com/fencefs/fencefs/internal/server/units"
)

// redirectError sends a request on to the leader's admin address.
type redirectError struct{ address string }

func (e redirectError) Error() string { return "the leader is at " + e.address }

var newError = admin.NewError

func newConflictError(code admin.ErrorCode, format string, arguments ...any) error {
	return &admin.Error{StatusCode: http.StatusConflict, Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// conflictCodes classifies the errors that have status 409. The first match counts.
var conflictCodes = []struct {
	code   admin.ErrorCode
	causes []error
}{
	{admin.CodeUnavailable, []error{
		coordinator.ErrUnconfirmed, coordinator.ErrDelay, coordinator.ErrOverloaded, metadata.ErrQuarantined, metadata.ErrLayersChanged,
		units.ErrArchiveRejects, replication.ErrMembershipBusy, context.DeadlineExceeded,
	}},
	{admin.CodeNotFound, []error{metadata.ErrNotFound, metadata.ErrStaleFile}},
	{admin.CodeAlreadyExists, []error{metadata.ErrExists}},
	{admin.CodeInUse, []error{metadata.ErrInUse, metadata.ErrLiveMember}},
	{admin.CodeHasSnapshots, []error{metadata.ErrLayered}},
	{admin.CodeNoSpace, []error{metadata.ErrNoSpace, metadata.ErrLimit}},
	{admin.CodeUpgradeRequired, []error{metadata.ErrClusterVersion}},
	{admin.CodeInvalidArgument, []error{metadata.ErrInvalid, metadata.ErrBadName, metadata.ErrNameTooLong, metadata.ErrFileTooLarge}},
	{admin.CodeFailedPrecondition, []error{
		metadata.ErrPinned, metadata.ErrHostRemoved, metadata.ErrOwnershipLost, metadata.ErrNotEmpty, metadata.ErrWrongType, units.ErrUnprovenCopy,
	}},
}

func classifyError(err error) (statusCode int, code admin.ErrorCode) {
	if refusal, ok := errors.AsType[*admin.Error](err); ok {
		return refusal.StatusCode, refusal.Code
	}
	if errors.Is(err, coordinator.ErrTermEnded) || errors.Is(err, replication.ErrLeadershipLost) {
		return http.StatusGatewayTimeout, admin.CodeOutcomeUnknown
	}
	for _, class := range conflictCodes {
		if slices.ContainsFunc(class.causes, func(cause error) bool { return errors.Is(err, cause) }) {
			return http.StatusConflict, class.code
		}
	}
	if metadata.IsTemporary(err) {
		return http.StatusConflict, admin.CodeUnavailable
	}
	return http.StatusConflict, admin.CodeFailed
}

func writeError(writer http.ResponseWriter, request *http.Request, err error) {
	statusCode, code := classifyError(err)
	if redirect, ok := errors.AsType[redirectError](err); ok {
		statusCode, code = http.StatusTemporaryRedirect, admin.CodeNotLeader
		writer.Header().Set("Location", "https://"+redirect.address+request.URL.Path)
	}
	writeJSON(writer, statusCode, admin.Error{Code: code, Message: err.Error()})
}

func refuseUnknownOperation(writer http.ResponseWriter, request *http.Request) {
	statusCode := http.StatusNotFound
	if _, isKnown := admin.Operations[request.URL.Path]; isKnown && request.Method != http.MethodPost {
		statusCode = http.StatusMethodNotAllowed
		writer.Header().Set("Allow", http.MethodPost)
	}
	message := fmt.Sprintf("this release has no operation %s %q; every operation is a POST", request.Method, request.URL.Path)
	writeJSON(writer, statusCode, admin.Error{Code: admin.CodeUnknownOperation, Message: message})
}
