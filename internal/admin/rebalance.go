package admin

// The operations of a rebalance.
var (
	// Rebalance plans a rebalance and starts it. While one is running, it returns what remains of that one. A repeat after its end plans another.
	Rebalance = newEndpoint[RebalanceRequest, RebalancePlan]("/v1/unit/rebalance", Idempotent)
	// GetRebalanceProgress describes the running or the latest rebalance.
	GetRebalanceProgress = newEndpoint[Empty, RebalanceProgress]("/v1/unit/rebalance/progress", ReadOnly)
	// CancelRebalance abandons the remaining steps. What has moved stays.
	CancelRebalance = newEndpoint[Empty, Empty]("/v1/unit/rebalance/cancel", Idempotent)
)

// RebalanceRequest starts a rebalance, or only plans one.
type RebalanceRequest struct {
	IsDryRun bool `json:"dry_run"`
	// IsPrimariesOnly moves no image.
	IsPrimariesOnly bool `json:"primaries_only"`
}

// RebalancePlan lists the steps of a rebalance.
type RebalancePlan struct {
	// WasRunning means that an earlier request has started it. Units and Skipped are then empty.
	WasRunning  bool                  `json:"already_running"`
	Switchovers []RebalanceSwitchover `json:"switchovers"`
	Moves       []RebalanceMove       `json:"moves"`
	Units       []RebalanceUnit       `json:"units"`
	Skipped     []RebalanceSkip       `json:"skipped"`
}

// RebalanceSwitchover makes a replica the primary of its unit.
type RebalanceSwitchover struct {
	Unit    string `json:"unit"`
	Primary string `json:"primary"`
}

// RebalanceMove relocates an image. Bytes are those that remain, with its snapshots. A load is in requests per second.
type RebalanceMove struct {
	Image       string  `json:"image"`
	Source      string  `json:"from"`
	Destination string  `json:"to"`
	Bytes       uint64  `json:"bytes"`
	Load        float64 `json:"load"`
}

// RebalanceUnit is a unit before and after the moves.
type RebalanceUnit struct {
	Name          string  `json:"name"`
	CapacityBytes uint64  `json:"capacity_bytes"`
	Bytes         uint64  `json:"bytes"`
	PlannedBytes  uint64  `json:"planned_bytes"`
	Load          float64 `json:"load"`
	PlannedLoad   float64 `json:"planned_load"`
}

// RebalanceSkip is something that a plan leaves as it is.
type RebalanceSkip struct {
	// Kind is "image", "unit" or "primary". The Name of a primary is that of its unit.
	Kind   string `json:"kind"`
	Name   string `json:"name"`
	Reason string `json:"reason"`
}

// RebalanceProgress has no remaining steps once a rebalance has ended.
type RebalanceProgress struct {
	RemainingStepCount int    `json:"remaining_steps"`
	RemainingBytes     uint64 `json:"remaining_bytes"`
	// Obstacle says why the first move that waits does so.
	Obstacle           string `json:"obstacle"`
	AbandonedStepCount uint32 `json:"abandoned_steps"`
	// AbandonmentCause is that of the first abandoned step.
	AbandonmentCause string `json:"abandonment_cause"`
}
