package admin

import "github.com/fencefs/fencefs/internal/base"

// PreallocateImage gives storage to holes of an image without writing them. The benchmark ages images with it.
var PreallocateImage = Endpoint[PreallocateImageRequest, Empty]{"/v1/image/preallocate", true}

// PreallocateImageRequest lists the offsets of at most 256 extents of 4 MiB, in the order in which they get storage.
type PreallocateImageRequest struct {
	Name    string            `json:"name"`
	Offsets []base.FileOffset `json:"offsets"`
}
