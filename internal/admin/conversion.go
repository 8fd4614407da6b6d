package admin

import "slices"

// Values of UnitReplica.Engine.
const (
	// RingEngine is the one to which ConvertUnit converts.
	RingEngine = "ring"
	// LogEngine was the default on disks up to release 0.4.0.
	LogEngine = "log"
)

// ConvertUnitRequest starts or cancels the conversion of a unit. It changes nothing if one is running, or none is needed.
type ConvertUnitRequest struct {
	Name string `json:"name"`
	// SkipsDrain converts a pair in place although the other units have space for its data.
	SkipsDrain bool `json:"skip_drain"`
	Cancel     bool `json:"cancel"`
}

// Conversion is the state of a unit's conversion. It is zero without one.
type Conversion struct {
	// Step describes, for people, what it does or waits for.
	Step string `json:"step"`
	// IsInPlace means that the unit keeps its data, which has one copy while a replica is rebuilt.
	IsInPlace bool `json:"in_place"`
}

// IsConverted reports whether every replica is known to use RingEngine.
func (u Unit) IsConverted() bool {
	return !slices.ContainsFunc(u.Replicas, func(replica UnitReplica) bool { return replica.Engine != RingEngine })
}

// HasEarlierEngine reports whether any replica is known to use another engine than RingEngine.
func (u Unit) HasEarlierEngine() bool {
	return slices.ContainsFunc(u.Replicas, func(replica UnitReplica) bool { return replica.Engine != RingEngine && replica.Engine != "" })
}
