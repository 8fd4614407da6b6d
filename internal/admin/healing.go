package admin

import (
	"time"

	"github.com/fencefs/fencefs/internal/config"
)

// The operations on machines, disks and replica slots.
var (
	// ListMachines returns the machines that have replica slots.
	ListMachines = newEndpoint[Empty, []Machine]("/v1/machine/list", ReadOnly)
	// AddMachine adds or updates a machine and its slots.
	AddMachine = newEndpoint[AddMachineRequest, Empty]("/v1/machine/add", Idempotent)
	// RemoveMachine removes a machine that has no replica.
	RemoveMachine = newEndpoint[NameRequest, Empty]("/v1/machine/remove", Refused)
	// SetMaintenance begins, extends or ends the maintenance of a machine. A repeat counts the duration from its own time.
	SetMaintenance = newEndpoint[MaintenanceRequest, Empty]("/v1/machine/maintenance", Idempotent)

	// ListDisks returns the file systems that have replica slots.
	ListDisks = newEndpoint[Empty, []Disk]("/v1/disk/list", ReadOnly)
	// FailDisk replaces the replicas of a disk. It takes the name of a disk, of one of its slots, or of a machine for all of its disks.
	FailDisk = newEndpoint[NameRequest, Empty]("/v1/disk/fail", Idempotent)
	// RestoreDisk lets a failed disk receive replicas again. It takes the same names as FailDisk.
	RestoreDisk = newEndpoint[NameRequest, Empty]("/v1/disk/restore", Idempotent)
	// EraseSlot deletes a copy that healing keeps.
	EraseSlot = newEndpoint[NameRequest, Empty]("/v1/disk/erase", Idempotent)

	// PauseHealing stops the automatic replacement of replicas.
	PauseHealing = newEndpoint[Empty, Empty]("/v1/healing/pause", Idempotent)
	// ResumeHealing ends the pause of PauseHealing.
	ResumeHealing = newEndpoint[Empty, Empty]("/v1/healing/resume", Idempotent)

	// CreateUnit makes a mirrored unit of two free slots.
	CreateUnit = newEndpoint[CreateUnitRequest, Empty]("/v1/unit/create", Refused)
)

// AddMachineRequest adds or updates a machine and its slots, and replaces the healing settings.
type AddMachineRequest struct {
	Machine config.Machine `json:"machine"`
	Healing config.Healing `json:"healing"`
}

// Validate implements config.File.
func (r AddMachineRequest) Validate(v *config.Validator) {
	r.Machine.Validate(v)
	r.Healing.Validate(v)
}

// maxMaintenanceDuration keeps a forgotten maintenance from suspending a machine's healing for ever.
const maxMaintenanceDuration = 30 * 24 * time.Hour

// MaintenanceRequest begins or extends the maintenance of a machine, or ends it if Duration is 0.
type MaintenanceRequest struct {
	Name     string          `json:"name"`
	Duration config.Duration `json:"duration"`
}

// Validate implements config.File.
func (r MaintenanceRequest) Validate(v *config.Validator) {
	v.Require(r.Duration.Duration >= 0 && r.Duration.Duration <= maxMaintenanceDuration, "duration %v is invalid; use at most %v", r.Duration, maxMaintenanceDuration)
}

// CreateUnitRequest names a new unit. Size 0 selects that of its smaller slot.
type CreateUnitRequest struct {
	Name string      `json:"name"`
	Size config.Size `json:"size,omitempty"`
}

// Validate implements config.File.
func (r CreateUnitRequest) Validate(v *config.Validator) {
	v.CheckName("name", r.Name)
	if r.Size != 0 {
		v.CheckUnitSize("size", r.Size)
	}
}

// HealingState says whether the leader replaces replicas by itself.
type HealingState string

const (
	// HealingOn replaces a replica after the timeout.
	HealingOn HealingState = "on"
	// HealingOff has no timeout, and replaces only the replicas of failed disks.
	HealingOff HealingState = "off"
	// HealingPaused is the operator's pause.
	HealingPaused HealingState = "paused"
	// HealingSuspended lasts while a rack, or over a third of the machines, is silent.
	HealingSuspended HealingState = "suspended"
)

// Healing summarizes the automatic replacement of replicas. It is zero in a cluster without slots.
type Healing struct {
	State          HealingState `json:"state"`
	TimeoutSeconds float64      `json:"timeout_seconds"`
	// FreeSlotCount counts the slots that can receive a replica now.
	FreeSlotCount int `json:"free_slot_count"`
	// WaitingUnitCount counts the units whose replacement is due, and cannot begin.
	WaitingUnitCount int `json:"waiting_unit_count"`
	// UnprotectedMachines have more replicas than the free slots could replace.
	UnprotectedMachines []string `json:"unprotected_machines,omitempty"`
}

// Machine is a machine with replica slots.
type Machine struct {
	Name string `json:"name"`
	Rack string `json:"rack"`
	// IsUp means that one of its slots answers.
	IsUp           bool      `json:"up"`
	MaintenanceEnd time.Time `json:"maintenance_end,omitzero"`
	SlotCount      int       `json:"slot_count"`
	FreeSlotCount  int       `json:"free_slot_count"`
	ReplicaCount   int       `json:"replica_count"`
	PrimaryCount   int       `json:"primary_count"`
}

// Disk is a file system with replica slots.
type Disk struct {
	// Name is MACHINE:PATH.
	Name     string `json:"name"`
	Machine  string `json:"machine"`
	IsUp     bool   `json:"up"`
	IsFailed bool   `json:"failed"`
	// IsOnProbation means that it has lost a replica, and receives none until it has answered for a while.
	IsOnProbation  bool   `json:"on_probation"`
	AvailableBytes uint64 `json:"available_bytes"`
	Slots          []Slot `json:"slots"`
}

// Slot is a unit process that the leader may assign to any unit.
type Slot struct {
	Name string `json:"name"`
	// State is free, assigned or retired.
	State     string `json:"state"`
	Unit      string `json:"unit,omitempty"`
	SizeBytes uint64 `json:"size_bytes"`
	Problem   string `json:"problem,omitempty"`
}
