package admin

// Every field below that filters or pages is omitted while it is zero, because a server before release 0.5.0 refuses it.

// Page selects a part of a list that is ordered by the bytes of its names. The zero value selects all of it.
type Page struct {
	// Prefix selects the names that start with it.
	Prefix string `json:"prefix,omitempty"`
	// After is the last name of the previous page. It need not exist any more.
	After string `json:"after,omitempty"`
	// Limit, unless 0, bounds the number of results. A page with fewer is the last.
	Limit uint32 `json:"limit,omitempty"`
}

// ListImagesRequest filters and pages the images.
type ListImagesRequest struct {
	Page
	// AttachedHost selects the images that this host has open for writing.
	AttachedHost string `json:"attached_host,omitempty"`
	// HomeUnit selects the images whose home is this unit.
	HomeUnit string `json:"home_unit,omitempty"`
}

// ListClonesRequest pages the clones of IMAGE@SNAP or IMAGE.
type ListClonesRequest struct {
	Name string `json:"name"`
	Page
}

// ListSnapshotsRequest filters and pages the snapshots of an image.
type ListSnapshotsRequest struct {
	Name string `json:"name"`
	// Prefix selects the snapshot names that start with it.
	Prefix string `json:"prefix,omitempty"`
	// AfterID is the last id of the previous page.
	AfterID uint64 `json:"after_id,omitempty"`
	// Limit, unless 0, bounds the number of results. A page with fewer is the last.
	Limit uint32 `json:"limit,omitempty"`
}

// ListEventsRequest filters and pages the events.
type ListEventsRequest struct {
	// Kind, unless empty, selects the events of that kind.
	Kind string `json:"kind,omitempty"`
	// Subject, unless empty, selects the events with that subject.
	Subject string `json:"subject,omitempty"`
	// AfterSequence is the last sequence number of the previous page.
	AfterSequence uint64 `json:"after_sequence,omitempty"`
	// Limit, unless 0, bounds the number of results. A page with fewer is the last.
	Limit uint32 `json:"limit,omitempty"`
}
