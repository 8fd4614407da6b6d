package nfsclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/nfs"
	"github.com/fencefs/fencefs/internal/nfs/companion"
	"github.com/fencefs/fencefs/internal/oncrpc/xdr"
)

const (
	// defaultExtentCount limits one LAYOUTGET, so that its cost does not grow with the file.
	defaultExtentCount   = 256
	maxDeviceAddressSize = 1 << 10
)

// LayoutRequest is the arguments of LAYOUTGET.
type LayoutRequest struct {
	Mode  base.IOMode
	Range base.FileRange
	// MinLength is the length of the prefix of Range that a read-write layout allocates.
	MinLength uint64
	// MaxExtentCount limits the reply. Zero means defaultExtentCount.
	MaxExtentCount int
}

// Layout is the result of LAYOUTGET.
type Layout struct {
	StateID StateID
	Key     base.Key
	// Extents are contiguous, and may end before the requested range does, even before MinLength.
	Extents []base.Extent
	// FileSize is the size of the file after the grant.
	FileSize base.FileOffset
}

// GetLayout performs LAYOUTGET with a layout stateid, or with an open stateid if there is none yet.
func (s *Session) GetLayout(ctx context.Context, file base.FileID, stateID StateID, arguments LayoutRequest) (Layout, error) {
	maxLayoutSize := nfs.LayoutOverhead + cmp.Or(arguments.MaxExtentCount, defaultExtentCount)*nfs.EncodedExtentSize
	request := newFileCompound(file)
	request.addOperation(nfsv4.OP_LAYOUTGET)
	request.PutBool(false) // loga_signal_layout_avail
	request.PutUint32(uint32(nfs.LayoutTypeSCSI))
	request.PutUint32(uint32(arguments.Mode))
	request.putRange(arguments.Range)
	request.PutUint64(arguments.MinLength)
	request.putStateID(stateID)
	request.PutUint32(uint32(maxLayoutSize))
	request.addGetAttributes()
	reply, err := s.execute(ctx, request)
	if HasStatus(err, nfsv4.NFS4ERR_TOOSMALL) && arguments.MinLength > base.BlockSize {
		arguments.MinLength /= 2 // The range has too many extents.
		return s.GetLayout(ctx, file, stateID, arguments)
	} else if err != nil {
		return Layout{}, fmt.Errorf("LAYOUTGET: %w", err)
	}

	reply.startResult(nfsv4.OP_LAYOUTGET)
	reply.Bool() // logr_return_on_close
	layout := Layout{StateID: reply.decodeStateID()}
	if count := reply.Uint32(); count != 1 {
		reply.Failf("LAYOUTGET returned %d layouts, expected 1", count)
	}
	reply.Fixed(24) // Offset, length, I/O mode and layout type.
	layout.Key, layout.Extents, err = nfs.DecodeLayout(reply.Opaque(maxLayoutSize))
	reply.startResult(nfsv4.OP_GETATTR)
	layout.FileSize = reply.decodeAttributes().Size
	return layout, errors.Join(reply.Err(), err)
}

// CommitLayout performs LAYOUTCOMMIT of ranges, which are sorted and disjoint,
// and grows the file to writeEnd unless that is 0.
func (s *Session) CommitLayout(ctx context.Context, file base.FileID, stateID StateID, ranges []base.FileRange, writeEnd base.FileOffset) error {
	request := newFileCompound(file)
	request.addOperation(nfsv4.OP_LAYOUTCOMMIT)
	request.putRange(base.WholeFile())
	request.PutBool(false) // loca_reclaim
	request.putStateID(stateID)
	if request.PutBool(writeEnd > 0); writeEnd > 0 {
		request.PutUint64(uint64(writeEnd - 1))
	}
	request.PutBool(false) // No modification time.
	request.PutUint32(uint32(nfs.LayoutTypeSCSI))
	request.PutOpaque(nfs.EncodeLayoutUpdate(ranges))
	return s.executeForStatus(ctx, "LAYOUTCOMMIT", request)
}

