package client

import (
	"slices"

	"github.com/fencefs/fencefs/internal/nfs/nfsclient"
)

// reopenUnattachedFiles opens the idle Files without an attachment in a new session. The
// servers keep a record of their lost opens, but a forced command ends that, and a reader may outlast it.
func (n *inode) reopenUnattachedFiles(session *nfsclient.Session) {
	n.mutex.Lock()
	defer n.advanceAndUnlock()
	for _, file := range slices.Clone(n.files) {
		if file.kind == kindUnattached && file.wasOpened && file.openCount > 0 && file.session != session {
			request := file.newInternalRequest(operationOpen, 0, 0)
			request.isSizeCurrent = true
			request.OnComplete = func(*Request, error) {} // The next request reports a failure.
			file.queueRequest(request)
		}
	}
}
