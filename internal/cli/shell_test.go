package cli

import (
	"os/exec"
	"testing"
)

func TestQuotedTextReachesACommandUnchanged(t *testing.T) {
	for _, text := range []string{"", "/tmp/é", "$(echo substituted)", "`echo substituted`", "it's", "a b\n*", "~", `\"`} {
		output, err := exec.CommandContext(t.Context(), "sh", "-c", "printf '<%s>' "+quoteForShell(text)).Output()
		if err != nil || string(output) != "<"+text+">" {
			t.Errorf("%q became %q with error %v", text, output, err)
		}
	}
}