// ReturnLayout returns fileRange in both I/O modes. The resulting stateid is zero if no layout of file remains.
// The servers log witnesses no later than the return (safety rule 13).
func (s *Session) ReturnLayout(
	ctx context.Context, file base.FileID, stateID StateID, fileRange base.FileRange, witnesses ...companion.FlushWitness,
) (StateID, error) {
	request := newFileCompound(file)
	request.isCached = true
	if len(witnesses) > 0 {
		request.addReceipts(stateID, fileRange, witnesses)
	}
	request.addOperation(nfsv4.OP_LAYOUTRETURN)
	request.PutBool(false) // lora_reclaim
	request.PutUint32(uint32(nfs.LayoutTypeSCSI))
	request.PutUint32(uint32(base.IOModeAny))
	request.PutUint32(uint32(nfsv4.LAYOUTRETURN4_FILE))
	request.putRange(fileRange)
	request.putStateID(stateID)
	request.PutOpaque(nil)
	reply, err := s.execute(ctx, request)
	if len(witnesses) > 0 && HasStatus(err, nfsv4.NFS4ERR_NOTSUPP) { // The cluster version is below 8.
		if err = s.Companion.RecordReceipts(ctx, s.ClientID, 0, witnesses); errors.Is(err, companion.ERR_DELAY) { // After another error the return fails too.
			return StateID{}, err
		}
		return s.ReturnLayout(ctx, file, stateID, fileRange)
	}
	if err != nil {
		return StateID{}, fmt.Errorf("LAYOUTRETURN: %w", err)
	}
	if len(witnesses) > 0 {
		reply.startResult(nfsv4.OP_LAYOUTSTATS)
	}
	if reply.startResult(nfsv4.OP_LAYOUTRETURN); !reply.Bool() {
		return StateID{}, reply.Err()
	}
	return reply.decodeStateID(), reply.Err()
}

// addReceipts adds a LAYOUTSTATS whose body is witnesses.
func (c *compound) addReceipts(stateID StateID, fileRange base.FileRange, witnesses []companion.FlushWitness) {
	c.addOperation(nfsv4.OP_LAYOUTSTATS)
	headerEnd := len(c.Encoder) + nfs.LayoutStatsHeaderSize
	c.putRange(fileRange)
	c.putStateID(stateID)
	c.PutFixed(make([]byte, headerEnd-len(c.Encoder))) // No counts and no device.
	c.PutUint32(uint32(nfs.LayoutTypeSCSI))
	var body xdr.Encoder
	_, _ = (&companion.ReceiptsArguments{Witnesses: witnesses}).WriteTo(&body) // It fails only above the limit of units.
	c.PutOpaque(body)
}

// GetDeviceInfo returns the volume that device names.
func (s *Session) GetDeviceInfo(ctx context.Context, device base.DeviceID) (nfs.BaseVolume, error) {
	request := newSessionCompound(nfsv4.OP_PUTROOTFH)
	request.addOperation(nfsv4.OP_GETDEVICEINFO)
	request.PutFixed(device[:])
	request.PutUint32(uint32(nfs.LayoutTypeSCSI))
	request.PutUint32(maxDeviceAddressSize)
	request.PutUint32s(nil) // No notifications.
	reply, err := s.execute(ctx, request)
	if err != nil {
		return nfs.BaseVolume{}, fmt.Errorf("GETDEVICEINFO: %w", err)
	}
	reply.startResult(nfsv4.OP_GETDEVICEINFO)
	reply.Uint32() // Layout type.
	return nfs.DecodeDeviceAddress(reply.Opaque(maxDeviceAddressSize))
}

// executeForStatus runs a compound whose results are not needed.
func (s *Session) executeForStatus(ctx context.Context, operationName string, request *compound) error {
	if _, err := s.execute(ctx, request); err != nil {
		return fmt.Errorf("%s: %w", operationName, err)
	}
	return nil
}
