package nbd

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/fencefs/fencefs/internal/rawsocket"
)

var bigEndian = binary.BigEndian

// handshake runs the option phase of one connection.
type handshake struct {
	socket  *rawsocket.Conn
	reader  *bufio.Reader
	exports Exports

	option option // The option being answered.
	output []byte // Its replies.

	clientFlags          uint32
	hasStructuredReplies bool
	hasAllocationContext bool
	bitmapNames          []string // In the order of their context ids.
	bitmaps              []Bitmap
	exportName           string
	device               Device     // Set when the phase ends.
	export               Properties // What the client was told.
}

func (h *handshake) negotiate(ctx context.Context) error {
	h.output = bigEndian.AppendUint64(h.output, magicInitial)
	h.output = bigEndian.AppendUint64(h.output, magicOption)
	h.output = bigEndian.AppendUint16(h.output, flagFixedNewstyle|flagNoZeroes)
	if err := h.flushOutput(); err != nil {
		return err
	}
	if err := binary.Read(h.reader, bigEndian, &h.clientFlags); err != nil {
		return err
	}
	if h.clientFlags&^(flagFixedNewstyle|flagNoZeroes) != 0 {
		return fmt.Errorf("unknown NBD client flags %#x", h.clientFlags)
	}
	for h.device == nil {
		data, err := h.readOption()
		if err != nil {
			return err
		}
		// An option that the end of ctx has interrupted gets no reply, which would say that the export is unknown.
		if err := cmp.Or(h.handleOption(ctx, data), context.Cause(ctx)); err != nil {
			return err
		}
		if err := h.flushOutput(); err != nil {
			return err
		}
	}
	return h.socket.SetDeadline(time.Time{})
}

// flushOutput writes the replies and starts the timeout for the client's next option.
func (h *handshake) flushOutput() error {
	if err := h.socket.SetDeadline(time.Now().Add(optionTimeout)); err != nil {
		return err
	}
	_, err := h.socket.Write(h.output)
	h.output = nil
	return err
}

// readOption returns the data of the next option, or nil if it has skipped more than maxOptionLength bytes.
func (h *handshake) readOption() ([]byte, error) {
	var header struct {
		Magic  uint64
		Option option
		Length uint32
	}
	if err := binary.Read(h.reader, bigEndian, &header); err != nil {
		return nil, err
	}
	if header.Magic != magicOption {
		return nil, fmt.Errorf("NBD option has magic %#x, expected %#x", header.Magic, magicOption)
	}
	if header.Length > MaxPayloadLength {
		return nil, fmt.Errorf("NBD option %d has %d bytes, the limit is %d", header.Option, header.Length, MaxPayloadLength)
	}
	if h.option = header.Option; header.Length > maxOptionLength {
		_, err := h.reader.Discard(int(header.Length))
		return nil, err
	}
	data := make([]byte, header.Length)
	_, err := io.ReadFull(h.reader, data)
	return data, err
}

func (h *handshake) addReply(reply optionReply, data []byte) {
	h.output = bigEndian.AppendUint64(h.output, magicOptionReply)
	h.output = bigEndian.AppendUint32(h.output, uint32(h.option))
	h.output = bigEndian.AppendUint32(h.output, uint32(reply))
	h.output = bigEndian.AppendUint32(h.output, uint32(len(data)))
	h.output = append(h.output, data...)
}

// addError sends message as a protocol string: UTF-8 without NUL, of at most maxStringLength bytes.
func (h *handshake) addError(reply optionReply, message string) {
	message = strings.ReplaceAll(message[:min(len(message), maxStringLength)], "\x00", "?")
	h.addReply(reply, []byte(strings.ToValidUTF8(message, "?")))
}

// handleOption answers one option. An error ends the connection.
func (h *handshake) handleOption(ctx context.Context, data []byte) error {
	if h.option == optionSetMetaContext {
		h.hasAllocationContext, h.bitmapNames = false, nil // Even if the option fails.
	}
	switch {
	case h.option == optionExportName && data == nil:
		return fmt.Errorf("NBD export name exceeds the limit of %d bytes", maxOptionLength)
	case h.option == optionExportName:
		return h.handleExportName(ctx, string(data))
	case h.option == optionAbort:
		h.addReply(replyAck, nil)
		_ = h.flushOutput() // The client need not wait for this reply.
		return errDisconnect
	case h.option != optionList && (h.option < optionInfo || h.option > optionSetMetaContext):
		h.addError(replyErrorUnsupported, fmt.Sprintf("option %d is not supported", h.option))
	case data == nil:
		h.addError(replyErrorTooBig, fmt.Sprintf("option data exceeds the limit of %d bytes", maxOptionLength))
	case (h.option == optionList || h.option == optionStructuredReply) && len(data) > 0:
		h.addError(replyErrorInvalid, "option takes no data")
	case h.option == optionList:
		h.handleList(ctx)
	case h.option == optionStructuredReply:
		h.hasStructuredReplies = true
		h.addReply(replyAck, nil)
	case h.option == optionInfo || h.option == optionGo:
		h.handleInfo(ctx, decoder{data: data})
	default:
		h.handleMetaContext(ctx, decoder{data: data})
	}
	return nil
}

