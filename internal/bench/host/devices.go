package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"path"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/agent"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/bench/load"
	"github.com/fencefs/fencefs/internal/bench/wait"
	"github.com/fencefs/fencefs/internal/iscsi"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/nbd"
	"github.com/fencefs/fencefs/internal/vhostuser/frontend"
)

// ImagePlaceholder stands for the index of an image in an NBD or vhost-user URL of MachineOptions.PeerURLs.
const ImagePlaceholder = "{image}"

// exportTags holds the prefix by which an NBD export declares how it is opened.
var exportTags = map[Verb]string{Open: "guest", OpenIncoming: "incoming", OpenReadOnly: "readonly", OpenReader: "readonly", OpenTool: "tool"}

// openDevice changes command.Verb if it opens the image in another way.
func (h *loadHost) openDevice(ctx context.Context, command *Command) (load.Device, error) {
	if h.client == nil && len(h.config.Machine.PeerURLs) > 0 {
		return h.openPeerDevice(ctx, command.Image.Index)
	}
	device, err := h.openAttachment(ctx, *command)
	if command.Verb == OpenTool && errors.Is(err, nbd.ErrExportRefused) && strings.Contains(err.Error(), "//"+exportTags[OpenReader]) {
		command.Verb = OpenReader // As the error advises beside a writer.
		return h.openAttachment(ctx, *command)
	}
	isRefused := errors.Is(err, frontend.ErrRefused) // Where other interfaces make the image read-only.
	if command.Verb != Open || !isRefused && (err != nil || !isReadOnly(device)) {
		return device, err
	}
	h.logger.Info("a member is live, so the successor opens as a destination", "image", command.Image.Name, "epoch", command.Epoch)
	if !isRefused {
		_ = device.Close(ctx) // It has written nothing.
	}
	command.Verb = OpenIncoming
	return h.openAttachment(ctx, *command)
}

func isReadOnly(device load.Device) bool { return device.(interface{ IsReadOnly() bool }).IsReadOnly() }

func (h *loadHost) openAttachment(ctx context.Context, command Command) (load.Device, error) {
	if len(h.config.Machine.VhostUserAgents) > 0 && command.Verb != OpenTool {
		return h.openGuestDisk(ctx, command.Attachment, agent.Role(exportTags[command.Verb]))
	}
	if h.client == nil {
		return h.openOnAgent(ctx, command.Attachment, exportTags[command.Verb])
	}
	file, err := h.client.Open(ctx, command.Image.Name, client.OpenOptions{
		ReadOnly: command.Verb == OpenReadOnly || command.Verb == OpenReader,
		Guest:    command.Verb == Open || command.Verb == OpenIncoming, Incoming: command.Verb == OpenIncoming,
	})
	return load.FileDevice{File: file}, err
}

func (h *loadHost) getReconnectTimeout() time.Duration {
	return h.config.Settings.Workload.Duration.Duration() + time.Minute
}

// openOnAgent waits for an agent that is restarting.
func (h *loadHost) openOnAgent(ctx context.Context, attachment Attachment, tag string) (device load.Device, err error) {
	sockets := h.config.Machine.AgentSockets
	config := nbd.ClientConfig{
		Network: "unix", Address: sockets[attachment.HostIndex%len(sockets)],
		// The tag makes each opening a new attachment, as a new QEMU process would be.
		ExportName:       fmt.Sprintf("%s//%s%d", attachment.Image.Name, tag, attachment.Epoch),
		ReconnectTimeout: h.getReconnectTimeout(),
	}
	waitError := wait.UntilSuccess(ctx, func() error {
		if device, err = h.openExport(ctx, config); errors.Is(err, nbd.ErrExportRefused) {
			return nil
		}
		return err
	})
	return device, cmp.Or(waitError, err)
}

func (h *loadHost) openExport(ctx context.Context, config nbd.ClientConfig) (load.Device, error) {
	export, err := nbd.Dial(ctx, config)
	if size := h.config.Settings.Workload.ImageSize(); err == nil && export.Size() < size {
		return nil, fmt.Errorf("NBD export %q has %d bytes, but image_size_mib needs %d", config.ExportName, export.Size(), size)
	}
	return load.NBDDevice{Client: export}, err
}

func (h *loadHost) openPeerDevice(ctx context.Context, imageIndex int) (load.Device, error) {
	urls := h.config.Machine.PeerURLs
	urlIndex, sliceIndex := imageIndex%len(urls), imageIndex/len(urls)
	imageURL := strings.ReplaceAll(urls[urlIndex], ImagePlaceholder, strconv.Itoa(imageIndex))
	if socketPath, isVhostUser := strings.CutPrefix(imageURL, "vhost-user://"); isVhostUser {
		return h.dialDisk(ctx, socketPath)
	}
	if !strings.HasPrefix(imageURL, "iscsi:") {
		config, err := nbd.ParseURL(imageURL)
		if err != nil {
			return nil, err
		}
		return h.openExport(ctx, config)
	}
	getSession, _ := h.iscsiSessions.LoadOrStore(urlIndex, sync.OnceValues(func() (*load.ISCSISession, error) { return h.loginToPeer(ctx, urlIndex) }))
	session, err := getSession.(func() (*load.ISCSISession, error))()
	return load.ISCSIDevice{Session: session, Start: base.DeviceOffset(int64(sliceIndex) * h.config.Settings.Workload.ImageSize())}, err
}

func (h *loadHost) loginToPeer(ctx context.Context, urlIndex int) (*load.ISCSISession, error) {
	w, urls := h.config.Settings.Workload, h.config.Machine.PeerURLs
	target, err := url.Parse(urls[urlIndex])
	if err != nil {
		return nil, err
	}
	lun, err := strconv.ParseUint(path.Base(target.Path), 10, 16)
	if err != nil {
		return nil, errors.New("an iSCSI URL has the form iscsi://HOST:PORT/TARGET/LUN")
	}
	session, err := initiator.Login(ctx, initiator.Config{
		InitiatorName: "iqn.2027-01.io.fencefs:" + h.name, ISID: iscsi.NewISID(base.Key(urlIndex + 1)),
		TargetName: strings.Trim(path.Dir(target.Path), "/"), Portals: []string{target.Host}, LUN: uint16(lun),
	})
	if err != nil {
		return nil, err
	}
	size, err := session.ReadCapacity(ctx) // This also clears the unit attention of a new session.
	sliceCount := (w.ImageCount - urlIndex + len(urls) - 1) / len(urls)
	if requiredSize := uint64(sliceCount) * uint64(w.ImageSize()); err == nil && size < requiredSize {
		return nil, fmt.Errorf("%s has %d bytes, but its %d images need %d", target, size, sliceCount, requiredSize)
	}
	return load.NewISCSISession(session), err
}
