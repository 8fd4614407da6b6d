package base

import (
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"
)

const maxImageNameBytes = 255

// CheckImageName returns an error if a new image cannot be called name.
func CheckImageName(name string) error {
	switch {
	case name == "" || len(name) > maxImageNameBytes || !utf8.ValidString(name) || strings.Contains(name, "/") || strings.ContainsFunc(name, unicode.IsControl):
		return fmt.Errorf("image name %q is invalid; use 1 to %d bytes of UTF-8, without slashes or control characters", name, maxImageNameBytes)
	case name == "." || name == "..":
		return fmt.Errorf("image name %q is reserved; choose another name", name)
	default:
		return nil
	}
}
