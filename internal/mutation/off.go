//go:build !mutation

package mutation

// IsDisabled reports false: a production build has every protection.
func IsDisabled(Protection) bool { return false }
