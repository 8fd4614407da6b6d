// Package host runs the hosts of a benchmark as separate processes.
//
// The runner sends each Command to a Machine, by net/rpc. The Machine executes
// those that concern a process or its shared memory, and forwards the others to
// the process of the host. It owns the memory in which each host keeps its journal
// and statistics, so they stay readable while the process is paused or dead.
package host

import (
	"context"
	"net/rpc"
	"time"

	"github.com/fencefs/fencefs/internal/bench/load"
	"github.com/fencefs/fencefs/internal/bench/workload"
	"github.com/fencefs/fencefs/internal/history"
)

// Subcommand is the argument with which the fencefs binary runs ServeProcess.
const Subcommand = "bench-host"

// Settings are common to all hosts of a run.
type Settings struct {
	Workload *workload.Workload
	// Servers, HoldTimeout and DisableDirectIO are fields of client.Config.
	Servers         []string
	HoldTimeout     time.Duration
	DisableDirectIO bool
}

// Identity describes one host.
type Identity struct {
	Index int
	Name  string
	// Credentials is the contents of its credentials file, unless it uses NBD.
	Credentials []byte
	// CanBePartitioned routes its connections through gates, which slows them.
	CanBePartitioned bool
}

// Assignment is a machine's share of a run: the hosts of each of its processes.
type Assignment struct {
	Settings  Settings
	Processes [][]Identity
}

// Verb is the kind of a Command.
type Verb string

// Verbs for a host.
const (
	Kill                 Verb = "kill"
	Restart              Verb = "restart"
	Pause                Verb = "pause"
	Resume               Verb = "resume"
	PartitionFromServers Verb = "partition from servers"
	PartitionFromUnits   Verb = "partition from units"
	HealPartition        Verb = "heal partition"
)

// Verbs for an attachment. The failure of an I/O request is recorded in the
// host's journal, and is not an error of the Command.
const (
	// Open opens the image as a guest, and sets Reply.Handle. If a member is
	// still live, as after a fault that has already ended, it is OpenIncoming.
	Open Verb = "open"
	// OpenIncoming is Open for a declared migration destination.
	OpenIncoming Verb = "open incoming"
	// OpenReadOnly is Open for ReadBack.
	OpenReadOnly Verb = "open read-only"
	// OpenReader and OpenTool are Open for Inspect. A tool asks for write access.
	OpenReader Verb = "open reader"
	OpenTool   Verb = "open tool"
	// TakeCheckpoint sets Reply.Checkpoint.
	TakeCheckpoint Verb = "take checkpoint"
	// Inspect reads the working set beside the owner of Command.Checkpoint, and must not be able to save a write.
	Inspect Verb = "inspect"
	// Prefill writes and syncs the prefilled part of the working set.
	Prefill Verb = "prefill"
	// Start begins the workload.
	Start Verb = "start"
	// Take saves a first write, sets Reply.Latency and begins the workload. If
	// the workload has reads, a guest first reads the working set, as in a journal recovery.
	Take Verb = "take"
	// Stop ends the workload, syncs, and stops the ring of a vhost-user disk.
	Stop Verb = "stop"
	// Depose is history.Journal.Depose.
	Depose Verb = "depose"
	// Supersede is history.Journal.Supersede, with Command.Span.
	Supersede Verb = "supersede"
	// Probe makes a superseded attachment read Command.Span and try to save a write to it.
	Probe Verb = "probe"
	// ReadBack reads everything that any attachment may have written.
	ReadBack Verb = "read back"
	// Close closes the image.
	Close Verb = "close"
)

// Image identifies an image. A recreated image keeps only its Index.
type Image struct {
	Index int
	ID    history.ImageID
	Name  string
}

// Attachment identifies one opening of an image by one execution of a host's process.
type Attachment struct {
	HostIndex int
	// RestartCount is how often the host had been restarted at the opening.
	RestartCount int
	Image        Image
	Epoch        history.Epoch
	Handle       history.Handle
}

// Command is an instruction of the runner. A verb for a host uses only HostIndex and RestartCount.
type Command struct {
	Verb Verb
	Attachment
	Span       history.Span
	Checkpoint history.Checkpoint
	// NewestWrite, unless it is 0, tells Inspect that the image is a snapshot that has no later write.
	NewestWrite history.WriteID
	// HasMemberFault tells Inspect that the image's owner may have been silent at the open.
	HasMemberFault bool
	// DueTime is set by the Machine when the command reaches it.
	DueTime time.Time
}

// Reply is the outcome of a Command.
type Reply struct {
	// WasKilled means that the process was killed before or while it executed the command.
	WasKilled bool
	// HasFailed means that an I/O request failed.
	HasFailed bool
	// WasRefused means that the open of a vhost-user destination or of a tool was refused.
	WasRefused bool
	// IsDestination means that the image was opened as by OpenIncoming.
	IsDestination bool
	Handle        history.Handle
	Latency       time.Duration
	Checkpoint    history.Checkpoint
}

// Record is what one host measured and recorded, over all its restarts.
type Record struct {
	Statistics *load.Statistics
	Journal    []byte
}

// callContext is a cancellable client.Call.
func callContext[Result any](ctx context.Context, client *rpc.Client, method string, argument any) (result Result, err error) {
	reply := new(Result)
	outcome := make(chan error, 1)
	go func() { outcome <- client.Call(method, argument, reply) }()
	select {
	case err := <-outcome:
		return *reply, err
	case <-ctx.Done():
		return result, context.Cause(ctx)
	}
}

// Empty is the argument or the reply of a method that has none.
type Empty = struct{}
