package nfsd

import (
	"cmp"
	"fmt"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/nfs"
	"github.com/fencefs/fencefs/internal/server/coordinator"
)

// layoutStatuses refines commonStatuses for LAYOUTGET. The choice matters to
// Linux: NFS4ERR_BADLAYOUT sends one request through the server, and
// NFS4ERR_LAYOUTUNAVAILABLE all I/O on the file for two minutes.
var layoutStatuses = statusTable{
	{coordinator.ErrHasWriter, nfsv4.NFS4ERR_BADLAYOUT},
	{coordinator.ErrRecallConflict, nfsv4.NFS4ERR_RECALLCONFLICT},
	{coordinator.ErrDelay, nfsv4.NFS4ERR_LAYOUTTRYLATER},
	{metadata.ErrLayoutUnavailable, nfsv4.NFS4ERR_LAYOUTUNAVAILABLE},
	{metadata.ErrLimit, nfsv4.NFS4ERR_LAYOUTUNAVAILABLE},
	{metadata.ErrTooManyExtents, nfsv4.NFS4ERR_TOOSMALL},
}

// deviceNotifications are promised and never due, because a device id keeps
// its meaning. Without them, Linux unregisters its key whenever it has no layout.
var deviceNotifications = nfs.NewBitmap(int(nfsv4.NOTIFY_DEVICEID4_CHANGE), int(nfsv4.NOTIFY_DEVICEID4_DELETE))

// deviceBufferError is the NFS4ERR_TOOSMALL of GETDEVICEINFO.
type deviceBufferError struct{ requiredSize uint32 }

func (e deviceBufferError) Error() string {
	return fmt.Sprintf("device address needs %d bytes", e.requiredSize)
}

func (deviceBufferError) Unwrap() error { return nfs.Error(nfsv4.NFS4ERR_TOOSMALL) }

// getDeviceInfo is GETDEVICEINFO (RFC 8881 §18.40).
func (c *compound) getDeviceInfo(arguments *nfsv4.Getdeviceinfo4args) error {
	if err := checkLayoutType(arguments.GdiaLayoutType); err != nil {
		return err
	}
	device := base.DeviceID(arguments.GdiaDeviceId)
	unit, err := c.coordinator.GetDevice(c.session.lifetime, c.client.ID, device)
	if err != nil {
		return err
	}
	volume := nfs.BaseVolume{DesignatorType: nfs.DesignatorNAA, Designator: unit.Designator, Key: device.Key()}
	if unit.HasEUI64Designator {
		volume.DesignatorType = nfs.DesignatorEUI64
	}
	address := nfs.EncodeDeviceAddress(volume)
	notifications := deviceNotifications.Intersect(arguments.GdiaNotifyTypes)
	// gdia_maxcount limits the whole result: the layout type and two counted arrays.
	if size := uint32(3*wordSize + len(address) + len(notifications)*wordSize); arguments.GdiaMaxcount == 0 {
		address = nil // The client only updates its notifications.
	} else if size > arguments.GdiaMaxcount {
		return deviceBufferError{size}
	}
	c.results.PutUint32(uint32(nfs.LayoutTypeSCSI))
	c.results.PutOpaque(address)
	c.results.PutUint32s(notifications)
	return nil
}

// getLayout is LAYOUTGET (RFC 8881 §18.43). In place of a fatal status, a stock
// client is sent to READ or WRITE, whose status does reach the application.
//
// So is one with a recall outstanding. Linux would repeat the request while it holds the lock
// of a folio, which I/O under the recalled layout may need in order to complete.
func (c *compound) getLayout(arguments *nfsv4.Layoutget4args) error {
	err := c.grantLayout(arguments)
	if c.client.Stock && (isFatalToLinux(err) || getStatus(err) == nfsv4.NFS4ERR_RECALLCONFLICT) {
		return nfs.Error(nfsv4.NFS4ERR_BADLAYOUT)
	}
	return err
}

func (c *compound) grantLayout(arguments *nfsv4.Layoutget4args) error {
	command, err := c.parseLayoutRequest(arguments)
	if err != nil {
		return err
	}
	presented, err := c.authorizeLayoutRequest(arguments.LogaStateid, &command)
	if err != nil {
		return wrongTypeStatuses.translate(err)
	}
	if err := c.renewStockKey(); err != nil {
		return err
	}
	c.restrictLayoutToInode(presented, &command)
	c.noteLayoutRequest()
	grant, err := c.coordinator.GetLayout(c.session.lifetime, c.getRequestID(), command)
	if err != nil {
		return layoutStatuses.translate(err)
	}
	// A deny mode that is logged after the grant recalls it. One that was logged while the request waited did not.
	if err := c.view(func(state *metadata.State) error { return c.checkDenyModes(state, command.Mode) }); err != nil {
		return err
	}
	if c.client.Stock && presented.Kind == metadata.KindLayout && presented.Current.Number != grant.StateID.Number {
		// The layout ended while the request waited. Linux would cache the extents
		// without adopting the new stateid, and no recall could then remove them.
		return metadata.ErrBadStateID
	}
	if c.client.Stock {
		c.session.addGrant(c.slot, grant.StateID)
	}
	c.results.PutBool(false) // The layout outlives CLOSE.
	c.returnStateID(grant.StateID)
	c.results.PutUint32(1) // Layout count.
	c.encodeRange(grant.Range)
	c.results.PutUint32(uint32(command.Mode))
	c.results.PutUint32(uint32(nfs.LayoutTypeSCSI))
	c.results.PutOpaque(nfs.EncodeLayout(grant.Key, grant.Extents))
	return nil
}

