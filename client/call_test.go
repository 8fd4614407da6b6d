package client

import (
	"testing"

	"github.com/fencefs/fencefs/client/internal/session"
	"github.com/fencefs/fencefs/internal/nfs/nfsclient"
)

func TestReadsWaitForAPendingRecallInsteadOfACall(t *testing.T) {
	for name, start := range map[string]func(*inode, *Request) (step, bool){"hole": (*inode).startKeyConfirmation, "end": (*inode).startSizeCheck} {
		n := &inode{epoch: &session.Epoch{}, recalls: make([]nfsclient.Recall, 1), calls: callSet{pending: make([]*call, maxCallCount)}}
		if _, isStarted := start(n, &Request{Operation: OperationRead, requestState: requestState{file: &File{}}}); isStarted {
			t.Errorf("a read at the %s has queued for a call ahead of the recall", name)
		}
	}
}
