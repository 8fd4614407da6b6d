package host

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"sync"
	"time"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/bench/load"
	"github.com/fencefs/fencefs/internal/bench/workload"
	"github.com/fencefs/fencefs/internal/history"
	"github.com/fencefs/fencefs/internal/nbd"
	"github.com/fencefs/fencefs/internal/netfault"
	"github.com/fencefs/fencefs/internal/pki"
	"github.com/fencefs/fencefs/internal/vhostuser/frontend"
)

// loadHost is one host inside its process.
type loadHost struct {
	name                 string
	config               *ProcessConfig
	logger               *slog.Logger
	memory               *sharedMemory
	engine               *load.Engine
	client               *client.Client // Nil if the host uses an agent or a peer.
	serverGate, unitGate *netfault.Gate
	// imagesByHandle holds an *openImage for each history.Handle. The runner
	// sends one command at a time for each.
	imagesByHandle sync.Map
	// iscsiSessions holds, by the index of a peer URL, a function that logs in once.
	iscsiSessions sync.Map
	// socketLocks holds a *socketLock for each agent.Socket.
	socketLocks sync.Map
}

type openImage struct {
	*load.Attachment
	geometry *workload.Geometry
	// isGuest means that it has taken the image at its open. isReadOnly is set only for Inspect.
	isGuest, isReadOnly bool
}

func newLoadHost(ctx context.Context, config *ProcessConfig, identity Identity, memory *sharedMemory, imageRates []float64) (*loadHost, error) {
	h := &loadHost{
		name: identity.Name, config: config, memory: memory,
		logger: slog.New(slog.NewTextHandler(os.Stderr, nil)).With("host", identity.Name),
		engine: load.NewEngine(config.Settings.Workload, identity.Index, imageRates, &memory.statistics),
	}
	if config.Machine.BypassesClient() {
		return h, nil
	}
	if identity.CanBePartitioned {
		h.serverGate, h.unitGate = new(netfault.Gate), new(netfault.Gate)
	}
	credentials, err := pki.LoadCredentials(config.Machine.getCredentialsPath(identity))
	if err != nil {
		return nil, err
	}
	h.client, err = client.Dial(ctx, client.Config{
		Servers: config.Settings.Servers, TLS: credentials.NewClientConfig(pki.RoleServer, ""), Instance: identity.Name,
		HoldTimeout: config.Settings.HoldTimeout, DisableDirectIO: config.Settings.DisableDirectIO,
		DialServer: h.serverGate.DialContext, DialUnit: h.unitGate.DialContext, Logger: h.logger,
	})
	return h, err
}

func (h *loadHost) executeCommand(ctx context.Context, command Command, reply *Reply) (err error) {
	switch command.Verb {
	case PartitionFromServers:
		h.serverGate.Hold()
	case PartitionFromUnits:
		h.unitGate.Hold()
	case HealPartition:
		h.serverGate.Release()
		h.unitGate.Release()
	case Open, OpenIncoming, OpenReadOnly, OpenReader, OpenTool:
		reply.Handle, err = h.openImage(ctx, &command)
		reply.IsDestination = command.Verb == OpenIncoming
		isToolRefused := command.Verb == OpenTool && (errors.Is(err, client.ErrOwnershipLost) || errors.Is(err, nbd.ErrExportRefused))
		if isToolRefused || reply.IsDestination && errors.Is(err, frontend.ErrRefused) {
			h.logger.Info("open refused", "command", command.Verb, "image", command.Image.Name, "error", err)
			reply.WasRefused, err = true, nil
		}
	default:
		image, ok := h.imagesByHandle.Load(command.Handle)
		if !ok {
			return errors.New("the attachment is not open")
		}
		if err := h.executeOnImage(ctx, image.(*openImage), command); err != nil {
			reply.HasFailed = true
			h.logger.Info("request failed", "command", command.Verb, "image", command.Image.Name, "epoch", command.Epoch, "error", err)
		}
		reply.Latency = time.Since(command.DueTime)
	}
	return err
}

func (h *loadHost) executeOnImage(ctx context.Context, image *openImage, command Command) error {
	switch command.Verb {
	case Prefill:
		return image.Save(ctx, image.geometry.ListPrefillSpans()...)
	case Take:
		if image.isGuest && h.config.Settings.Workload.HasReads() {
			err := image.Read(ctx, image.geometry.ListWorkingSetSpans()...)
			if err != nil {
				return err
			}
		}
		if err := image.Save(ctx, image.geometry.GetFirstWrite(command.Epoch)); err != nil {
			return err
		}
		fallthrough
	case Start:
		h.engine.StartImage(image.Attachment, image.geometry)
	case Stop:
		<-h.engine.StopImage(image.Attachment)
		return image.StopRing(ctx)
	case Probe:
		return errors.Join(image.Read(ctx, command.Span), image.Save(ctx, command.Span))
	case ReadBack:
		return image.Read(ctx, image.geometry.ListReadBackSpans()...)
	case Inspect:
		return h.inspectImage(ctx, image, command)
	case Close:
		h.imagesByHandle.Delete(command.Handle)
		image.Close(ctx)
	}
	return nil
}

func (h *loadHost) openImage(ctx context.Context, command *Command) (history.Handle, error) {
	device, err := h.openDevice(ctx, command)
	if err != nil {
		return 0, err
	}
	geometry := h.config.Settings.Workload.NewGeometry(command.Image.Index)
	description := history.Attachment{Image: command.Image.ID, Epoch: command.Epoch, GranuleSize: int(geometry.GranuleSize)}
	if command.Verb != OpenReadOnly {
		description.WritableGranuleCount = geometry.WritableGranuleCount()
	}
	image := &openImage{
		Attachment: load.NewAttachment(device, h.memory.journal, description), geometry: geometry,
		isGuest: command.Verb == Open, isReadOnly: command.Verb == OpenReader || command.Verb == OpenTool && isReadOnly(device),
	}
	image.WaitsForSpace = h.config.Settings.Workload.HasEvent(workload.FillUnitDisk)
	if len(h.config.Settings.Workload.Events) > 0 {
		image.IsInvolved = &h.memory.isImageInvolved[command.Image.Index]
	}
	h.imagesByHandle.Store(image.Handle(), image)
	return image.Handle(), nil
}
