package nfsd

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"strings"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/nfs"
	"github.com/fencefs/fencefs/internal/oncrpc/xdr"
)

// maxArgumentSize bounds the input, and so the allocations, of a generated
// decoder. WRITE and LAYOUTCOMMIT can be larger and are decoded in place.
const maxArgumentSize = 16 << 10

// operation describes how to run one opcode. Its handler consumes the
// arguments and, on success, appends the body of the result.
type operation struct {
	handle   func(*compound) error
	requires requirement
}

// requirement is what must precede an operation. Each one includes the previous ones.
type requirement uint8

const (
	requiresNothing requirement = iota
	requiresSession
	requiresCurrentFile
	requiresSavedFile
)

var operations = map[nfsv4.NfsOpnum4]operation{
	nfsv4.OP_SEQUENCE:             {withArguments((*compound).beginSequence), requiresNothing},
	nfsv4.OP_EXCHANGE_ID:          {withArguments((*compound).exchangeID), requiresNothing},
	nfsv4.OP_CREATE_SESSION:       {withArguments((*compound).createSession), requiresNothing},
	nfsv4.OP_BIND_CONN_TO_SESSION: {withArguments((*compound).bindConnection), requiresNothing},
	nfsv4.OP_DESTROY_SESSION:      {withArguments((*compound).destroySession), requiresNothing},
	nfsv4.OP_DESTROY_CLIENTID:     {withArguments((*compound).destroyClient), requiresNothing},
	nfsv4.OP_BACKCHANNEL_CTL:      {withArguments((*compound).configureBackChannel), requiresSession},
	nfsv4.OP_RECLAIM_COMPLETE:     {withArguments((*compound).completeReclaim), requiresSession},

	nfsv4.OP_PUTFH:           {withArguments((*compound).putFilehandle), requiresSession},
	nfsv4.OP_PUTROOTFH:       {(*compound).putRootFilehandle, requiresSession},
	nfsv4.OP_PUTPUBFH:        {(*compound).putRootFilehandle, requiresSession},
	nfsv4.OP_RESTOREFH:       {(*compound).restoreFilehandle, requiresSession},
	nfsv4.OP_SAVEFH:          {(*compound).saveFilehandle, requiresCurrentFile},
	nfsv4.OP_GETFH:           {(*compound).getFilehandle, requiresCurrentFile},
	nfsv4.OP_LOOKUP:          {withArguments((*compound).lookUpName), requiresCurrentFile},
	nfsv4.OP_LOOKUPP:         {(*compound).lookUpParent, requiresCurrentFile},
	nfsv4.OP_SECINFO:         {withArguments((*compound).getSecurityByName), requiresCurrentFile},
	nfsv4.OP_SECINFO_NO_NAME: {(*compound).getSecurity, requiresCurrentFile},

	nfsv4.OP_ACCESS:  {withArguments((*compound).checkAccess), requiresCurrentFile},
	nfsv4.OP_GETATTR: {withArguments((*compound).getAttributes), requiresCurrentFile},
	nfsv4.OP_SETATTR: {withArguments((*compound).setAttributes), requiresCurrentFile},
	nfsv4.OP_VERIFY:  {withArguments((*compound).verifySame), requiresCurrentFile},
	nfsv4.OP_NVERIFY: {withArguments((*compound).verifyDifferent), requiresCurrentFile},

	nfsv4.OP_CREATE:   {withArguments((*compound).createFile), requiresCurrentFile},
	nfsv4.OP_REMOVE:   {withArguments((*compound).removeName), requiresCurrentFile},
	nfsv4.OP_READDIR:  {withArguments((*compound).readDirectory), requiresCurrentFile},
	nfsv4.OP_READLINK: {(*compound).readLink, requiresCurrentFile},
	nfsv4.OP_LINK:     {withArguments((*compound).linkFile), requiresSavedFile},
	nfsv4.OP_RENAME:   {withArguments((*compound).renameFile), requiresSavedFile},

	nfsv4.OP_OPEN:           {withArguments((*compound).openFile), requiresCurrentFile},
	nfsv4.OP_OPEN_DOWNGRADE: {withArguments((*compound).downgradeOpen), requiresCurrentFile},
	nfsv4.OP_CLOSE:          {withArguments((*compound).closeFile), requiresCurrentFile},
	nfsv4.OP_LOCK:           {withArguments((*compound).lockRange), requiresCurrentFile},
	nfsv4.OP_LOCKT:          {withArguments((*compound).testLock), requiresCurrentFile},
	nfsv4.OP_LOCKU:          {withArguments((*compound).unlockRange), requiresCurrentFile},
	nfsv4.OP_TEST_STATEID:   {withArguments((*compound).testStateIDs), requiresSession},
	nfsv4.OP_FREE_STATEID:   {withArguments((*compound).freeStateID), requiresSession},

	nfsv4.OP_READ:       {withArguments((*compound).readFile), requiresCurrentFile},
	nfsv4.OP_WRITE:      {(*compound).writeFile, requiresCurrentFile},
	nfsv4.OP_COMMIT:     {withArguments((*compound).commitWrites), requiresCurrentFile},
	nfsv4.OP_ALLOCATE:   {withArguments((*compound).allocateRange), requiresCurrentFile},
	nfsv4.OP_DEALLOCATE: {withArguments((*compound).deallocateRange), requiresCurrentFile},
	nfsv4.OP_WRITE_SAME: {withArguments((*compound).writeSame), requiresCurrentFile},
	nfsv4.OP_SEEK:       {withArguments((*compound).seekContent), requiresCurrentFile},

	nfsv4.OP_GETDEVICEINFO: {withArguments((*compound).getDeviceInfo), requiresSession},
	nfsv4.OP_LAYOUTRETURN:  {withArguments((*compound).returnLayout), requiresSession},
	nfsv4.OP_LAYOUTGET:     {withArguments((*compound).getLayout), requiresCurrentFile},
	nfsv4.OP_LAYOUTCOMMIT:  {(*compound).commitLayout, requiresCurrentFile},
	nfsv4.OP_LAYOUTSTATS:   {(*compound).acceptReceipts, requiresCurrentFile},
}

