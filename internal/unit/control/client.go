package control

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/unit/admission"
)

// Refusals that a caller can match with errors.Is.
var (
	// ErrStaleTerm means that the unit has heard from a newer leader.
	ErrStaleTerm = admission.ErrStaleTerm
	// ErrOutOfOrder means that a later request, a newer epoch or a restart came first.
	ErrOutOfOrder = errors.New("request is out of order")
	// ErrNotReconciled means that the unit needs Reconcile first.
	ErrNotReconciled = errors.New("unit is not reconciled")
	// ErrQuarantined means that the unit's data is old or not the expected unit's.
	ErrQuarantined = errors.New("unit is quarantined")
	// ErrEpochEnded means that a primary restarted or lost its secondary, and needs a new epoch.
	ErrEpochEnded = errors.New("mirror epoch has ended")
	// ErrOtherHistory means that the unit's data belongs to another history than the caller.
	ErrOtherHistory = errors.New("unit belongs to another history")
)

var errorsByHTTPStatus = map[int]error{
	http.StatusGone:                 ErrStaleTerm,
	http.StatusConflict:             ErrOutOfOrder,
	http.StatusPreconditionRequired: ErrNotReconciled,
	http.StatusLocked:               ErrQuarantined,
	http.StatusFailedDependency:     ErrEpochEnded,
	http.StatusMisdirectedRequest:   ErrOtherHistory,
}

// GetHTTPStatus returns the status code that carries err to the client.
func GetHTTPStatus(err error) int {
	for status, refusal := range errorsByHTTPStatus {
		if errors.Is(err, refusal) {
			return status
		}
	}
	return http.StatusInternalServerError
}

// lastSequence is shared by all clients, because a term belongs to one process.
var lastSequence atomic.Uint64

// Client calls one unit process on behalf of the leader of one term. All calls
// are idempotent. Make Reconcile, Admit and Withdraw calls one at a time per
// process, and read the admissions for Reconcile within that same exclusion.
type Client struct {
	HTTP    *http.Client // It presents a server certificate.
	Address string       // The replica's control address.
	Term    base.Term
	// GetHistory returns the leader's history, which an upgrade can set during Term. Nil stands for the zero History.
	GetHistory func() base.History
}

// GetStatus returns the status of the process. It never waits for the disk or the mirror.
func (c Client) GetStatus(ctx context.Context) (status Status, err error) {
	err = callJSON(ctx, c.HTTP, http.MethodGet, c.buildURL(StatusPath), nil, &status)
	return status, err
}

// Reconcile checks the unit's identity and flush counter, assigns its mirror
// role, and replaces its admissions. Both replicas of a pair get the same
// request apart from Mirror.
func (c Client) Reconcile(ctx context.Context, request ReconcileRequest) (status Status, err error) {
	request.Stamp = c.newStamp()
	err = callJSON(ctx, c.HTTP, http.MethodPost, c.buildURL(ReconcilePath), request, &status)
	return status, err
}

// SyncDisk returns once the process has written to its disk and flushed it. It fails if the process is stopping.
func (c Client) SyncDisk(ctx context.Context) error {
	return callJSON(ctx, c.HTTP, http.MethodPost, c.buildURL(SyncPath), struct{}{}, nil)
}

// Admit adds initiators, keys and writable ranges on the primary. It does not wait for the disk.
func (c Client) Admit(ctx context.Context, admissions Admissions) error {
	return callJSON(ctx, c.HTTP, http.MethodPost, c.buildURL(AdmitPath), AdmitRequest{c.newStamp(), admissions}, nil)
}

// Withdraw removes writable ranges on the primary. It returns when no write of
// those keys can still land in them.
func (c Client) Withdraw(ctx context.Context, ranges []KeyRanges) error {
	return callJSON(ctx, c.HTTP, http.MethodPost, c.buildURL(WithdrawPath), WithdrawRequest{c.newStamp(), ranges}, nil)
}

// SwitchHistory durably moves the process to the client's history, and its term to
// the client's, even a lower one. It ends every session, key and mirror stream of
// the earlier history, so the process serves nobody until the next Reconcile. The
// data, designator, flush counter and mirror epoch stay.
func (c Client) SwitchHistory(ctx context.Context, request SwitchRequest) (status Status, err error) {
	request.Stamp = c.newStamp()
	err = callJSON(ctx, c.HTTP, http.MethodPost, c.buildURL(SwitchPath), request, &status)
	return status, err
}

func (c Client) newStamp() Stamp {
	stamp := Stamp{Term: c.Term, Sequence: lastSequence.Add(1)}
	if c.GetHistory != nil {
		stamp.History = c.GetHistory()
	}
	return stamp
}

func (c Client) buildURL(path string) string { return "https://" + c.Address + path }

// remoteError is a unit's refusal of a request.
type remoteError struct {
	message string
	cause   error
}

func (e *remoteError) Error() string { return e.message }
func (e *remoteError) Unwrap() error { return e.cause }

func callJSON(ctx context.Context, client *http.Client, method, url string, input, output any) error {
	var body bytes.Buffer
	if input != nil {
		if err := json.NewEncoder(&body).Encode(input); err != nil {
			return err
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, url, &body)
	if err != nil {
		return err
	}
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	reply, err := io.ReadAll(io.LimitReader(response.Body, MaxMessageSize))
	switch {
	case err != nil:
		return fmt.Errorf("%s %s: %w", method, url, err)
	case response.StatusCode != http.StatusOK:
		message := fmt.Sprintf("%s %s: %s", method, url, strings.TrimSpace(string(reply)))
		return &remoteError{message, errorsByHTTPStatus[response.StatusCode]}
	case output == nil:
		return nil
	}
	return json.Unmarshal(reply, output)
}
