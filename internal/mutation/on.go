//go:build mutation

package mutation

import "os"

var disabled = Protection(os.Getenv(EnvironmentVariable))

// IsDisabled reports whether EnvironmentVariable names protection.
func IsDisabled(protection Protection) bool { return protection == disabled }
