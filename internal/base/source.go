package base

// MaxSourceCount bounds the sources of one destination.
const MaxSourceCount = 1024

// SourceID names a user of a file from which a migration's destination may get its guest. It outlasts restarts of its client.
type SourceID struct {
	Host string `json:"host"`
	// Instance is the co_ownerid of the client, and Owner that of the open.
	Instance string `json:"instance"`
	Owner    string `json:"owner"`
}

// Activity describes the requests that a user of a file has made.
type Activity struct {
	// HasEnded with an Incarnation means that the user has recently ended without closing the file, so it may have left requests in flight.
	HasEnded bool `json:"-"`
	// IsSilent means that its host has not answered, so no other field is set. Only the leader sees it.
	IsSilent bool   `json:"-"`
	GuestID  string `json:"-"`
	// Incarnation changes whenever the counts restart from 0. It is 0 unless the user flushes when it stops for a migration.
	Incarnation uint64 `json:"incarnation"`
	// The counts are those of completed requests.
	FlushCount        uint64 `json:"flush_count"`
	ModificationCount uint64 `json:"modification_count"`
	// StartReadCount is the number of reads with which a block job could have begun to copy the file.
	StartReadCount uint64 `json:"start_read_count"`
	// IsUnflushed means that a request has followed the last flush, other than a write of a header.
	IsUnflushed bool `json:"-"`
}

// Source is the Activity of a user that has not ended.
type Source struct {
	SourceID
	Activity
}
