package iscsi

import (
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/fencefs/fencefs/internal/base"
)

// KeyFlushReceipt is a private login key. The initiator sends the latest flush
// receipt that it has from the unit. A unit that answers with its own also puts
// one in the SCSI Responses of the session.
const KeyFlushReceipt = "X-io.fencefs.FlushReceipt"

// KeyLeaderReceipt carries the receipt that the initiator has from the leader. It cannot
// replace the initiator's own, although it may be higher: an old disk can have issued it.
const KeyLeaderReceipt = "X-io.fencefs.LeaderReceipt"

const flushReceiptFormat = "%d.%x"

// FormatFlushReceipt encodes the value of KeyFlushReceipt.
func FormatFlushReceipt(receipt base.FlushReceipt) string {
	return fmt.Sprintf(flushReceiptFormat, receipt.Counter, receipt.Signature)
}

// ParseFlushReceipt decodes the value of KeyFlushReceipt.
func ParseFlushReceipt(value string) (receipt base.FlushReceipt, err error) {
	_, err = fmt.Sscanf(value, flushReceiptFormat, &receipt.Counter, &receipt.Signature)
	return receipt, err
}

// MaxTextLength bounds the text that one request or response continues over several PDUs (§6.1).
const MaxTextLength = 64 << 10

// Pair is one key=value item of a login or text PDU (§6.1).
type Pair struct{ Key, Value string }

// Text is the data segment of a login or text PDU, in wire order.
type Text []Pair

// ParseText decodes NUL-terminated key=value items.
func ParseText(data []byte) (Text, error) {
	var text Text
	for item := range strings.FieldsFuncSeq(string(data), func(r rune) bool { return r == 0 }) {
		key, value, ok := strings.Cut(item, "=")
		if !ok {
			return nil, fmt.Errorf("iSCSI text item %d has no '='", len(text))
		}
		text.Add(key, value)
	}
	return text, nil
}

// Add appends one item.
func (t *Text) Add(key, value string) { *t = append(*t, Pair{key, value}) }

// Get returns the first value of key, or "" if it is absent.
func (t Text) Get(key string) string {
	for _, pair := range t {
		if pair.Key == key {
			return pair.Value
		}
	}
	return ""
}

// Encode returns t as a data segment, without padding.
func (t Text) Encode() []byte {
	var data []byte
	for _, pair := range t {
		data = fmt.Appendf(data, "%s=%s\x00", pair.Key, pair.Value)
	}
	return data
}

// ParseNumber decodes a decimal or hexadecimal numerical value (§6.1).
func ParseNumber(value string) (uint64, error) {
	if digits, ok := strings.CutPrefix(strings.ToLower(value), "0x"); ok {
		return strconv.ParseUint(digits, 16, 64)
	}
	return strconv.ParseUint(value, 10, 64)
}

// ParseBinary decodes a hexadecimal or base64 binary value (§6.1).
func ParseBinary(value string) ([]byte, error) {
	prefixLength := min(2, len(value))
	digits := value[prefixLength:]
	switch strings.ToLower(value[:prefixLength]) {
	case "0x":
		return hex.DecodeString(strings.Repeat("0", len(digits)%2) + digits)
	case "0b":
		return base64.StdEncoding.DecodeString(digits)
	}
	return nil, errors.New("iSCSI binary value starts with neither 0x nor 0b")
}

// FormatBinary encodes a binary value in hexadecimal.
func FormatBinary(value []byte) string { return "0x" + hex.EncodeToString(value) }
