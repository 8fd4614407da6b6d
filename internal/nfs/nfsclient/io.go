package nfsclient

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/nfs"
)

// writeOverhead bounds the encoded size of a WRITE or COMMIT without its data.
const writeOverhead = 40

// ErrVerifierChanged means that the server may have lost writes before their COMMIT. They must be sent again.
var ErrVerifierChanged = errors.New("write verifier changed")

// Write is data to store at an offset. Data is at most nfs.MaxIOSize bytes.
type Write struct {
	Offset base.FileOffset
	Data   []byte
}

// MutationOptions modify a write, a zeroing or a deallocation.
type MutationOptions struct {
	// NeedsRemainder makes a request that fails after a part has taken effect return a *PartialError.
	NeedsRemainder bool
	// Key, unless 0, makes the request fail with NFS4ERR_EXPIRED once that key is revoked. It needs cluster version 6.
	Key base.Key
}

// Read fills data from offset, and returns fewer bytes only at the end of the file.
func (s *Session) Read(ctx context.Context, file base.FileID, stateID StateID, offset base.FileOffset, data []byte) (byteCount int, err error) {
	for isAtEnd := false; byteCount < len(data) && !isAtEnd; {
		request := newFileCompound(file)
		request.addOperation(nfsv4.OP_READ)
		request.putStateID(stateID)
		request.PutUint64(uint64(offset) + uint64(byteCount))
		request.PutUint32(uint32(min(len(data)-byteCount, nfs.MaxIOSize)))
		reply, err := s.execute(ctx, request)
		if err != nil {
			return 0, fmt.Errorf("READ: %w", err)
		}
		reply.startResult(nfsv4.OP_READ)
		isAtEnd = reply.Bool()
		byteCount += copy(data[byteCount:], reply.Opaque(len(data)-byteCount))
		if err := reply.Err(); err != nil {
			return 0, err
		}
	}
	return byteCount, nil
}

// WriteDurably applies writes in order. Each compound carries as many as fit, and a COMMIT.
// It returns the number of leading writes that are saved. Repeating those could undo another host's write.
func (s *Session) WriteDurably(ctx context.Context, file base.FileID, stateID StateID, writes []Write, options MutationOptions) (savedCount int, err error) {
	const otherOperationCount = 4 // SEQUENCE, PUTFH, TEST_STATEID and COMMIT.
	for len(writes) > 0 {
		count, size := 1, len(writes[0].Data)
		for count < min(len(writes), s.maxOperationCount-otherOperationCount) && size+len(writes[count].Data) <= nfs.MaxIOSize {
			size += len(writes[count].Data)
			count++
		}
		request := newMutationCompound(file, options)
		request.Encoder = slices.Grow(request.Encoder, size+(count+1)*writeOverhead)
		request.addWrites(stateID, writes[:count])
		if err := s.executeWrites(ctx, request, writes[:count]); err != nil {
			if partial, isPartial := errors.AsType[*PartialError](err); isPartial {
				partial.WriteCount = count
			}
			return savedCount, fmt.Errorf("WRITE: %w", err)
		}
		writes, savedCount = writes[count:], savedCount+count
	}
	return savedCount, nil
}

func newMutationCompound(file base.FileID, options MutationOptions) *compound {
	request := newFileCompound(file)
	if request.options = options; options.Key != 0 {
		request.addOperation(nfsv4.OP_TEST_STATEID)
		request.PutUint32(1)
		request.putStateID(StateID{Other: nfs.EncodeKeyStateID(options.Key)})
	}
	return request
}

// executeWrites succeeds after an expiry of the session if request has taken effect.
func (s *Session) executeWrites(ctx context.Context, request *compound, writes []Write) error {
	slot, err := s.slots.acquire(ctx, request)
	if err != nil {
		return err
	}
	switch reply, err := s.executeOnSlot(ctx, slot, request); {
	case err == nil:
		if request.options.Key != 0 {
			reply.startResult(nfsv4.OP_TEST_STATEID)
			reply.Fixed(2 * 4) // The count and one status.
		}
		return reply.checkWrites(writes)
	case !errors.Is(err, ErrSessionExpired):
		return err
	}
	// Without NeedsRemainder, a key or an attachment guards the repetition.
	if err = s.fetchOutcome(ctx, slot); err == nil || errors.Is(err, ErrOutcomeUnknown) && request.options.NeedsRemainder {
		return err
	}
	return s.addRemainder(ctx, slot, request, ErrSessionExpired)
}

func (c *compound) addWrites(stateID StateID, writes []Write) {
	c.isCached = true // A second run could undo another host's write in between.
	for _, write := range writes {
		c.addOperation(nfsv4.OP_WRITE)
		c.putStateID(stateID)
		c.PutUint64(uint64(write.Offset))
		c.PutUint32(uint32(nfsv4.UNSTABLE4))
		c.PutOpaque(write.Data)
	}
	c.addOperation(nfsv4.OP_COMMIT)
	c.PutUint64(0) // Offset 0 and count 0 mean the whole file.
	c.PutUint32(0)
}

