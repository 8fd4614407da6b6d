package admin

import (
	"context"
	"io"
	"sync"

	"github.com/fencefs/fencefs/internal/base"
)

// The operations behind 'fencefs recover'.
var (
	// GetServerReport returns the answering server's own view, with or without a leader. A server's certificate may call it too.
	GetServerReport = newEndpoint[Empty, ServerReport]("/v1/server/report", ReadOnly)
	// ListFindings says why units wait.
	ListFindings = newEndpoint[Empty, []Finding]("/v1/findings", ReadOnly)
	// DownloadServerBackup streams a snapshot of the metadata that the answering server has applied, with or without a leader.
	DownloadServerBackup = newEndpoint[Empty, Stream]("/v1/server/backup", ReadOnly)
)

// ServerReport is one server's own view of its disk and of the cluster.
type ServerReport struct {
	Name string `json:"name"`
	// Role is recovering, learner, follower or leader.
	Role    string       `json:"role"`
	History base.History `json:"history"`
	// AppliedIndex is 0 for an empty disk.
	AppliedIndex uint64 `json:"applied_index"`
	// HasRestoreFile means that the disk is empty but for the result of 'fencefs server restore'.
	HasRestoreFile bool `json:"restore_file"`
	// IsRecovering means that the server does not vote. IsOld means that it has lost entries that it had acknowledged.
	IsRecovering bool `json:"recovering"`
	IsOld        bool `json:"old"`
	// HasConflict means that its log lacks commands that a unit has witnessed.
	HasConflict bool `json:"conflict"`
	// NeedsRestore means that no other server's log has them all either.
	NeedsRestore bool `json:"needs_restore,omitempty"`
	// Reason says why the server waits, if it knows.
	Reason     string   `json:"reason,omitempty"`
	VoterNames []string `json:"voter_names"`
	// Address is the admin address at which the server answered.
	Address string `json:"-"`
}

// HasState reports whether a cluster could continue from the server's disk.
func (r ServerReport) HasState() bool { return r.AppliedIndex > 0 || r.HasRestoreFile }

// Finding is one reason why the cluster or a unit waits.
type Finding struct {
	Subject string `json:"subject"`
	Cause   string `json:"cause"`
	// Remedy is the least destructive action that ends the wait, and Loss is what that would lose.
	Remedy string `json:"remedy"`
	Loss   string `json:"loss"`
	// Images are those that Loss concerns, if it is known.
	Images []string `json:"images,omitempty"`
	// AwaitedHosts are those for whose flush receipts a unit waits.
	AwaitedHosts []string `json:"awaited_hosts,omitempty"`
	// Steps carry out Remedy. There are none if only an operator can.
	Steps []RecoveryStep `json:"steps,omitempty"`
}

// RecoveryAction is a command that 'fencefs recover --apply' can run.
type RecoveryAction string

const (
	// ActionTrustDisk is TrustDisk of a server.
	ActionTrustDisk RecoveryAction = "server trust-disk"
	// ActionRemoveReplica is RemoveUnitReplica with Force.
	ActionRemoveReplica RecoveryAction = "unit remove-replica --force"
	// ActionTrustUnitDisk is RecheckUnit with TrustsDisk.
	ActionTrustUnitDisk RecoveryAction = "unit recheck --trust-disk"
)

// RecoveryStep is an action on the node Name.
type RecoveryStep struct {
	Action RecoveryAction `json:"action"`
	Name   string         `json:"name"`
}

func (s RecoveryStep) String() string { return "fencefs " + string(s.Action) + " " + s.Name }

// RemoveReplicaRequest removes one replica of a mirrored unit.
type RemoveReplicaRequest struct {
	Name string `json:"name"`
	// Force removes it although nothing shows that the remaining replica is current.
	Force bool `json:"force,omitempty"`
}

// RecheckUnitRequest makes the leader examine the disk of a unit again.
type RecheckUnitRequest struct {
	Name string `json:"name"`
	// TrustsDisk asserts that a third-party unit is current, although the blocks that would show it are unreadable.
	TrustsDisk bool `json:"trust_disk,omitempty"`
}

// ListServerReports asks every server at once, and returns the reports of those that answer.
func (c *Client) ListServerReports(ctx context.Context) (reports []ServerReport) {
	ctx, cancel := context.WithTimeout(ctx, 2*connectTimeout)
	defer cancel()
	answers := make([]*ServerReport, len(c.addresses))
	var group sync.WaitGroup
	for index, address := range c.addresses {
		group.Go(func() {
			body, failure := c.postRequest(ctx, address, encodedRequest{path: GetServerReport.Path, body: []byte("{}")})
			if failure != nil {
				return
			}
			defer body.Close()
			report := ServerReport{Address: address}
			if decodeBody(body, &report) == nil {
				answers[index] = &report
			}
		})
	}
	group.Wait()
	for _, answer := range answers {
		if answer != nil {
			reports = append(reports, *answer)
		}
	}
	return reports
}

// DownloadServerBackup copies the metadata that the server of report has applied to output.
func (c *Client) DownloadServerBackup(ctx context.Context, report ServerReport, output io.Writer) error {
	body, failure := c.postRequest(ctx, report.Address, encodedRequest{path: DownloadServerBackup.Path, body: []byte("{}")})
	if failure != nil {
		return failure.cause
	}
	defer body.Close()
	_, err := io.Copy(output, body)
	return err
}
