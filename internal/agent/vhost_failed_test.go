package agent

import (
	"io/fs"
	"testing"

	"github.com/fencefs/fencefs/client"
)

func TestLostWritesAreAPermanentFailureToResume(t *testing.T) {
	a := newAttachment(&attachmentTable{ctx: t.Context()}, attachmentRecord{ImageID: 2}, 2)
	for cause, expected := range map[error]bool{client.ErrDataLost: true, client.ErrOwnershipLost: true, client.ErrNoSpace: false} {
		if isLost := a.isLostBy(&fs.PathError{Op: "open", Path: "vm", Err: cause}); isLost != expected {
			t.Errorf("isLostBy(%v) = %t, expected %t", cause, isLost, expected)
		}
	}
}
