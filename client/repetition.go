package client

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/client/internal/retry"
	"github.com/fencefs/fencefs/internal/atomicfile"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/datahash"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/nfs"
	"github.com/fencefs/fencefs/internal/nfs/nfsclient"
)

// A repetition is a mutation of an ordinary file whose Progress an earlier attempt has advanced. Its bytes are in three parts:
//
//   - Before releasedLength, another writer may have followed the attempt unrecorded. They are only compared.
//   - Before startedLength, the attempt held a write layout until its process ended. They are written
//     under the claim that this layout has become (safety rule 9).
//   - The others have never been sent, and are written as usual.

const (
	processFileName      = "process.json"
	processFormatVersion = 1
	// maxModifiedRangeCount bounds the memory of one file in Client.modifiedRanges.
	maxModifiedRangeCount = 4096
)

var errUnsafeRepetition = fmt.Errorf("%w: its earlier attempt may have taken effect, and another writer may have followed", ErrOutcomeUnknown)

// Progress records how much of a mutation may have taken effect: see Request.Progress. The zero value means nothing.
// It is three 64-bit words without pointers, so a file that is mapped into memory can keep it for the next process.
type Progress struct {
	startedLength, releasedLength atomic.Int64
	processIndex                  atomic.Uint64 // Of the first attempt.
}

// Mutation identifies the data of a write by its Checksum: the low 32 bits of its XXH3-64 with the seed ChecksumKey, or 1 if those are 0.
// ChecksumKey is random, and unknown to the author of the data. If it is 0, Checksum is a CRC-32C,
// which cannot tell versions of data with an embedded CRC apart. A discard or a zeroing needs neither.
type Mutation struct {
	Offset, Length int64
	Checksum       uint32
	IsZeroing      bool
	ChecksumKey    uint64
}

// processRecord lets a process use the claims of its predecessor in the retention directory.
type processRecord struct {
	RetentionID base.RetentionID `json:"retention_id"`
	Index       uint64           `json:"index"`
	// Origin names the boot and the inode of the directory. A process in a copy, as on a cloned machine, is another writer.
	Origin string `json:"origin"`
}

// advanceProcessRecord follows recoverLogs. Retained writes keep their retention id.
func (c *Client) advanceProcessRecord(hasRetainedWrites bool) error {
	c.processIndex = rand.Uint64()
	if c.config.RetentionDirectory == "" {
		return nil
	}
	var directory unix.Stat_t
	if err := unix.Stat(c.config.RetentionDirectory, &directory); err != nil {
		return fmt.Errorf("stat retention directory %s: %w", c.config.RetentionDirectory, err)
	}
	origin := fmt.Sprintf("%s/%d/%d", c.bootID[:], directory.Dev, directory.Ino)
	var previous processRecord
	path := filepath.Join(c.config.RetentionDirectory, processFileName)
	if _, err := atomicfile.ReadJSON(path, processFormatVersion, &previous); err != nil && !errors.Is(err, fs.ErrNotExist) {
		c.config.Logger.Warn("ignoring the record of the previous process", "error", err) // That only fails its repetitions.
		previous = processRecord{}
	} else if previous.Origin != origin {
		previous = processRecord{}
	}
	if previous.RetentionID != 0 && !hasRetainedWrites {
		c.retentionID = previous.RetentionID
	}
	if previous.RetentionID == c.retentionID {
		c.processIndex = previous.Index + 1
	}
	if err := atomicfile.WriteJSON(path, processFormatVersion, processRecord{c.retentionID, c.processIndex, origin}, 0o600); err != nil {
		c.config.Logger.Warn("cannot record this process", "error", err) // A full directory must not prevent a replay.
		return os.RemoveAll(path)
	}
	return nil
}

func (r *Request) hasProgress() bool {
	return r.Progress != nil && !r.file.isImage() && (r.Operation == OperationWrite || r.isZeroing())
}

// isUnresolvedRepetition reports whether the bytes that an earlier attempt has started are still in r.remaining.
func (r *Request) isUnresolvedRepetition() bool {
	return r.hasProgress() && !r.ownsProgress && r.Progress.startedLength.Load() > 0
}

