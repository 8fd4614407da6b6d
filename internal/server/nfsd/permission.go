package nfsd

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/nfs"
	"github.com/fencefs/fencefs/internal/oncrpc"
)

// permission is one rwx triple of a mode.
type permission uint32

const (
	mayExecute permission = 1 << iota
	mayWrite
	mayRead
	mayChangeEntries = mayWrite | mayExecute
)

const (
	rootUID         = 0
	nobodyID        = 65534
	allExecuteBits  = 0o111
	errAccessDenied = nfs.Error(nfsv4.NFS4ERR_ACCESS)
)

// user is the sender of a request, to whom POSIX permissions apply. As always
// with AUTH_SYS, an admitted host is trusted to name its users, root included.
type user struct {
	uid, gid uint32
	groups   []uint32
}

// identifyUser maps AUTH_NONE to root for a host with a certificate, and to nobody for any other.
func identifyUser(peer Peer, credential oncrpc.Credential) user {
	if credential.Flavor == oncrpc.AuthNone && !peer.hasCertificate() {
		return user{uid: nobodyID, gid: nobodyID}
	}
	return user{credential.UID, credential.GID, credential.Groups}
}

func (u user) getPrincipal() string { return strconv.FormatUint(uint64(u.uid), 10) }

func (u user) isRoot() bool { return u.uid == rootUID }

func (u user) isOwner(file metadata.File) bool { return u.isRoot() || u.uid == file.UID }

func (u user) isMember(gid uint32) bool {
	return u.isRoot() || u.gid == gid || slices.Contains(u.groups, gid)
}

func (u user) getPermission(file metadata.File) permission {
	switch {
	case u.isRoot() && (file.Type == metadata.TypeDirectory || file.Mode&allExecuteBits != 0):
		return mayRead | mayWrite | mayExecute
	case u.isRoot():
		return mayRead | mayWrite
	case u.isOwner(file):
		return permission(file.Mode >> 6 & 7)
	case u.isMember(file.GID):
		return permission(file.Mode >> 3 & 7)
	default:
		return permission(file.Mode & 7)
	}
}

func (u user) checkPermission(file metadata.File, required permission) error {
	if u.getPermission(file)&required != required {
		return errAccessDenied
	}
	return nil
}

// checkDataAccess checks that file is regular and that u may read or write it.
// A client reads a program to run it, so execute permission allows reading.
func (u user) checkDataAccess(file metadata.File, access metadata.ShareMode) error {
	if err := file.CheckRegular(); err != nil {
		return err
	}
	granted := u.getPermission(file)
	if access&metadata.ShareRead != 0 && granted&(mayRead|mayExecute) == 0 || access&metadata.ShareWrite != 0 && granted&mayWrite == 0 {
		return errAccessDenied
	}
	return nil
}

// getDirectory returns a directory on which u has the required permission.
func (u user) getDirectory(state *metadata.State, id base.FileID, required permission) (metadata.File, error) {
	directory, err := state.GetDirectory(id)
	if err != nil {
		return directory, err
	}
	return directory, u.checkPermission(directory, required)
}

// checkUnlink checks that u may remove or replace name, which need not exist.
func (u user) checkUnlink(state *metadata.State, directoryID base.FileID, name string) error {
	directory, err := u.getDirectory(state, directoryID, mayChangeEntries)
	if err != nil || directory.Mode&nfsv4.MODE4_SVTX == 0 || u.isOwner(directory) {
		return err
	}
	if file, err := state.Lookup(directoryID, name); err == nil && !u.isOwner(file) {
		return metadata.ErrPermission
	}
	return nil
}

// checkLink checks that u may give a file another name. An image has one name, by which
// its guest reconnects. Other files follow Linux's fs.protected_hardlinks.
func (u user) checkLink(state *metadata.State, id base.FileID) error {
	file, err := state.GetFile(id)
	isExecutableAsGroup := file.Mode&nfsv4.MODE4_SGID != 0 && file.Mode&nfsv4.MODE4_XGRP != 0
	switch {
	case err != nil:
		return err
	case file.IsImage:
		return fmt.Errorf("%w: image %q cannot have a hard link", metadata.ErrPermission, file.Image.Name)
	case u.isOwner(file):
		return nil
	case file.Type != metadata.TypeRegular, file.Mode&nfsv4.MODE4_SUID != 0, isExecutableAsGroup, u.checkPermission(file, mayRead|mayWrite) != nil:
		return fmt.Errorf("%w: user %d may not link file %d of mode %#o", metadata.ErrPermission, u.uid, id, file.Mode)
	default:
		return nil
	}
}

