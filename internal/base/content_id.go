package base

import (
	"fmt"
	"strconv"
)

// ContentID identifies the content of a snapshot across clusters, unlike its name. A snapshot that
// a difference stream has created has the one of the stream's source. 0 is unknown.
type ContentID uint64

func (id ContentID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// MarshalText implements encoding.TextMarshaler, because JSON tools round large numbers.
func (id ContentID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *ContentID) UnmarshalText(text []byte) error {
	value, err := strconv.ParseUint(string(text), 16, 64)
	*id = ContentID(value)
	return err
}