// recordStart precedes anything that lets the bytes of request before end take effect.
func (n *inode) recordStart(request *Request, end base.FileOffset) {
	if !request.hasProgress() {
		return
	}
	progress := request.Progress
	if progress.startedLength.Load() == 0 {
		progress.processIndex.Store(n.client.processIndex)
	}
	progress.startedLength.Store(max(progress.startedLength.Load(), int64(end)-request.Offset))
	request.ownsProgress, n.lastStarted = true, request
	modified := n.getModifiedRanges()
	modified.Insert(base.Extent{Range: base.FileRange{Start: base.FileOffset(request.Offset), End: end}, State: base.NoneData})
	if len(*modified) > maxModifiedRangeCount {
		*modified = extentio.Map{{Range: base.WholeFile(), State: base.NoneData}}
	}
}

// recordRelease precedes anything that lets another writer follow the started bytes of request.
// A closed client returns no layout, so what it abandons stays under its claim.
func (n *inode) recordRelease(request *Request) {
	if request.ownsProgress && n.client.lifetime.Err() == nil {
		request.Progress.releasedLength.Store(request.Progress.startedLength.Load())
	}
	if n.lastStarted == request {
		n.lastStarted = nil
	}
}

// recordMediatedStart precedes a mutation through the server, which leaves no claim.
func (n *inode) recordMediatedStart(request *Request) {
	n.recordStart(request, request.remaining.End)
	n.recordRelease(request)
}

// getModifiedRanges returns what this process has started with a Progress. A claim does not record the writes of its own host.
func (n *inode) getModifiedRanges() *extentio.Map {
	modified, found := n.client.modifiedRanges.Load(n.id)
	if !found {
		modified, _ = n.client.modifiedRanges.LoadOrStore(n.id, new(extentio.Map))
	}
	return modified.(*extentio.Map)
}