func (h *handshake) openDevice(ctx context.Context, name string) (Properties, error) {
	if err := h.openBitmaps(ctx, name); err != nil {
		return Properties{}, err
	}
	device, err := h.exports.OpenDevice(ctx, name)
	if err != nil {
		h.closeBitmaps()
		return Properties{}, err
	}
	h.exportName, h.device, h.export = name, device, device.GetProperties()
	return h.export, nil
}

func appendExportInfo(buffer []byte, export Properties) []byte {
	flags := uint16(transmissionFlags)
	if export.IsReadOnly {
		flags = readOnlyTransmissionFlags
	}
	return bigEndian.AppendUint16(bigEndian.AppendUint64(buffer, uint64(export.Size)), flags)
}

func (h *handshake) handleExportName(ctx context.Context, name string) error {
	const reservedLength = 124
	export, err := h.openDevice(ctx, name)
	if err != nil {
		return err
	}
	h.output = appendExportInfo(h.output, export)
	if h.clientFlags&flagNoZeroes == 0 {
		h.output = append(h.output, make([]byte, reservedLength)...)
	}
	return nil
}

func (h *handshake) handleList(ctx context.Context) {
	names, err := h.exports.ListNames(ctx)
	if err != nil {
		h.addError(replyErrorUnknown, err.Error())
		return
	}
	for _, name := range names {
		h.addReply(replyServer, append(bigEndian.AppendUint32(nil, uint32(len(name))), name...))
	}
	h.addReply(replyAck, nil)
}

func (h *handshake) handleInfo(ctx context.Context, d decoder) {
	name := d.takeString()
	d.takeBytes(2 * d.takeInteger(2)) // The requested items: the reply is always the same.
	if !d.isConsumed() {
		h.addError(replyErrorInvalid, "lengths of the name and the information requests do not match the option length")
		return
	}
	getProperties := h.exports.DescribeExport
	if h.option == optionGo {
		getProperties = h.openDevice
	}
	export, err := getProperties(ctx, name)
	if err != nil {
		h.addError(replyErrorUnknown, err.Error())
		return
	}
	h.addReply(replyInfo, appendExportInfo(bigEndian.AppendUint16(nil, infoExport), export))
	blockSizes := bigEndian.AppendUint16(nil, infoBlockSize)
	for _, blockSize := range []uint32{1, preferredBlockSize, MaxPayloadLength} {
		blockSizes = bigEndian.AppendUint32(blockSizes, blockSize)
	}
	h.addReply(replyInfo, blockSizes)
	h.addReply(replyAck, nil)
}

func (h *handshake) handleMetaContext(ctx context.Context, d decoder) {
	isList, export := h.option == optionListMetaContext, d.takeString()
	var queries []string
	for count := d.takeInteger(4); count > 0 && !d.isTruncated; count-- {
		queries = append(queries, d.takeString())
	}
	switch {
	case !d.isConsumed():
		h.addError(replyErrorInvalid, "lengths of the name and the queries do not match the option length")
		return
	case !isList && !h.hasStructuredReplies:
		h.addError(replyErrorInvalid, "metadata contexts require structured replies")
		return
	}
	bitmapNames, err := h.matchBitmaps(ctx, export, queries, isList)
	if err != nil {
		h.addError(replyErrorUnknown, err.Error())
		return
	}
	hasAllocation := slices.Contains(queries, allocationContextName) || isList && (len(queries) == 0 || slices.Contains(queries, "base:"))
	addContext := func(id uint32, name string) {
		if isList {
			id = 0
		}
		h.addReply(replyMetaContext, append(bigEndian.AppendUint32(nil, id), name...))
	}
	if hasAllocation {
		addContext(allocationContextID, allocationContextName)
	}
	for index, name := range bitmapNames {
		addContext(firstBitmapContextID+uint32(index), bitmapContextPrefix+name)
	}
	if !isList {
		h.hasAllocationContext, h.bitmapNames = hasAllocation, bitmapNames
	}
	h.addReply(replyAck, nil)
}

// decoder reads the fields of an option. Past the end it returns zero values.
type decoder struct {
	data        []byte
	isTruncated bool
}

func (d *decoder) isConsumed() bool { return !d.isTruncated && len(d.data) == 0 }

func (d *decoder) takeBytes(length int) []byte {
	if length > len(d.data) {
		d.isTruncated = true
		return nil
	}
	field := d.data[:length]
	d.data = d.data[length:]
	return field
}

func (d *decoder) takeInteger(size int) (value int) {
	for _, digit := range d.takeBytes(size) {
		value = value<<8 | int(digit)
	}
	return value
}

func (d *decoder) takeString() string { return string(d.takeBytes(d.takeInteger(4))) }
