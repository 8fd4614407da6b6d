package config

import (
	"fmt"
	"math/big"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// Size is a byte count in a configuration file or a command-line flag.
type Size uint64

// Binary multiples of a byte.
const (
	KiB Size = 1 << (10 * (iota + 1))
	MiB
	GiB
	TiB
	PiB
)

const sizePrefixes = "KMGTP"

var sizePattern = regexp.MustCompile(`^(\d+(?:_\d+)*(?:\.\d+)?)\p{Zs}*(?:([KMGTP])(I|IB|B)?|B)?$`)

// ParseSize parses a number with an optional case-insensitive suffix. G, Gi
// and GiB are powers of 1024, as in qemu-img; GB is a power of 1000.
func ParseSize(text string) (Size, error) {
	match := sizePattern.FindStringSubmatch(strings.ToUpper(strings.TrimSpace(text)))
	if match == nil {
		return 0, fmt.Errorf("invalid size %q; write a number and a suffix, such as 512MiB, 40GiB or 1.5TiB", text)
	}
	number, prefix, suffix := strings.ReplaceAll(match[1], "_", ""), match[2], match[3]
	size, _ := new(big.Rat).SetString(number)
	if prefix != "" {
		multiple := big.NewRat(1024, 1)
		if suffix == "B" {
			multiple = big.NewRat(1000, 1)
		}
		for range strings.Index(sizePrefixes, prefix) + 1 {
			size.Mul(size, multiple)
		}
	}
	switch {
	case !size.IsInt():
		return 0, fmt.Errorf("size %q is not a whole number of bytes; use a smaller suffix", text)
	case !size.Num().IsInt64():
		return 0, fmt.Errorf("size %q is too large; use less than 8192PiB", text)
	}
	return Size(size.Num().Int64()), nil
}

// String returns the exact size with the largest binary suffix that divides it.
func (s Size) String() string {
	suffix := ""
	for _, prefix := range sizePrefixes {
		if s == 0 || s%1024 != 0 {
			break
		}
		s, suffix = s/1024, string(prefix)+"iB"
	}
	return strconv.FormatUint(uint64(s), 10) + suffix
}

// Set implements pflag.Value.
func (s *Size) Set(text string) (err error) {
	*s, err = ParseSize(text)
	return err
}

// Type implements pflag.Value.
func (*Size) Type() string { return "size" }

// MarshalText implements encoding.TextMarshaler.
func (s Size) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Size) UnmarshalText(text []byte) error { return s.Set(string(text)) }

// Duration is a non-negative time.Duration written with its unit, such as
// "500ms". It is a struct so that a bare TOML integer is an error instead of
// a count of nanoseconds.
type Duration struct{ time.Duration }

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) (err error) {
	d.Duration, err = time.ParseDuration(strings.ReplaceAll(string(text), " ", ""))
	if err != nil || d.Duration < 0 {
		return fmt.Errorf(`invalid duration %q; write a number and a unit, such as "500ms", "10s" or "2m"`, text)
	}
	return nil
}
