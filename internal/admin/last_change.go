package admin

import "time"

// LastChange describes who has changed an image's data last. The writers of a shared image are not recorded.
type LastChange struct {
	// Generation is 0, and Origin empty, if no change is recorded.
	Generation uint64 `json:"generation"`
	Origin     string `json:"origin"`
	// StartTime is that of Origin's first write. EndTime is when it closed the image, and zero until then.
	StartTime time.Time `json:"start_time,omitzero"`
	EndTime   time.Time `json:"end_time,omitzero"`
	IsShared  bool      `json:"shared"`
}
