//go:build mutation

package mutation

import (
	"os"
	"slices"
	"strings"
)

var disabled = strings.Split(os.Getenv(EnvironmentVariable), ",")

// IsDisabled reports whether EnvironmentVariable names protection.
func IsDisabled(protection Protection) bool { return slices.Contains(disabled, string(protection)) }