func (r results) checkWrites(writes []Write) error {
	verifiers := make([]uint64, 0, maxOperationCount)
	for _, write := range writes {
		r.startResult(nfsv4.OP_WRITE)
		if count := r.Uint32(); int(count) != len(write.Data) {
			r.Failf("server wrote %d of %d bytes", count, len(write.Data))
		}
		r.Uint32() // Stability.
		verifiers = append(verifiers, r.Uint64())
	}
	r.startResult(nfsv4.OP_COMMIT)
	if verifiers = append(verifiers, r.Uint64()); r.Err() == nil && len(slices.Compact(verifiers)) > 1 {
		return ErrVerifierChanged
	}
	return r.Err()
}

// Deallocate durably zeroes fileRange and frees the extents inside it.
func (s *Session) Deallocate(ctx context.Context, file base.FileID, stateID StateID, fileRange base.FileRange, options MutationOptions) error {
	return s.executeOnce(ctx, "DEALLOCATE", newMutationCompound(file, options).addRangeOperation(nfsv4.OP_DEALLOCATE, stateID, fileRange))
}

// DeallocateUnderLayout is Deallocate that fails with NFS4ERR_DELAY unless the client holds a write layout of the image.
func (s *Session) DeallocateUnderLayout(ctx context.Context, file base.FileID, stateID StateID, fileRange base.FileRange) error {
	request := newFileCompound(file)
	request.addOperation(nfsv4.OP_TEST_STATEID)
	request.PutUint32(0)
	return s.executeOnce(ctx, "DEALLOCATE", request.addRangeOperation(nfsv4.OP_DEALLOCATE, stateID, fileRange))
}

// WriteZeroes durably zeroes the part of fileRange below the size, and keeps its extents.
func (s *Session) WriteZeroes(ctx context.Context, file base.FileID, stateID StateID, fileRange base.FileRange, options MutationOptions) error {
	request := newMutationCompound(file, options)
	request.isCached = true
	request.addOperation(nfsv4.OP_WRITE_SAME)
	request.putStateID(stateID)
	request.PutUint32(uint32(nfsv4.FILE_SYNC4))
	request.putRange(fileRange)       // The offset and size of the application data block (RFC 7862 §8.1.1).
	request.PutUint64(1)              // The block count.
	request.PutUint64(math.MaxUint64) // No block number.
	request.PutUint32(0)
	request.PutUint64(math.MaxUint64) // No pattern.
	request.PutOpaque(nil)
	err := s.executeOnce(ctx, "WRITE_SAME", request)
	if HasStatus(err, nfsv4.NFS4ERR_NOTSUPP) {
		return s.Deallocate(ctx, file, stateID, fileRange, options)
	}
	return err
}

// Allocate durably gives storage to the holes in fileRange.
func (s *Session) Allocate(ctx context.Context, file base.FileID, stateID StateID, fileRange base.FileRange) error {
	return s.executeForStatus(ctx, "ALLOCATE", newFileCompound(file).addRangeOperation(nfsv4.OP_ALLOCATE, stateID, fileRange))
}

func (c *compound) addRangeOperation(opcode nfsv4.NfsOpnum4, stateID StateID, fileRange base.FileRange) *compound {
	c.isCached = true
	c.addOperation(opcode)
	c.putStateID(stateID)
	c.putRange(fileRange)
	return c
}

// Seek returns the first offset from start that has content. The end of the file counts as either.
// It fails with NFS4ERR_NXIO if start lies beyond the last byte.
func (s *Session) Seek(ctx context.Context, file base.FileID, stateID StateID, start base.FileOffset, content nfsv4.DataContent4) (base.FileOffset, error) {
	request := newFileCompound(file)
	request.addOperation(nfsv4.OP_SEEK)
	request.putStateID(stateID)
	request.PutUint64(uint64(start))
	request.PutUint32(uint32(content))
	reply, err := s.execute(ctx, request)
	if err != nil {
		return 0, fmt.Errorf("SEEK: %w", err)
	}
	reply.startResult(nfsv4.OP_SEEK)
	reply.Bool() // sr_eof
	return base.FileOffset(reply.Uint64()), reply.Err()
}

// Truncate sets the size of file.
func (s *Session) Truncate(ctx context.Context, file base.FileID, stateID StateID, size base.FileOffset) error {
	request := newFileCompound(file)
	request.isCached = true
	request.addOperation(nfsv4.OP_SETATTR)
	request.putStateID(stateID)
	request.putSizeAttribute(size)
	return s.executeOnce(ctx, "SETATTR", request)
}

// putSizeAttribute appends a fattr4 that holds only the size.
func (c *compound) putSizeAttribute(size base.FileOffset) {
	c.PutUint32s(nfs.NewBitmap(nfsv4.FATTR4_SIZE))
	c.PutUint32(8)
	c.PutUint64(uint64(size))
}
