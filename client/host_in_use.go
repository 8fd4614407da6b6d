package client

import "github.com/fencefs/fencefs/internal/nfs/nfsclient"

// ErrHostInUse is returned by Dial while a client with the same host name and
// Config.Instance answers on another machine. That client is unaffected.
var ErrHostInUse = nfsclient.ErrOwnerInUse
