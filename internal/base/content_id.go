package base

import (
	"fmt"
	"strconv"
)

// ContentID identifies the content of a snapshot across clusters, unlike its name. A snapshot that
// a difference stream has created has the one of the stream's source. 0 is unknown.
type ContentID uint64

// NewDataContentID turns a hash of a snapshot's data into an id, which is even. Those that the servers assign are odd.
func NewDataContentID(hash uint64) ContentID { return ContentID(hash&^1 | 2) }

// IsOfData reports whether id is a result of NewDataContentID.
func (id ContentID) IsOfData() bool { return id&3 == 2 }

// ImportPrefix begins the instance of an import, and the name of its temporary image.
const ImportPrefix = ".import-"

func (id ContentID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// MarshalText implements encoding.TextMarshaler, because JSON tools round large numbers.
func (id ContentID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *ContentID) UnmarshalText(text []byte) error {
	value, err := strconv.ParseUint(string(text), 16, 64)
	*id = ContentID(value)
	return err
}
