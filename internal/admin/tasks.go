package admin

// ListTasks returns the progress of the work that continues after its request, also at a new leader. A task that has ended is absent.
var ListTasks = newEndpoint[Empty, []Task]("/v1/task/list", ReadOnly)

// TaskKind says what a task does, and what its subject is.
type TaskKind string

const (
	// TaskDrain empties a unit.
	TaskDrain TaskKind = "drain"
	// TaskConversion changes the engine of a unit.
	TaskConversion TaskKind = "conversion"
	// TaskResync brings a replica into sync.
	TaskResync TaskKind = "resync"
	// TaskRebalance has no subject.
	TaskRebalance TaskKind = "rebalance"
	// TaskRollback blocks an image until it has the content of its snapshot.
	TaskRollback TaskKind = "rollback"
	// TaskCleanup frees the space of an image's deleted snapshots. Its subject is empty if the image is deleted too.
	TaskCleanup TaskKind = "cleanup"
)

// Task is a long operation that has not ended.
type Task struct {
	Kind    TaskKind `json:"kind"`
	Subject string   `json:"subject"`
	// RemainingBytes has yet to be moved or compared. It is absent if that is unknown.
	RemainingBytes *uint64 `json:"remaining_bytes,omitempty"`
	// Detail describes, for people, its step or what it waits for.
	Detail string `json:"detail,omitempty"`
}

// IsEmpty reports whether a drain of the unit has nothing left to move.
func (u Unit) IsEmpty() bool { return u.AllocatedBytes == 0 && u.HomeFileCount == 0 && !u.HasLayers }