// authorizeLayoutRequest validates the stateid of a LAYOUTGET, and completes command.
func (c *compound) authorizeLayoutRequest(wire nfsv4.Stateid4, command *metadata.GetLayout) (presented metadata.StateInfo, err error) {
	access := metadata.ShareRead
	if command.Mode == base.IOModeReadWrite {
		access = metadata.ShareWrite
	}
	// Any sequence number but a layout's 0 is accepted. The coordinator orders requests against recalls.
	id := c.getExactStateID(wire)
	err = c.viewCurrentFile(func(state *metadata.State, file metadata.File) (err error) {
		if presented, err = c.resolveStateID(state, formatStateID(metadata.StateID{Number: id.Number})); presented.Kind == metadata.KindLayout {
			err = cmp.Or(err, checkLayoutStateID(id))
		}
		return cmp.Or(
			file.CheckRegular(), err, c.checkOpen(state, file.ID, access), c.checkDenyModes(state, command.Mode), c.adjustStockRequest(state, file, command))
	})
	command.Requester = c.newRequester(presented.Attachment).Requester
	if !c.client.Stock {
		// A request can wait across a fence. A write layout under the next key would let its
		// sender repeat an interrupted write where another host has written since (safety rule 9).
		command.Key = c.client.Key
	}
	if err != nil || c.client.Stock || access != metadata.ShareWrite {
		return presented, err // A stock client writes a file with privilege bits through the server.
	}
	return presented, c.clearPrivilegeBits()
}

func (c *compound) parseLayoutRequest(arguments *nfsv4.Layoutget4args) (metadata.GetLayout, error) {
	desired, desiredError := parseRange(arguments.LogaOffset, max(arguments.LogaLength, 1))
	required, requiredError := parseRange(arguments.LogaOffset, max(arguments.LogaMinlength, 1))
	command := metadata.GetLayout{
		File: c.current.file, Mode: base.IOMode(arguments.LogaIomode), Required: required, Range: desired,
		MaxExtents: (int(arguments.LogaMaxcount) - nfs.LayoutOverhead) / nfs.EncodedExtentSize,
		// Package companion describes these two departures from RFC 8154 §2.4.1.
		IncludeHoles: !c.client.Stock, SkipAllocation: !c.client.Stock && arguments.LogaMinlength == 0,
	}
	switch err := cmp.Or(checkLayoutType(arguments.LogaLayoutType), desiredError, requiredError); {
	case err != nil:
		return command, err
	case command.Mode != base.IOModeRead && command.Mode != base.IOModeReadWrite:
		return command, nfs.Error(nfsv4.NFS4ERR_BADIOMODE)
	case arguments.LogaLength < arguments.LogaMinlength:
		return command, fmt.Errorf("%w: length %d is below minlength %d", metadata.ErrInvalid, arguments.LogaLength, arguments.LogaMinlength)
	case command.MaxExtents < 1:
		return command, nfs.Error(nfsv4.NFS4ERR_TOOSMALL)
	default:
		return command, nil
	}
}

// checkOpen checks that the client has the open that direct I/O needs (RFC 8154 §3.1).
func (c *compound) checkOpen(state *metadata.State, file base.FileID, access metadata.ShareMode) error {
	switch held := state.GetOpenAccess(c.client.ID, file); {
	case held == 0:
		return metadata.ErrBadStateID
	case access&^held == metadata.ShareWrite:
		return metadata.ErrOpenMode
	default:
		return nil
	}
}

// checkDenyModes refuses a layout that contradicts another client's share
// reservation (RFC 8154 §2.4.6). Every layout permits reading.
func (c *compound) checkDenyModes(state *metadata.State, mode base.IOMode) error {
	access := metadata.ShareRead
	if mode == base.IOModeReadWrite {
		access = metadata.ShareBoth
	}
	if state.IsAccessDenied(c.current.file, access, c.client.ID) {
		return nfs.Error(nfsv4.NFS4ERR_LAYOUTUNAVAILABLE)
	}
	return nil
}

// noteLayoutRequest makes this request a referring call of later recalls on the
// current file. A native client needs none: it waits for its replies.
func (c *compound) noteLayoutRequest() {
	if c.client.Stock {
		c.session.addLayoutFile(c.slot, c.current.file)
	}
}

func checkLayoutType(layoutType nfsv4.Layouttype4) error {
	if layoutType != nfs.LayoutTypeSCSI {
		return nfs.Error(nfsv4.NFS4ERR_UNKNOWN_LAYOUTTYPE)
	}
	return nil
}
