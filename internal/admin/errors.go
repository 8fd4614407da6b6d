package admin

import (
	"errors"
	"fmt"
	"net/http"
)

// ErrorCode is the stable cause of a failure. Treat an unknown code as CodeFailed.
type ErrorCode string

const (
	// CodeInvalidArgument means that the request is malformed, or has a value that the operation cannot accept.
	CodeInvalidArgument ErrorCode = "invalid_argument"
	// CodeNotFound means that an object which the request names does not exist.
	CodeNotFound ErrorCode = "not_found"
	// CodeAlreadyExists means that the name is taken.
	CodeAlreadyExists ErrorCode = "already_exists"
	// CodeInUse means that a guest, a reader or a unit uses the object.
	CodeInUse ErrorCode = "in_use"
	// CodeHasSnapshots means that snapshots or clones prevent the operation.
	CodeHasSnapshots ErrorCode = "has_snapshots"
	// CodeNoSpace means that the pool is full, or that a count is at its limit.
	CodeNoSpace ErrorCode = "no_space"
	// CodeFailedPrecondition means that the object's state, or the lack of a flag such as allow_shrink, prevents the operation.
	CodeFailedPrecondition ErrorCode = "failed_precondition"
	// CodeUpgradeRequired means that the operation needs a higher cluster version.
	CodeUpgradeRequired ErrorCode = "upgrade_required"
	// CodeKeyReused means that another request has succeeded with the same idempotency key.
	CodeKeyReused ErrorCode = "key_reused"
	// CodePermissionDenied means that the certificate lacks the admin role.
	CodePermissionDenied ErrorCode = "permission_denied"
	// CodeUnknownOperation means that the server has no such path, or that the method is not POST.
	CodeUnknownOperation ErrorCode = "unknown_operation"
	// CodeNotLeader accompanies the redirect to the leader. Nothing was executed.
	CodeNotLeader ErrorCode = "not_leader"
	// CodeNoLeader means that no leader answers. The request can be repeated.
	CodeNoLeader ErrorCode = "no_leader"
	// CodeUnavailable means that a unit, a host or background work has delayed the operation, which may have taken effect. Repeat it later.
	CodeUnavailable ErrorCode = "unavailable"
	// CodeOutcomeUnknown means that the leader failed during the operation, which may have taken effect.
	CodeOutcomeUnknown ErrorCode = "outcome_unknown"
	// CodeFailed is any other failure. A later release may give it a more specific code.
	CodeFailed ErrorCode = "failed"
)

var (
	// ErrNoLeader is the error of a call that found no leader. The call can safely be repeated.
	ErrNoLeader = errors.New("no leader answered")
	// ErrOutcomeUnknown is the error of a call that may have taken effect, and that the client could not repeat.
	ErrOutcomeUnknown = errors.New("the outcome is unknown")
)

// Error is the body of every response other than 200.
type Error struct {
	StatusCode int       `json:"-"`
	Code       ErrorCode `json:"code"`
	// Message is for people, and may change in any release.
	Message string `json:"error"`
}

func (e *Error) Error() string { return e.Message }

// codesByStatus has the status codes that imply an ErrorCode.
var codesByStatus = map[int]ErrorCode{
	http.StatusTemporaryRedirect:  CodeNotLeader,
	http.StatusBadRequest:         CodeInvalidArgument,
	http.StatusForbidden:          CodePermissionDenied,
	http.StatusNotFound:           CodeNotFound,
	http.StatusConflict:           CodeFailedPrecondition,
	StatusClusterExists:           CodeAlreadyExists,
	http.StatusServiceUnavailable: CodeNoLeader,
	http.StatusGatewayTimeout:     CodeOutcomeUnknown,
}

// NewError returns an *Error with the code that statusCode implies.
func NewError(statusCode int, format string, arguments ...any) error {
	return &Error{statusCode, codesByStatus[statusCode], fmt.Sprintf(format, arguments...)}
}

// NewNotFoundError reports that no image, host, unit or server, according to kind, is called name.
func NewNotFoundError(kind, name string) error {
	return NewError(http.StatusNotFound, "%[1]s %[2]q does not exist; see 'fencefs %[1]s list'", kind, name)
}

// GetErrorCode returns the code of an error of a call. It is empty for a local error, and for a server before release 0.5.0.
func GetErrorCode(err error) ErrorCode {
	switch refusal, isRefusal := errors.AsType[*Error](err); {
	case errors.Is(err, ErrOutcomeUnknown):
		return CodeOutcomeUnknown
	case errors.Is(err, ErrNoLeader):
		return CodeNoLeader
	case isRefusal:
		return refusal.Code
	default:
		return ""
	}
}
