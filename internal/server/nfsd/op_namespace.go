package nfsd

import (
	"cmp"
	"errors"
	"fmt"
	"unicode/utf8"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/nfs"
)

// maxDirectoryReplySize bounds the time for which one READDIR holds the state lock.
const maxDirectoryReplySize = 128 << 10

// createFile is CREATE (RFC 8881 §18.4).
func (c *compound) createFile(arguments *nfsv4.Create4args) error {
	update, err := decodeAttributeUpdate(arguments.Createattrs)
	if err != nil {
		return err
	}
	command := metadata.Create{
		Directory: c.current.file, Name: arguments.Objname,
		Type: metadata.FileType(arguments.Objtype.GetType()), Attributes: update.Attributes,
	}
	var device *nfsv4.Specdata4
	switch details := arguments.Objtype.(type) {
	case *nfsv4.Createtype4_NF4LNK:
		if command.SymlinkTarget = string(details.Linkdata); !utf8.ValidString(command.SymlinkTarget) {
			return fmt.Errorf("%w: symbolic link target is not UTF-8", metadata.ErrInvalid) // RFC 8881 §18.4.3.
		}
	case *nfsv4.Createtype4_NF4BLK:
		device = &details.Devdata
	case *nfsv4.Createtype4_NF4CHR:
		device = &details.Devdata
	case *nfsv4.Createtype4_default:
		return nfs.Error(nfsv4.NFS4ERR_BADTYPE)
	}
	if device != nil {
		if !c.user.isRoot() {
			return metadata.ErrPermission
		}
		command.Device = metadata.DeviceNumber{Major: device.Specdata1, Minor: device.Specdata2}
	}
	result, err := proposeChecked(c, &command, func(state *metadata.State) error {
		return c.user.prepareCreation(state, command.Directory, command.Type, &command.Attributes)
	})
	c.current = fileContext{file: result.File.ID}
	c.encodeChangeInfo(result.Directory)
	c.results.PutUint32s(arguments.Createattrs.Attrmask)
	return err
}

// linkFile is LINK (RFC 8881 §18.9).
func (c *compound) linkFile(arguments *nfsv4.Link4args) error {
	command := metadata.Link{File: c.saved.file, Directory: c.current.file, Name: arguments.Newname}
	change, err := proposeChecked(c, &command, func(state *metadata.State) error {
		_, err := c.user.getDirectory(state, command.Directory, mayChangeEntries)
		return cmp.Or(err, c.user.checkLink(state, command.File))
	})
	c.encodeChangeInfo(change)
	return err
}

// removeName is REMOVE (RFC 8881 §18.25).
func (c *compound) removeName(arguments *nfsv4.Remove4args) error {
	command := metadata.Remove{Directory: c.current.file, Name: arguments.Target}
	check := func(state *metadata.State) error { return c.user.checkUnlink(state, command.Directory, command.Name) }
	change, err := proposeChecked(c, &command, check)
	if errors.Is(err, metadata.ErrInUse) {
		c.releaseEndedUsers(command.Directory, command.Name)
		change, err = proposeChecked(c, &command, check)
	}
	c.encodeChangeInfo(change)
	return err
}

// renameFile is RENAME (RFC 8881 §18.26).
func (c *compound) renameFile(arguments *nfsv4.Rename4args) error {
	command := metadata.Rename{
		SourceDirectory: c.saved.file, SourceName: arguments.Oldname,
		TargetDirectory: c.current.file, TargetName: arguments.Newname,
	}
	check := func(state *metadata.State) error {
		return cmp.Or(
			c.user.checkUnlink(state, command.SourceDirectory, command.SourceName),
			c.user.checkUnlink(state, command.TargetDirectory, command.TargetName),
			c.user.checkParentChange(state, command))
	}
	result, err := proposeChecked(c, &command, check)
	if errors.Is(err, metadata.ErrInUse) {
		c.releaseEndedUsers(command.SourceDirectory, command.SourceName)
		c.releaseEndedUsers(command.TargetDirectory, command.TargetName)
		result, err = proposeChecked(c, &command, check)
	}
	c.encodeChangeInfo(result.Source)
	c.encodeChangeInfo(result.Target)
	return statusTable{{metadata.ErrNotEmpty, nfsv4.NFS4ERR_EXIST}}.translate(err)
}

// releaseEndedUsers frees a file of the detached users that have ended.
func (c *compound) releaseEndedUsers(directory base.FileID, name string) {
	var file metadata.File
	c.coordinator.View(func(state *metadata.State) { file, _ = state.Lookup(directory, name) })
	c.coordinator.ReleaseEndedUsers(c.session.lifetime, file.ID)
}

func (c *compound) encodeChangeInfo(change metadata.ChangeInfo) {
	c.results.PutBool(true) // Atomic.
	c.results.PutUint64(change.Before)
	c.results.PutUint64(change.After)
}

// readLink is READLINK (RFC 8881 §18.24).
func (c *compound) readLink() error {
	return c.viewCurrentFile(func(_ *metadata.State, file metadata.File) error {
		if file.Type != metadata.TypeSymlink {
			return metadata.ErrWrongType
		}
		c.results.PutString(file.SymlinkTarget)
		return nil
	})
}

// readDirectory is READDIR (RFC 8881 §18.23). Cookies stay valid for ever, so the verifier is constant.
func (c *compound) readDirectory(arguments *nfsv4.Readdir4args) error {
	if arguments.Cookie == 1 || arguments.Cookie == 2 {
		return nfs.Error(nfsv4.NFS4ERR_BAD_COOKIE)
	}
	selected, err := selectAttributes(arguments.AttrRequest)
	if err != nil {
		return err
	}
	const trailerSize = 2 * wordSize
	sizeLimit := len(c.results) + int(min(arguments.Maxcount, maxDirectoryReplySize))
	sizeLimit = min(sizeLimit, int(c.session.fore.MaxResponseSize)-rpcReplyHeaderSize) - trailerSize
	err = c.request.ReserveReply(sizeLimit)
	if err != nil {
		return err
	}
	c.results.PutUint64(0) // Cookie verifier.
	return c.view(func(state *metadata.State) error {
		if _, err := c.user.getDirectory(state, c.current.file, mayRead); err != nil {
			return err
		}
		listStart, isComplete := len(c.results), true
		for entry, file := range state.ReadDirectory(c.current.file, metadata.Cookie(arguments.Cookie)) {
			entryStart := len(c.results)
			c.results.PutBool(true)
			c.results.PutUint64(uint64(entry.Cookie))
			c.results.PutString(entry.Name)
			c.encodeAttributes(state, file, selected)
			if len(c.results) > sizeLimit {
				c.results, isComplete = c.results[:entryStart], false
				break
			}
		}
		if len(c.results) == listStart && (!isComplete || listStart > sizeLimit) {
			return nfs.Error(nfsv4.NFS4ERR_TOOSMALL)
		}
		c.results.PutBool(false)
		c.results.PutBool(isComplete)
		return nil
	})
}

// reportSymlink selects NFS4ERR_SYMLINK over NFS4ERR_NOTDIR, for the operations that distinguish them.
func reportSymlink(err error) error {
	if errors.Is(err, metadata.ErrIsSymlink) {
		return metadata.ErrIsSymlink
	}
	return err
}
