package cli

import (
	"regexp"
	"strings"
)

// plainWordPattern matches a word that a POSIX shell leaves unchanged.
var plainWordPattern = regexp.MustCompile(`^[\pL\pN_@%+=:,./-]+$`)

// quoteForShell returns text as one word of a suggested shell command.
func quoteForShell(text string) string {
	if plainWordPattern.MatchString(text) {
		return text
	}
	return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
}