// checkParentChange checks that u may rewrite the ".." entry of a directory that command moves.
func (u user) checkParentChange(state *metadata.State, command metadata.Rename) error {
	file, _ := state.Lookup(command.SourceDirectory, command.SourceName)
	if file.Type != metadata.TypeDirectory || command.SourceDirectory == command.TargetDirectory {
		return nil
	}
	return u.checkPermission(file, mayWrite)
}

// prepareCreation checks that u may create a file with attributes in a
// directory, and fills in the owner and group.
func (u user) prepareCreation(state *metadata.State, directoryID base.FileID, fileType metadata.FileType, attributes *metadata.Attributes) error {
	directory, err := u.getDirectory(state, directoryID, mayChangeEntries)
	if err != nil {
		return err
	}
	file := metadata.File{Type: fileType, UID: u.uid, GID: u.gid}
	inheritsGroup := directory.Mode&nfsv4.MODE4_SGID != 0
	if inheritsGroup {
		file.GID = directory.GID
	}
	attributes.UID, attributes.GID = cmp.Or(attributes.UID, &file.UID), cmp.Or(attributes.GID, &file.GID)
	if err := u.prepareOwnerChange(file, attributes); err != nil {
		return err
	}
	if inheritsGroup && fileType == metadata.TypeDirectory && attributes.Mode != nil {
		attributes.Mode = new(*attributes.Mode | nfsv4.MODE4_SGID)
	}
	return nil
}

// prepareOwnerChange applies the rules of chown(2) and chmod(2) to attributes.
func (u user) prepareOwnerChange(file metadata.File, attributes *metadata.Attributes) error {
	setsOwner := attributes.UID != nil || attributes.GID != nil
	uid, gid := *cmp.Or(attributes.UID, &file.UID), *cmp.Or(attributes.GID, &file.GID)
	switch {
	case !setsOwner && attributes.Mode == nil:
	case !u.isOwner(file), uid != file.UID && !u.isRoot(), gid != file.GID && !u.isMember(gid):
		return metadata.ErrPermission
	case attributes.Mode != nil && !u.isMember(gid):
		attributes.Mode = new(*attributes.Mode &^ nfsv4.MODE4_SGID)
	case attributes.Mode == nil && u.getPrivilegeBits(file) != 0:
		attributes.Mode = new(file.Mode &^ u.getPrivilegeBits(file))
	}
	return nil
}

// getPrivilegeBits returns the mode bits that a change of owner by u clears, as does
// a write unless u is root. As in Linux, a member of the file's group keeps the
// set-group-ID bit of a file that the group cannot execute.
func (u user) getPrivilegeBits(file metadata.File) uint32 {
	switch {
	case file.Type == metadata.TypeDirectory:
		return 0
	case file.Mode&nfsv4.MODE4_XGRP != 0 || !u.isMember(file.GID):
		return file.Mode & (nfsv4.MODE4_SUID | nfsv4.MODE4_SGID)
	default:
		return file.Mode & nfsv4.MODE4_SUID
	}
}

// The permission that each ACCESS bit needs. A bit that is absent has no meaning for the type.
var (
	directoryAccess = map[uint32]permission{
		nfsv4.ACCESS4_READ: mayRead, nfsv4.ACCESS4_LOOKUP: mayExecute,
		nfsv4.ACCESS4_MODIFY: mayChangeEntries, nfsv4.ACCESS4_EXTEND: mayChangeEntries, nfsv4.ACCESS4_DELETE: mayChangeEntries,
	}
	fileAccess = map[uint32]permission{
		nfsv4.ACCESS4_READ: mayRead, nfsv4.ACCESS4_EXECUTE: mayExecute, nfsv4.ACCESS4_MODIFY: mayWrite, nfsv4.ACCESS4_EXTEND: mayWrite,
	}
)

// checkAccess is ACCESS (RFC 8881 §18.1).
func (c *compound) checkAccess(arguments *nfsv4.Access4args) error {
	return c.viewCurrentFile(func(_ *metadata.State, file metadata.File) error {
		requirements := fileAccess
		if file.Type == metadata.TypeDirectory {
			requirements = directoryAccess
		}
		var supported, granted uint32
		for bit, required := range requirements {
			supported |= bit
			if c.user.checkPermission(file, required) == nil {
				granted |= bit
			}
		}
		c.results.PutUint32(supported & arguments.Access)
		c.results.PutUint32(granted & arguments.Access)
		return nil
	})
}
