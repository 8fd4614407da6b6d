package nfsd

import (
	"errors"
	"fmt"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/nfs"
	"github.com/fencefs/fencefs/internal/server/coordinator"
)

const delegationRequestBits = nfsv4.OPEN4_SHARE_ACCESS_WANT_DELEG_MASK |
	nfsv4.OPEN4_SHARE_ACCESS_WANT_SIGNAL_DELEG_WHEN_RESRC_AVAIL | nfsv4.OPEN4_SHARE_ACCESS_WANT_PUSH_DELEG_WHEN_UNCONTENDED

// openFile is OPEN (RFC 8881 §18.16).
func (c *compound) openFile(arguments *nfsv4.Open4args) error {
	command, err := c.parseOpen(arguments)
	if err != nil {
		return err
	}
	attributeMask, err := parseCreation(arguments.Openhow, &command)
	if err != nil {
		return err
	}
	result, err := c.proposeOpen(command)
	if err != nil {
		return reportSymlink(err)
	}
	c.current.file = result.File.ID
	c.returnStateID(result.StateID)
	if !result.Created {
		if attributeMask, err = c.truncateOnOpen(command, result.StateID); err != nil {
			return err
		}
	}
	c.encodeChangeInfo(result.Directory)
	c.results.PutUint32(nfsv4.OPEN4_RESULT_LOCKTYPE_POSIX | nfsv4.OPEN4_RESULT_PRESERVE_UNLINKED | nfsv4.OPEN4_RESULT_MAY_NOTIFY_LOCK)
	c.results.PutUint32s(attributeMask)
	c.refuseDelegation(arguments.ShareAccess & delegationRequestBits)
	return nil
}

func (c *compound) parseOpen(arguments *nfsv4.Open4args) (command metadata.OpenFile, err error) {
	command = metadata.OpenFile{Client: c.client.ID, Owner: string(arguments.Owner.Owner)}
	if command.Access, command.Deny, err = parseShareModes(arguments.ShareAccess, arguments.ShareDeny); err != nil {
		return command, err
	}
	// Linux declines delegations exactly for O_DIRECT, and sends every open(2) to the server.
	isDirect := arguments.ShareAccess&nfsv4.OPEN4_SHARE_ACCESS_WANT_DELEG_MASK == nfsv4.OPEN4_SHARE_ACCESS_WANT_NO_DELEG
	command.IsBuffered = command.Access&metadata.ShareWrite != 0 && !isDirect
	switch claim := arguments.Claim.(type) {
	case *nfsv4.OpenClaim4_CLAIM_NULL:
		command.Directory, command.Name = c.current.file, claim.File
	case *nfsv4.OpenClaim4_CLAIM_FH:
		command.File, command.IsByHandle = c.current.file, true
	case *nfsv4.OpenClaim4_CLAIM_DELEGATE_CUR, *nfsv4.OpenClaim4_CLAIM_DELEG_CUR_FH:
		return command, metadata.ErrBadStateID // No delegation is ever granted.
	default:
		return command, c.checkReclaim(true)
	}
	return command, c.checkReclaim(false)
}

// parseCreation adds how to command, and returns the attributes that a creation sets.
func parseCreation(how nfsv4.Openflag4, command *metadata.OpenFile) (nfs.Bitmap, error) {
	creation, isCreation := how.(*nfsv4.Openflag4_OPEN4_CREATE)
	if !isCreation {
		return nil, nil
	}
	if command.File != 0 {
		return nil, fmt.Errorf("%w: CLAIM_FH cannot create a file", metadata.ErrInvalid)
	}
	var attributes nfsv4.Fattr4
	switch mode := creation.How.(type) {
	case *nfsv4.Createhow4_UNCHECKED4:
		command.CreateMode, attributes = metadata.CreateUnchecked, mode.Createattrs
	case *nfsv4.Createhow4_GUARDED4:
		command.CreateMode, attributes = metadata.CreateGuarded, mode.Createattrs
	case *nfsv4.Createhow4_EXCLUSIVE4:
		return nil, fmt.Errorf("%w: a pNFS server refuses EXCLUSIVE4", metadata.ErrInvalid) // RFC 8881 §18.16.3.
	case *nfsv4.Createhow4_EXCLUSIVE4_1:
		command.CreateMode, command.Verifier, attributes = metadata.CreateExclusive, mode.ChCreateboth.CvaVerf, mode.ChCreateboth.CvaAttrs
		if checkAttributeMask(attributes.Attrmask, settableAttributes) != nil {
			return nil, fmt.Errorf("%w: attributes %x are not in suppattr_exclcreat", metadata.ErrInvalid, attributes.Attrmask)
		}
	}
	update, err := decodeAttributeUpdate(attributes)
	command.Attributes = update.Attributes
	return attributes.Attrmask, err
}

func parseShareModes(access, deny uint32) (metadata.ShareMode, metadata.ShareMode, error) {
	if access &^= delegationRequestBits; (access|deny)&^nfsv4.OPEN4_SHARE_ACCESS_BOTH != 0 {
		return 0, 0, fmt.Errorf("%w: share access %#x, deny %#x", metadata.ErrInvalid, access, deny)
	}
	return metadata.ShareMode(access), metadata.ShareMode(deny), nil
}

// checkReclaim refuses every reclaim: state is replicated, so there is no grace
// period. Other state must follow RECLAIM_COMPLETE (RFC 8881 §18.51.3).
func (c *compound) checkReclaim(isReclaim bool) error {
	switch {
	case isReclaim:
		return nfs.Error(nfsv4.NFS4ERR_NO_GRACE)
	case c.client.ReclaimComplete:
		return nil
	default:
		return nfs.Error(nfsv4.NFS4ERR_GRACE)
	}
}

