package admin

// MeasureImage returns the space of each snapshot of an image, oldest first, and then its own. It asks the image's units.
var MeasureImage = newEndpoint[NameRequest, []ImageUsage]("/v1/image/du", ReadOnly)

// ImageUsage is the space that a snapshot or an image has added to the earlier snapshots of that image.
type ImageUsage struct {
	// Name is IMAGE@SNAP or IMAGE.
	Name      string `json:"name"`
	SizeBytes uint64 `json:"size_bytes"`
	// UsedBytes is the sum of its new extents and of OverwrittenBytes, the blocks that replace those of a snapshot.
	UsedBytes        uint64 `json:"used_bytes"`
	OverwrittenBytes uint64 `json:"overwritten_bytes"`
}
