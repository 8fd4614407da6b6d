package nfsd

import (
	"cmp"
	"fmt"
	"math"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/nfs"
	"github.com/fencefs/fencefs/internal/nfs/companion"
	"github.com/fencefs/fencefs/internal/oncrpc"
)

// commitLayout is LAYOUTCOMMIT (RFC 8881 §18.42).
func (c *compound) commitLayout() error {
	command, err := c.decodeLayoutCommit()
	if err != nil {
		return err
	}
	// A stock client's commit only sets the modification time, and must not fail
	// an fsync whose data is safe. It is accepted even after a fence (safety rule 14).
	if err := c.view(func(state *metadata.State) error {
		if layout, _ := state.FindLayout(c.client.ID, command.File); len(layout.Write) > 0 || !c.client.Stock {
			return nil
		}
		if c.checkOpen(state, command.File, metadata.ShareWrite) != nil {
			return metadata.ErrBadLayout
		}
		return nil
	}); err != nil {
		return err
	}
	result, err := c.coordinator.CommitLayout(c.session.lifetime, c.getRequestID(), command)
	c.results.PutBool(result.SizeChanged)
	if result.SizeChanged {
		c.results.PutUint64(result.Size)
	}
	return err
}

func (c *compound) decodeLayoutCommit() (command metadata.CommitLayout, err error) {
	const rangeSize, timeSize = 16, 12
	decoder := c.arguments
	decoder.Fixed(rangeSize) // The ranges in the body supersede the outer one.
	isReclaim := decoder.Bool()
	command = metadata.CommitLayout{Client: c.client.ID, File: c.current.file, StateID: c.getExactStateID(decodeStateID(decoder))}
	if decoder.Bool() {
		command.MinSize = min(decoder.Uint64(), math.MaxUint64-1) + 1
	}
	if decoder.Bool() {
		decoder.Fixed(timeSize) // The server's clock sets the modification time.
	}
	layoutType, body := nfsv4.Layouttype4(decoder.Uint32()), decoder.Opaque(oncrpc.MaxRecordSize)
	if err := cmp.Or(decoder.Err(), checkLayoutType(layoutType), c.checkReclaim(isReclaim), checkLayoutStateID(command.StateID)); err != nil {
		return command, err
	}
	command.Ranges, err = nfs.DecodeLayoutUpdate(body)
	return command, err
}

// acceptReceipts is LAYOUTSTATS (RFC 7862 §15.7), whose body is a native client's flush receipts: see package companion.
func (c *compound) acceptReceipts() error {
	if c.client.Stock || c.coordinator.GetClusterVersion() < base.ClusterVersion8 {
		return nfs.Error(nfsv4.NFS4ERR_NOTSUPP)
	}
	c.arguments.Fixed(nfs.LayoutStatsHeaderSize)
	layoutType, body := nfsv4.Layouttype4(c.arguments.Uint32()), c.arguments.Opaque(oncrpc.MaxRecordSize)
	var arguments companion.ReceiptsArguments
	if err := cmp.Or(c.arguments.Err(), checkLayoutType(layoutType), nfs.Unmarshal(body, &arguments)); err != nil {
		return err
	}
	c.receipts = c.coordinator.Units.VerifyReceipts(c.client.Host, arguments.GetReceipts(), 0)
	return nil
}

// returnLayout is LAYOUTRETURN (RFC 8881 §18.44).
func (c *compound) returnLayout(arguments *nfsv4.Layoutreturn4args) error {
	mode := base.IOMode(arguments.LoraIomode)
	if mode < base.IOModeRead || mode > base.IOModeAny {
		return fmt.Errorf("%w: I/O mode %d", metadata.ErrInvalid, mode)
	}
	scope, isFile := arguments.LoraLayoutreturn.(*nfsv4.Layoutreturn4_LAYOUTRETURN4_FILE)
	if arguments.LoraReclaim && !isFile {
		return fmt.Errorf("%w: lora_reclaim is valid only for one file", metadata.ErrInvalid)
	}
	if err := cmp.Or(checkLayoutType(arguments.LoraLayoutType), c.checkReclaim(arguments.LoraReclaim)); err != nil {
		return err
	}
	if arguments.LoraLayoutreturn.GetLrReturntype() != nfsv4.LAYOUTRETURN4_ALL && c.current.file == 0 {
		return nfs.Error(nfsv4.NFS4ERR_NOFILEHANDLE)
	}
	if isFile {
		return c.returnFileLayout(scope.LrLayout, mode)
	}
	c.results.PutBool(false) // No stateid.
	return c.coordinator.ReturnAllLayouts(c.session.lifetime, c.client.ID, mode)
}

func (c *compound) returnFileLayout(returned nfsv4.LayoutreturnFile4, mode base.IOMode) (err error) {
	command := metadata.ReturnLayout{Client: c.client.ID, File: c.current.file, StateID: c.getExactStateID(returned.LrfStateid), Mode: mode}
	command.Counters, command.Stamps = c.receipts.Counters, c.receipts.Stamps
	command.Range, err = parseRange(returned.LrfOffset, returned.LrfLength)
	if err := cmp.Or(err, checkLayoutStateID(command.StateID), c.checkLayoutIsHeld(command)); err != nil {
		return err
	}
	c.noteLayoutRequest()
	result, err := c.coordinator.AcceptReturn(c.session.lifetime, c.getRequestID(), command)
	if err == nil && c.client.Stock {
		c.session.acknowledgeGrants(command.StateID)
	}
	c.results.PutBool(result.IsPresent)
	if result.IsPresent {
		c.returnStateID(result.StateID)
	} else {
		c.current.stateID = metadata.StateID{}
	}
	return err
}

// checkLayoutIsHeld rejects the return of a layout that has ended (RFC 8881 §12.5.3), unless this
// request ended it at an earlier leader. Success would tell the client that it holds no newer one.
func (c *compound) checkLayoutIsHeld(command metadata.ReturnLayout) error {
	return c.view(func(state *metadata.State) error {
		layout, _ := state.FindLayout(command.Client, command.File)
		if _, isApplied := metadata.FindResult(state, c.getRequestID(), command); !isApplied && layout.StateID.Number != command.StateID.Number {
			return metadata.ErrBadStateID
		}
		return nil
	})
}

// checkLayoutStateID rejects a special or foreign stateid, which a layout command
// would take as a wildcard, and the sequence number 0 (RFC 8881 §12.5.5.2.1.4).
func checkLayoutStateID(id metadata.StateID) error {
	if id.Number == 0 || id.Sequence == 0 {
		return metadata.ErrBadStateID
	}
	return nil
}
