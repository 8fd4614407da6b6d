package admin

// The operations of a rebalance.
var (
	// RebalanceUnits starts the relocations that even out the units, and returns those that it has added.
	RebalanceUnits = Endpoint[RebalanceRequest, []Relocation]{"/v1/unit/rebalance", true}
	// ListRelocations returns the relocations that a rebalance has started and that have not ended.
	ListRelocations = Endpoint[Empty, []Relocation]{"/v1/unit/relocations", true}
	// CancelRelocations ends them. What has moved stays.
	CancelRelocations = Endpoint[Empty, Empty]{"/v1/unit/cancel-relocations", true}
)

// RebalanceRequest starts a rebalance, or only plans one.
type RebalanceRequest struct {
	IsDryRun bool `json:"dry_run"`
}

// Relocation is the move of an image to a unit.
type Relocation struct {
	Image          string `json:"image"`
	Unit           string `json:"unit"`
	RemainingBytes uint64 `json:"remaining_bytes"`
}