// isDefined reports whether a minor version has opcode, supported or not.
func isDefined(opcode nfsv4.NfsOpnum4, minorVersion uint32) bool {
	return opcode >= nfsv4.OP_ACCESS && (opcode <= nfsv4.OP_RECLAIM_COMPLETE || minorVersion == 2 && opcode <= nfsv4.OP_CLONE)
}

func (c *compound) dispatch(opcode nfsv4.NfsOpnum4) error {
	description, isSupported := operations[opcode]
	lacksSession := c.slot == nil && opcode != nfsv4.OP_SEQUENCE
	switch {
	case opcode == nfsv4.OP_ILLEGAL: // Or missing from a truncated request.
		return cmp.Or[error](c.arguments.Err(), nfs.Error(nfsv4.NFS4ERR_OP_ILLEGAL))
	case lacksSession && (!isSupported || description.requires >= requiresSession):
		return nfs.Error(nfsv4.NFS4ERR_OP_NOT_IN_SESSION)
	case lacksSession && c.operationCount > 1:
		return nfs.Error(nfsv4.NFS4ERR_NOT_ONLY_OP)
	case !isSupported:
		return nfs.Error(nfsv4.NFS4ERR_NOTSUPP)
	case description.requires >= requiresCurrentFile && c.current.file == 0,
		description.requires >= requiresSavedFile && c.saved.file == 0:
		return nfs.Error(nfsv4.NFS4ERR_NOFILEHANDLE)
	case description.requires >= requiresCurrentFile:
		return c.session.runOperation(func() error { return description.handle(c) })
	default:
		return description.handle(c)
	}
}

// withArguments adapts a handler whose arguments have a generated decoder.
func withArguments[A any, P interface {
	*A
	io.ReaderFrom
}](handle func(*compound, P) error) func(*compound) error {
	return func(c *compound) error {
		input := c.arguments.Remaining()
		arguments := P(new(A))
		size, err := arguments.ReadFrom(bytes.NewReader(input[:min(len(input), maxArgumentSize)]))
		switch {
		case err == nil:
			c.arguments.Fixed(int(size))
			return handle(c, arguments)
		case strings.Contains(err.Error(), "UTF-8"): // RFC 8881 §14.5. The library does not export this error.
			if _, isOpen := any(arguments).(*nfsv4.Open4args); isOpen {
				// After NFS4ERR_INVAL, Linux stops sending CLAIM_FH, which identifies the recovery of a lost open.
				return errors.Join(metadata.ErrBadName, err)
			}
			return errors.Join(metadata.ErrInvalid, err)
		default:
			return errors.Join(xdr.ErrMalformed, err)
		}
	}
}
