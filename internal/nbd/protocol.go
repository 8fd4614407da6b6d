package nbd

// Constants of the NBD protocol (doc/proto.md of the NBD project).

const (
	magicInitial         = 0x4e42444d41474943 // "NBDMAGIC"
	magicOption          = 0x49484156454f5054 // "IHAVEOPT"
	magicOptionReply     = 0x3e889045565a9
	magicRequest         = 0x25609513
	magicSimpleReply     = 0x67446698
	magicStructuredReply = 0x668e33ef
)

// Handshake flags, for both sides.
const (
	flagFixedNewstyle = 1 << 0
	flagNoZeroes      = 1 << 1
)

type option uint32

const (
	optionExportName      option = 1
	optionAbort           option = 2
	optionList            option = 3
	optionInfo            option = 6
	optionGo              option = 7
	optionStructuredReply option = 8
	optionListMetaContext option = 9
	optionSetMetaContext  option = 10
)

type optionReply uint32

const (
	replyAck              optionReply = 1
	replyServer           optionReply = 2
	replyInfo             optionReply = 3
	replyMetaContext      optionReply = 4
	replyErrorUnsupported optionReply = 1<<31 + 1
	replyErrorInvalid     optionReply = 1<<31 + 3
	replyErrorUnknown     optionReply = 1<<31 + 6
	replyErrorTooBig      optionReply = 1<<31 + 9
)

const (
	infoExport    = 0
	infoBlockSize = 3
)

// Transmission flags.
const (
	flagHasFlags        = 1 << 0
	flagReadOnly        = 1 << 1
	flagSendFlush       = 1 << 2
	flagSendFUA         = 1 << 3
	flagSendTrim        = 1 << 5
	flagSendWriteZeroes = 1 << 6
	flagSendFastZero    = 1 << 11

	// transmissionFlags omits MULTI_CONN: connections of different processes are
	// different attachments, and a flush on one does not cover the other.
	transmissionFlags = flagHasFlags | flagSendFlush | flagSendFUA | flagSendTrim | flagSendWriteZeroes | flagSendFastZero

	readOnlyTransmissionFlags = flagHasFlags | flagReadOnly | flagSendFlush
)

// Command is the type of a request.
type Command uint16

// Commands that a Device receives, and the two that the server handles itself.
const (
	CommandRead        Command = 0
	CommandWrite       Command = 1
	commandDisconnect  Command = 2
	CommandFlush       Command = 3
	CommandTrim        Command = 4
	CommandWriteZeroes Command = 6
	commandBlockStatus Command = 7
)

// Command flags.
const (
	flagFUA        = 1 << 0
	flagNoHole     = 1 << 1
	flagRequestOne = 1 << 3
	flagFastZero   = 1 << 4
)

// Structured reply flags and types.
const (
	flagDone = 1 << 0

	chunkNone        = 0
	chunkOffsetData  = 1
	chunkBlockStatus = 5
	chunkError       = 1<<15 + 1
)

// The base:allocation metadata context.
const (
	allocationContextName = "base:allocation"
	allocationContextID   = 1

	stateHole = 1 << 0
	stateZero = 1 << 1
)

// Errno is the error of a reply. The protocol fixes the values on every platform.
type Errno uint32

// Error values.
const (
	Success Errno = 0
	EPERM   Errno = 1
	EIO     Errno = 5
	EINVAL  Errno = 22
	ENOSPC  Errno = 28
	ENOTSUP Errno = 95
)

const (
	requestHeaderSize  = 28
	preferredBlockSize = 4096
	maxStringLength    = 4096
)