func (c *compound) proposeOpen(requested metadata.OpenFile) (metadata.OpenResult, error) {
	for {
		command := requested
		var directory metadata.File
		result, err := proposeChecked(c, &command, func(state *metadata.State) error {
			directory, _ = state.GetFile(command.Directory)
			return c.authorizeOpen(state, &command)
		})
		if errors.Is(err, metadata.ErrExists) && requested.CreateMode == metadata.CreateUnchecked {
			continue // Another client has just created the file.
		}
		if errors.Is(err, metadata.ErrMembersUnknown) {
			err = c.coordinator.RunWithAnswers(c.session.lifetime, command.File, func(answers metadata.Answers) (err error) {
				command.Answers = answers
				result, err = propose(c, command)
				return err
			})
		}
		if errors.Is(err, metadata.ErrShareDenied) && c.coordinator.ExpireLapsedHolders(command.File, command.ConflictsWith) {
			continue
		}
		if _, isConflict := errors.AsType[*metadata.ConflictError](err); isConflict {
			// The deny mode or a buffered open contradicts a layout, or a writer's fence is unconfirmed.
			result, err = coordinator.ProposeExclusive(c.session.lifetime, c.coordinator, "open", command.File, command)
		}
		c.session.refusedOpens.recordResult(command, err)
		if !result.Created {
			result.Directory = metadata.ChangeInfo{Before: directory.Change, After: directory.Change}
		}
		return result, err
	}
}

// authorizeOpen checks permissions, and narrows command to the case that it
// checked, so that a concurrent change of the directory cannot substitute another file.
func (c *compound) authorizeOpen(state *metadata.State, command *metadata.OpenFile) error {
	if !c.client.Stock {
		command.IsByHandle, command.IsBuffered = false, false
	}
	if command.File == 0 {
		if _, err := c.user.getDirectory(state, command.Directory, mayExecute); err != nil {
			return err
		}
		file, err := state.Lookup(command.Directory, command.Name)
		switch mode := command.CreateMode; {
		case mode != metadata.NoCreate && errors.Is(err, metadata.ErrNotFound):
			if mode == metadata.CreateUnchecked {
				command.CreateMode = metadata.CreateGuarded
			}
			return c.user.prepareCreation(state, command.Directory, metadata.TypeRegular, &command.Attributes)
		case err != nil:
			return err
		case mode == metadata.CreateExclusive && c.user.isOwner(file): // The command compares the verifier.
			return c.user.prepareCreation(state, command.Directory, metadata.TypeRegular, &command.Attributes)
		case mode == metadata.CreateExclusive, mode == metadata.CreateGuarded:
			return metadata.ErrExists
		}
		command.File = file.ID
		command.IsByHandle = c.client.Stock && c.session.refusedOpens.mayBeRecovery(*command)
	}
	file, err := state.GetFile(command.File)
	if err != nil {
		return err
	}
	return c.user.checkDataAccess(file, command.Access)
}

// truncateOnOpen applies a size of 0, the only attribute that OPEN sets on an
// existing file. It returns the attributes set.
func (c *compound) truncateOnOpen(command metadata.OpenFile, opened metadata.StateID) (nfs.Bitmap, error) {
	size := command.Attributes.Size
	if size == nil || *size != 0 {
		return nil, nil
	}
	latest := metadata.StateID{Number: opened.Number}
	err := c.applyUpdate(formatStateID(latest), attributeUpdate{Attributes: metadata.Attributes{Size: size}})
	if err != nil && opened.Sequence == 1 { // The client will not learn of this open.
		if _, closeError := propose(c, metadata.CloseFile{Client: c.client.ID, File: c.current.file, StateID: opened}); errors.Is(closeError, coordinator.ErrTermEnded) {
			return nil, closeError
		}
	}
	return nfs.NewBitmap(nfsv4.FATTR4_SIZE), err
}

// refuseDelegation appends an open_delegation4. A client that sets any of delegationRequestBits is told the reason.
func (c *compound) refuseDelegation(requestBits uint32) {
	if requestBits == 0 {
		c.results.PutUint32(uint32(nfsv4.OPEN_DELEGATE_NONE))
		return
	}
	reason := nfsv4.WND4_NOT_SUPP_FTYPE
	switch requestBits & nfsv4.OPEN4_SHARE_ACCESS_WANT_DELEG_MASK {
	case nfsv4.OPEN4_SHARE_ACCESS_WANT_NO_DELEG:
		reason = nfsv4.WND4_NOT_WANTED
	case nfsv4.OPEN4_SHARE_ACCESS_WANT_CANCEL:
		reason = nfsv4.WND4_CANCELLED
	}
	c.results.PutUint32(uint32(nfsv4.OPEN_DELEGATE_NONE_EXT))
	c.results.PutUint32(uint32(reason))
}

// downgradeOpen is OPEN_DOWNGRADE (RFC 8881 §18.18).
func (c *compound) downgradeOpen(arguments *nfsv4.OpenDowngrade4args) (err error) {
	command := metadata.DowngradeOpen{Client: c.client.ID, File: c.current.file, StateID: c.getExactStateID(arguments.OpenStateid)}
	if command.Access, command.Deny, err = parseShareModes(arguments.ShareAccess, arguments.ShareDeny); err != nil {
		return err
	}
	id, err := propose(c, command)
	c.returnStateID(id)
	return err
}

// closeFile is CLOSE (RFC 8881 §18.2).
func (c *compound) closeFile(arguments *nfsv4.Close4args) error {
	_, err := propose(c, metadata.CloseFile{Client: c.client.ID, File: c.current.file, StateID: c.getExactStateID(arguments.OpenStateid)})
	c.notifyLockWaiters(c.current.file)
	c.current.stateID = metadata.StateID{}
	c.encodeStateID(invalidStateID)
	return err
}
