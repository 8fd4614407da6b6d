package pki

import (
	"fmt"
	"time"
)

// expiryWarningPeriod is how long before the end of a certificate's validity its holder warns.
const expiryWarningPeriod = 60 * 24 * time.Hour

// ListWarnings reports a certificate that has expired or soon will.
func (c *Credentials) ListWarnings() []string {
	expiryTime, verb := c.ExpiryTime(), "expires"
	if remaining := time.Until(expiryTime); remaining > expiryWarningPeriod {
		return nil
	} else if remaining < 0 {
		verb = "expired"
	}
	return []string{fmt.Sprintf("its certificate %s at %s; run 'fencefs certificate rotate' and install the new file", verb, expiryTime.UTC().Format(time.RFC3339))}
}
