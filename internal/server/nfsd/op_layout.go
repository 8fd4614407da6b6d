package nfsd

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/nfs"
	"github.com/fencefs/fencefs/internal/oncrpc"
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
	address := nfs.EncodeDeviceAddress(nfs.BaseVolume{DesignatorType: nfs.DesignatorNAA, Designator: unit.Designator, Key: device.Key()})
	if size := uint32(2*wordSize + len(address)); arguments.GdiaMaxcount == 0 {
		address = nil // The client only updates its notifications.
	} else if size > arguments.GdiaMaxcount {
		return deviceBufferError{size}
	}
	c.results.PutUint32(uint32(nfs.LayoutTypeSCSI))
	c.results.PutOpaque(address)
	c.results.PutUint32s(deviceNotifications.Intersect(arguments.GdiaNotifyTypes))
	return nil
}

// getLayout is LAYOUTGET (RFC 8881 §18.43).
func (c *compound) getLayout(arguments *nfsv4.Layoutget4args) error {
	command, err := c.parseLayoutRequest(arguments)
	if err != nil {
		return err
	}
	presented, err := c.authorizeLayoutRequest(arguments.LogaStateid, &command)
	if err != nil {
		return err
	}
	if c.client.Stock {
		c.session.noteLayoutRequest(c.slot, command.File)
	}
	grant, err := c.coordinator.GetLayout(c.session.lifetime, c.getRequestID(), command)
	if c.noteOutcome(err) != nil {
		return layoutStatuses.translate(err)
	}
	if c.client.Stock && presented.Kind == metadata.KindLayout && presented.Current.Number != grant.StateID.Number {
		// The layout ended while the request waited. Linux would cache the extents
		// without adopting the new stateid, and no recall could then remove them.
		return metadata.ErrBadStateID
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
	// The sequence number is ignored. The coordinator orders requests against recalls.
	latest := formatStateID(metadata.StateID{Number: c.getStateID(wire).Number})
	requester, err := c.authorizeDataAccess(access, func(state *metadata.State, file metadata.File) (_ base.AttachmentID, err error) {
		c.widenStockRequest(state, command)
		presented, err = c.resolveStateID(state, latest)
		return presented.Attachment, cmp.Or(err, c.checkOpen(state, file.ID, access))
	})
	command.Requester = requester.Requester
	return presented, err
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

// widenStockRequest extends the request of a file's only user to the end of the
// file. Linux asks only for the range of the I/O at hand, so each random write
// would cost a LAYOUTGET.
func (c *compound) widenStockRequest(state *metadata.State, command *metadata.GetLayout) {
	isForeign := func(open metadata.Open) bool { return open.Client != c.client.ID }
	if c.client.Stock && !slices.ContainsFunc(state.ListOpens(command.File), isForeign) {
		command.Range.End = base.WholeFile().End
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

// commitLayout is LAYOUTCOMMIT (RFC 8881 §18.42).
func (c *compound) commitLayout() error {
	command, err := c.decodeLayoutCommit()
	if err != nil {
		return err
	}
	// A stock client's commit only sets the modification time, and must not fail
	// an fsync whose data is safe. It is accepted even after a fence (safety rule 14).
	if err := c.view(func(state *metadata.State) error {
		if _, hasLayout := state.FindLayout(c.client.ID, command.File); hasLayout || !c.client.Stock {
			return nil
		}
		if c.checkOpen(state, command.File, metadata.ShareWrite) != nil {
			return metadata.ErrBadLayout
		}
		return nil
	}); err != nil {
		return err
	}
	result, err := c.coordinator.CommitLayout(c.getRequestID(), command)
	c.results.PutBool(result.SizeChanged)
	if result.SizeChanged {
		c.results.PutUint64(result.Size)
	}
	return c.noteOutcome(err)
}

func (c *compound) decodeLayoutCommit() (command metadata.CommitLayout, err error) {
	const rangeSize, timeSize = 16, 12
	decoder := c.arguments
	decoder.Fixed(rangeSize) // The ranges in the body supersede the outer one.
	isReclaim := decoder.Bool()
	command = metadata.CommitLayout{Client: c.client.ID, File: c.current.file, StateID: c.getStateID(decodeStateID(decoder))}
	if decoder.Bool() {
		command.MinSize = min(decoder.Uint64(), math.MaxUint64-1) + 1
	}
	if decoder.Bool() {
		decoder.Fixed(timeSize) // The server's clock sets the modification time.
	}
	layoutType, body := nfsv4.Layouttype4(decoder.Uint32()), decoder.Opaque(oncrpc.MaxRecordSize)
	if err := cmp.Or(decoder.Err(), checkLayoutType(layoutType), c.checkReclaim(isReclaim), checkOrdinary(command.StateID)); err != nil {
		return command, err
	}
	command.Ranges, err = nfs.DecodeLayoutUpdate(body)
	return command, err
}

// returnLayout is LAYOUTRETURN (RFC 8881 §18.44).
func (c *compound) returnLayout(arguments *nfsv4.Layoutreturn4args) error {
	mode := base.IOMode(arguments.LoraIomode)
	if mode < base.IOModeRead || mode > base.IOModeAny {
		return fmt.Errorf("%w: I/O mode %d", metadata.ErrInvalid, mode)
	}
	if err := cmp.Or(checkLayoutType(arguments.LoraLayoutType), c.checkReclaim(arguments.LoraReclaim)); err != nil {
		return err
	}
	if scope, isFile := arguments.LoraLayoutreturn.(*nfsv4.Layoutreturn4_LAYOUTRETURN4_FILE); isFile {
		return c.returnFileLayout(scope.LrLayout, mode)
	}
	c.results.PutBool(false) // No stateid.
	return c.coordinator.ReturnAllLayouts(c.session.lifetime, c.client.ID, mode)
}

func (c *compound) returnFileLayout(returned nfsv4.LayoutreturnFile4, mode base.IOMode) (err error) {
	command := metadata.ReturnLayout{Client: c.client.ID, File: c.current.file, StateID: c.getStateID(returned.LrfStateid), Mode: mode}
	command.Range, err = parseRange(returned.LrfOffset, returned.LrfLength)
	if err := cmp.Or(c.requireCurrentFile(), err, checkOrdinary(command.StateID)); err != nil {
		return err
	}
	var result metadata.ReturnResult
	if c.mayKeepExtents(command) {
		c.session.noteLayoutRequest(c.slot, command.File)
		result, err = c.deferReturn(command)
	} else {
		result, err = c.coordinator.ReturnLayout(c.session.lifetime, c.getRequestID(), command)
		err = c.noteOutcome(err)
	}
	c.results.PutBool(result.IsPresent)
	if result.IsPresent {
		c.returnStateID(result.StateID)
	}
	return err
}

func checkLayoutType(layoutType nfsv4.Layouttype4) error {
	if layoutType != nfs.LayoutTypeSCSI {
		return nfs.Error(nfsv4.NFS4ERR_UNKNOWN_LAYOUTTYPE)
	}
	return nil
}

// checkOrdinary rejects a special or foreign stateid, which a layout command would take as a wildcard.
func checkOrdinary(id metadata.StateID) error {
	if id.Number == 0 {
		return metadata.ErrBadStateID
	}
	return nil
}