// resolveRepetition is the step, on a drained inode, that settles the bytes that an earlier attempt has started.
func (n *inode) resolveRepetition(request *Request) error {
	start, progress := base.FileOffset(request.Offset), request.Progress
	submitted := request.getSubmittedRange()
	released := submitted.Intersect(base.NewRange(start, uint64(progress.releasedLength.Load())))
	started := submitted.Intersect(base.NewRange(start, uint64(progress.startedLength.Load())))
	isOwn, err := n.hasOnlyOwnData(request)
	if isOwn {
		started, err = submitted, n.replaceOwnData(request)
	} else if !retry.IsTransient(err) {
		err = n.compareRange(request, released)
		if claimed := (base.FileRange{Start: start + base.FileOffset(released.Length()), End: started.End}); err == nil && !claimed.IsEmpty() {
			err = n.writeUnderClaim(request, claimed)
		}
	}
	if retry.IsTransient(err) || errors.Is(err, ErrOutcomeUnknown) {
		return err
	} else if err != nil { // The cause is not wrapped, because ErrNoSpace invites a retry as a new request.
		return fmt.Errorf("%w (%s)", errUnsafeRepetition, err.Error())
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.recordStart(request, started.End)
	n.recordRelease(request)
	progress.processIndex.Store(n.client.processIndex)
	if request.Operation == OperationWrite && started.End > n.size {
		n.updateSize(started.End, 0)
	}
	if request.remaining.Start = started.End; request.remaining.IsEmpty() {
		request.finish(nil)
	}
	return nil
}

// hasOnlyOwnData reports whether some of request.OwnMutations are intact, and the rest of its range has the data of request.
func (n *inode) hasOnlyOwnData(request *Request) (bool, error) {
	submitted := request.getSubmittedRange()
	var intact extentio.Map
	for _, mutation := range request.OwnMutations {
		fileRange := base.NewRange(base.FileOffset(mutation.Offset), uint64(mutation.Length))
		var err error
		if mutation.IsZeroing {
			err = n.compareRange(&Request{Operation: OperationWriteZeroes, requestState: requestState{file: request.file}}, fileRange.Intersect(submitted))
		} else {
			err = n.compareChecksum(request.file, fileRange, datahash.Key(mutation.ChecksumKey), mutation.Checksum)
		}
		if err == nil {
			intact.Insert(base.Extent{Range: fileRange, State: base.NoneData})
		} else if !errors.Is(err, errUnsafeRepetition) {
			return false, err
		}
	}
	for gap, found := intact.FindGap(submitted); found && len(intact) > 0; gap, found = intact.FindGap(base.FileRange{Start: gap.End, End: submitted.End}) {
		if err := n.compareRange(request, gap); err != nil {
			return false, err
		}
	}
	return len(intact) > 0, nil
}

// replaceOwnData applies all of request, under a write layout that excludes other writers from the comparison to the write.
func (n *inode) replaceOwnData(request *Request) error {
	submitted := request.getSubmittedRange()
	blocks := extentio.AlignOutward(submitted, base.BlockSize)
	if err := n.returnAllLayouts(); err != nil { // The cache then has only what the loop fetches.
		return err
	}
	for gap, hasGap := blocks, true; hasGap; gap, hasGap = n.cache.Extents.FindGap(blocks) {
		if err := n.fetchLayout(request.file, nfsclient.LayoutRequest{Mode: base.IOModeReadWrite, Range: gap}); err != nil {
			return err
		}
	}
	defer n.forgetLayout(blocks) // The server changes these extents.
	if isOwn, err := n.hasOnlyOwnData(request); !isOwn {
		return cmp.Or(err, errUnsafeRepetition)
	}
	// Until the step ends, a crash turns the layout into a claim of this process.
	progress, length := request.Progress, int64(submitted.Length())
	progress.processIndex.Store(n.client.processIndex)
	progress.releasedLength.Store(0)
	progress.startedLength.Store(length)
	defer progress.releasedLength.Store(length)
	return n.writeUnderKey(request, submitted)
}

// compareRange fails unless fileRange already has the contents that request would give it.
func (n *inode) compareRange(request *Request, fileRange base.FileRange) error {
	return n.scanRange(request.file, fileRange, func(part base.FileRange, actual []byte) bool {
		if request.isZeroing() {
			return bytes.Count(actual, []byte{0}) == len(actual)
		}
		return bytes.Equal(actual, request.getData(part))
	})
}

func (n *inode) compareChecksum(file *File, fileRange base.FileRange, key datahash.Key, expected uint32) error {
	digest := key.NewDigest()
	return n.scanRange(file, fileRange, func(part base.FileRange, actual []byte) bool {
		_, _ = digest.Write(actual)
		return part.End < fileRange.End || digest.Sum32() == expected
	})
}

// scanRange reads fileRange through the server, and fails with errUnsafeRepetition at a part that is not expected.
func (n *inode) scanRange(file *File, fileRange base.FileRange, isExpected func(part base.FileRange, actual []byte) bool) error {
	buffer := make([]byte, min(fileRange.Length(), nfs.MaxIOSize))
	for !fileRange.IsEmpty() {
		part := fileRange.Intersect(base.NewRange(fileRange.Start, nfs.MaxIOSize))
		byteCount, err := n.epoch.Server.Read(n.client.lifetime, n.id, file.stateID, part.Start, buffer[:part.Length()])
		if err != nil {
			return err
		}
		if !isExpected(part, buffer[:byteCount]) {
			return errUnsafeRepetition
		}
		fileRange.Start = part.End
	}
	return nil
}

// writeUnderClaim applies fileRange of request if nobody has written there since the previous process ended.
func (n *inode) writeUnderClaim(request *Request, fileRange base.FileRange) error {
	c, e, blocks := n.client, n.epoch, extentio.AlignOutward(fileRange, base.BlockSize)
	// Each later fence of this host adds its layouts to the claim, whoever has written in between.
	isFirstFence := request.Progress.processIndex.Load()+1 == c.processIndex && e.IsFirst
	if !isFirstFence || len(slices.Collect(n.getModifiedRanges().Clip(fileRange))) > 0 {
		return errUnsafeRepetition
	}
	if err := n.returnAllLayouts(); err != nil { // The server accepts a layout in place of the claim.
		return err
	}
	if err := e.Server.Companion.RegrantRange(c.lifetime, e.Server.ClientID, e.Key, n.id, blocks); err != nil {
		return err
	}
	n.unnamedGrant = &unnamedGrant{request.file, blocks.Start}
	return n.writeUnderKey(request, fileRange)
}

// writeUnderKey applies fileRange of request through the server, unless a fence has revoked this host's layouts.
func (n *inode) writeUnderKey(request *Request, fileRange base.FileRange) error {
	options := nfsclient.MutationOptions{Key: n.epoch.Key}
	if request.isZeroing() {
		return n.zeroThroughServer(request, fileRange, options)
	}
	var writes []nfsclient.Write
	for offset := fileRange.Start; offset < fileRange.End; offset += nfs.MaxIOSize {
		writes = append(writes, nfsclient.Write{Offset: offset, Data: request.getData(fileRange.Intersect(base.NewRange(offset, nfs.MaxIOSize)))})
	}
	_, err := n.writeThroughServer(request.file, writes, options)
	return err
}
