package host

import (
	"context"
	"errors"
	"net"
	"net/rpc"
	"time"

	"github.com/fencefs/fencefs/internal/bench/load"
)

// Remote is the runner's end of a connection to a Machine. Its methods call the Machine's.
type Remote struct{ client *rpc.Client }

// NewRemote returns the client of the Machine that serves conn.
func NewRemote(conn net.Conn) Remote { return Remote{rpc.NewClient(conn)} }

func (r Remote) callMethod(ctx context.Context, method string, argument any) error {
	_, err := callContext[Empty](ctx, r.client, method, argument)
	return err
}

// StartHosts calls Machine.StartHosts.
func (r Remote) StartHosts(ctx context.Context, assignment Assignment) error {
	return r.callMethod(ctx, "Machine.StartHosts", assignment)
}

// StartLoad calls Machine.StartLoad, without relying on the machine's clock.
func (r Remote) StartLoad(ctx context.Context, origin time.Time) error {
	return r.callMethod(ctx, "Machine.StartLoad", time.Until(origin))
}

// RunStep calls Machine.RunStep.
func (r Remote) RunStep(ctx context.Context, step load.Step) (*load.Statistics, error) {
	return callContext[*load.Statistics](ctx, r.client, "Machine.RunStep", step)
}

// WriteProfiles calls Machine.WriteProfiles.
func (r Remote) WriteProfiles(ctx context.Context, duration time.Duration) error {
	return r.callMethod(ctx, "Machine.WriteProfiles", duration)
}

// CloseClients calls Machine.CloseClients.
func (r Remote) CloseClients(ctx context.Context) error {
	return r.callMethod(ctx, "Machine.CloseClients", Empty{})
}

// MarkImagesInvolved calls Machine.MarkImagesInvolved.
func (r Remote) MarkImagesInvolved(ctx context.Context, imageIndexes []int) error {
	return r.callMethod(ctx, "Machine.MarkImagesInvolved", imageIndexes)
}

// ListHostPIDs calls Machine.ListHostPIDs.
func (r Remote) ListHostPIDs(ctx context.Context) (map[int]int, error) {
	return callContext[map[int]int](ctx, r.client, "Machine.ListHostPIDs", Empty{})
}

// GetCPUSeconds calls Machine.GetCPUSeconds.
func (r Remote) GetCPUSeconds(ctx context.Context) (float64, error) {
	return callContext[float64](ctx, r.client, "Machine.GetCPUSeconds", Empty{})
}

// Execute calls Machine.Execute.
func (r Remote) Execute(ctx context.Context, command Command) (Reply, error) {
	return callContext[Reply](ctx, r.client, "Machine.Execute", command)
}

// GetRecord calls Machine.GetRecord.
func (r Remote) GetRecord(ctx context.Context, hostIndex int) (Record, error) {
	return callContext[Record](ctx, r.client, "Machine.GetRecord", hostIndex)
}

// Finish reports the outcome of the run and disconnects, which ends the Machine.
func (r Remote) Finish(ctx context.Context, outcome error) error {
	failure := ""
	if outcome != nil {
		failure = outcome.Error()
	}
	return errors.Join(r.callMethod(ctx, "Machine.Finish", failure), r.client.Close())
}
