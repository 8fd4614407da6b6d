package session

import "testing"

func TestOneSilentLoginLastsLongEnoughForTheFallback(t *testing.T) {
	if fallbackTimeout > unitSilenceTimeout {
		t.Errorf("fallbackTimeout is %v, expected at most the %v of one login", fallbackTimeout, unitSilenceTimeout)
	}
}
