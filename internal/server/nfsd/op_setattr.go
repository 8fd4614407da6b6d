package nfsd

import (
	"cmp"
	"fmt"
	"math"
	"strconv"
	"time"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/nfs"
	"github.com/fencefs/fencefs/internal/oncrpc/xdr"
)

var (
	settableAttributes = nfs.NewBitmap(nfsv4.FATTR4_SIZE, nfsv4.FATTR4_MODE, nfsv4.FATTR4_OWNER, nfsv4.FATTR4_OWNER_GROUP,
		nfsv4.FATTR4_TIME_ACCESS_SET, nfsv4.FATTR4_TIME_MODIFY_SET)
	supportedAttributes = readableAttributes.Union(settableAttributes)
)

// attributeUpdate is the fattr4 argument of SETATTR, CREATE or OPEN.
type attributeUpdate struct {
	metadata.Attributes
	// hasClientTime means that a time is set to a value of the client's choice.
	hasClientTime bool
}

// setAttributes is SETATTR (RFC 8881 §18.30).
func (c *compound) setAttributes(arguments *nfsv4.Setattr4args) error {
	update, err := decodeAttributeUpdate(arguments.ObjAttributes)
	if err != nil {
		return err
	}
	c.results.PutUint32s(arguments.ObjAttributes.Attrmask)
	return c.applyUpdate(arguments.Stateid, update)
}

// applyUpdate changes the current file. stateID matters only to a change of size.
func (c *compound) applyUpdate(stateID nfsv4.Stateid4, update attributeUpdate) error {
	err := c.viewCurrentFile(func(_ *metadata.State, file metadata.File) error {
		return cmp.Or(c.user.checkTimeChange(file, update), c.user.prepareOwnerChange(file, &update.Attributes))
	})
	requester := c.newRequester(0)
	if err == nil && update.Size != nil {
		requester, err = c.authorizeIO(stateID, metadata.ShareWrite)
		requester.HasNoOpen = c.client.Stock && isSpecialStateID(stateID)
	}
	if err != nil {
		return err
	}
	_, err = c.coordinator.SetAttributes(c.session.lifetime, requester, c.current.file, update.Attributes)
	return err
}

// checkTimeChange applies the rules of utimensat(2).
func (u user) checkTimeChange(file metadata.File, update attributeUpdate) error {
	switch {
	case update.AccessTime == nil && update.ModifyTime == nil, u.isOwner(file):
		return nil
	case update.hasClientTime:
		return metadata.ErrPermission
	default:
		return u.checkPermission(file, mayWrite)
	}
}

func decodeAttributeUpdate(encoded nfsv4.Fattr4) (update attributeUpdate, err error) {
	if err := checkAttributeMask(encoded.Attrmask, settableAttributes); err != nil {
		return update, err
	}
	decoder := xdr.NewDecoder(encoded.AttrVals)
	for number := range nfs.Bitmap(encoded.Attrmask).All() {
		switch number {
		case nfsv4.FATTR4_SIZE:
			update.Size = new(decoder.Uint64())
		case nfsv4.FATTR4_MODE:
			update.Mode, err = decodeMode(decoder)
		case nfsv4.FATTR4_OWNER:
			update.UID, err = decodeOwner(decoder)
		case nfsv4.FATTR4_OWNER_GROUP:
			update.GID, err = decodeOwner(decoder)
		case nfsv4.FATTR4_TIME_ACCESS_SET:
			update.AccessTime, err = update.decodeTime(decoder)
		case nfsv4.FATTR4_TIME_MODIFY_SET:
			update.ModifyTime, err = update.decodeTime(decoder)
		}
		if err != nil {
			return update, cmp.Or(decoder.Err(), err)
		}
	}
	return update, decoder.Finish()
}

// decodeMode rejects undefined bits (RFC 8881 §6.2.4).
func decodeMode(decoder *xdr.Decoder) (*uint32, error) {
	mode := decoder.Uint32()
	if mode > 0o7777 {
		return nil, fmt.Errorf("%w: mode %#o has undefined bits", metadata.ErrInvalid, mode)
	}
	return &mode, nil
}

func decodeOwner(decoder *xdr.Decoder) (*uint32, error) {
	id, err := strconv.ParseUint(decoder.String(nfsv4.NFS4_OPAQUE_LIMIT), 10, 32)
	if err != nil {
		return nil, nfs.Error(nfsv4.NFS4ERR_BADOWNER)
	}
	return new(uint32(id)), nil
}

// decodeTime decodes a settime4. Like a local file system, it clamps a time that it cannot represent.
func (u *attributeUpdate) decodeTime(decoder *xdr.Decoder) (*metadata.Timestamp, error) {
	if nfsv4.TimeHow4(decoder.Uint32()) != nfsv4.SET_TO_CLIENT_TIME4 {
		return new(metadata.NewTimestamp(time.Now())), nil
	}
	u.hasClientTime = true
	seconds, nanoseconds := int64(decoder.Uint64()), int64(decoder.Uint32())
	if nanoseconds >= int64(time.Second) {
		return nil, fmt.Errorf("%w: time has %d nanoseconds", metadata.ErrInvalid, nanoseconds)
	}
	const maxSeconds = math.MaxInt64/int64(time.Second) - 1
	return new(metadata.NewTimestamp(time.Unix(min(max(seconds, -maxSeconds), maxSeconds), nanoseconds))), nil
}
