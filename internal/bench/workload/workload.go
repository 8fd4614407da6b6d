// Package workload defines the workload file of `fencefs bench`, and derives
// from its seed what every machine of a run must agree on: each image's rate
// and the offsets that its I/O touches.
package workload

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/base"
)

const (
	mebibyte          = 1 << 20
	maxRequestSize    = 32 * mebibyte
	maxUnitSpaceRatio = 10_000
)

// Seconds is a duration in a workload file.
type Seconds float64

// Duration converts s.
func (s Seconds) Duration() time.Duration { return time.Duration(float64(s) * float64(time.Second)) }

// MaxImageCount is the limit of Workload.ImageCount.
const MaxImageCount = 1_000_000

// Workload is a workload file. docs/benchmarking.md describes the fields.
type Workload struct {
	Name     string  `json:"name"`
	Seed     int64   `json:"seed"`
	Duration Seconds `json:"duration_s"`
	Warmup   Seconds `json:"warmup_s"`

	HostCount    int   `json:"hosts"`
	UnitCount    int   `json:"units"`
	ImageCount   int   `json:"images"`
	ImageSizeMiB int64 `json:"image_size_mib"`

	WorkingSetMiB   float64 `json:"working_set_mib"`
	RegionCount     int     `json:"working_set_regions"`
	PrefillFraction float64 `json:"prefill_fraction"`
	ColdDataMiB     int64   `json:"cold_data_mib"`
	ExtentsPerImage int     `json:"extents_per_image"`
	UnitSpaceRatio  float64 `json:"unit_space_ratio"`

	SpareSlotCount int     `json:"spare_slots"`
	HealingTimeout Seconds `json:"healing_timeout_s"`

	ImageZipf            float64     `json:"image_zipf"`
	BlockZipf            float64     `json:"block_zipf"`
	SequentialFraction   float64     `json:"sequential_fraction"`
	MaxImageOpsPerSecond float64     `json:"max_image_ops_per_s"`
	AlignmentBytes       int64       `json:"alignment_bytes"`
	Operations           []Operation `json:"operations"`

	SyncEveryWrites          int     `json:"sync_every_writes"`
	SyncIntervalMilliseconds float64 `json:"sync_interval_ms"`
	WaitForSync              bool    `json:"wait_for_sync"`

	OpsPerSecond         float64 `json:"rate_ops_per_s"`
	QueueDepthPerHost    int     `json:"queue_depth_per_host"`
	DiskQueueCount       int     `json:"disk_queues"`
	HostProcessorCount   int     `json:"processors_per_host"`
	AllocationsPerMinute float64 `json:"allocations_per_minute"`
	MigrationsPerHour    float64 `json:"migrations_per_hour"`
	Events               []Event `json:"events"`
}

// OperationKind is the type of a request.
type OperationKind string

// The kinds of request that a workload can mix.
const (
	Write       OperationKind = "write"
	Read        OperationKind = "read"
	Discard     OperationKind = "discard"
	WriteZeroes OperationKind = "write_zeroes"
)

// Operation is one entry of the request mix.
type Operation struct {
	Kind      OperationKind `json:"op"`
	SizeBytes int64         `json:"size_bytes"`
	Weight    float64       `json:"weight"`
}

var defaultOperation = Operation{Kind: Write, SizeBytes: base.BlockSize, Weight: 1}

// UnmarshalJSON applies the defaults of omitted fields.
func (o *Operation) UnmarshalJSON(data []byte) error {
	type fields Operation
	*o = defaultOperation
	return decodeStrictly(data, (*fields)(o))
}

// New returns a workload in which every field has its default.
func New() *Workload {
	return &Workload{
		Seed: 1, Duration: 60, Warmup: 5,
		HostCount: 220, UnitCount: 16, ImageCount: 4000, ImageSizeMiB: 40960,
		WorkingSetMiB: 4, RegionCount: 4, PrefillFraction: 1, HealingTimeout: 10,
		ImageZipf: 0.9, AlignmentBytes: base.BlockSize, Operations: []Operation{defaultOperation},
		SyncEveryWrites: 8, SyncIntervalMilliseconds: 1000,
		QueueDepthPerHost: 32, DiskQueueCount: 1, HostProcessorCount: 1, MigrationsPerHour: 300, Events: []Event{},
	}
}

// ImageSize returns the size of each image in bytes.
func (w *Workload) ImageSize() int64 { return w.ImageSizeMiB * mebibyte }

// SyncInterval returns how long a write may stay without a sync; 0 means without limit.
func (w *Workload) SyncInterval() time.Duration {
	return Seconds(w.SyncIntervalMilliseconds / 1000).Duration()
}

// IsOpenLoop reports whether requests arrive at a fixed rate, however slowly they complete.
func (w *Workload) IsOpenLoop() bool { return w.OpsPerSecond > 0 }

// HasReads reports whether the request mix includes reads.
func (w *Workload) HasReads() bool {
	return slices.ContainsFunc(w.Operations, func(operation Operation) bool { return operation.Kind == Read })
}

// NewRandom returns a generator determined by the seed and by labels that name its purpose.
func (w *Workload) NewRandom(labels ...any) *rand.Rand {
	digest := sha256.Sum256(fmt.Appendln(nil, w.Seed, labels))
	return rand.New(rand.NewPCG(binary.LittleEndian.Uint64(digest[:]), binary.LittleEndian.Uint64(digest[8:])))
}

type validator struct{ problems []error }

func (v *validator) require(condition bool, format string, arguments ...any) {
	if !condition {
		v.problems = append(v.problems, fmt.Errorf(format, arguments...))
	}
}

func checkRange[T int | int64 | float64 | Seconds](v *validator, field string, value T, lowest, highest int64) {
	v.require(T(lowest) <= value && value <= T(highest), "%s is %v, expected %d to %d", field, value, lowest, highest)
}

// Validate reports every field that is out of range.
func (w *Workload) Validate() error {
	const day = 24 * 3600
	v := new(validator)
	v.require(w.Duration > 0 && w.Duration <= day, "duration_s is %v, expected more than 0 and at most %d", w.Duration, day)
	checkRange(v, "warmup_s", w.Warmup, 0, day)
	checkRange(v, "hosts", w.HostCount, 1, 10_000)
	checkRange(v, "units", w.UnitCount, 1, 1000)
	checkRange(v, "images", w.ImageCount, 1, MaxImageCount)
	checkRange(v, "image_size_mib", w.ImageSizeMiB, 1, 1<<30)
	checkRange(v, "working_set_mib", w.WorkingSetMiB, 0, min(w.ImageSizeMiB, 256<<10))
	checkRange(v, "working_set_regions", w.RegionCount, 1, int64(w.WorkingSetMiB*mebibyte/base.BlockSize))
	checkRange(v, "prefill_fraction", w.PrefillFraction, 0, 1)
	checkRange(v, "cold_data_mib", w.ColdDataMiB, 0, min(w.ImageSizeMiB, 256<<10))
	checkRange(v, "extents_per_image", w.ExtentsPerImage, 0, w.ImageSize()/ExtentSize)
	v.require(w.UnitSpaceRatio == 0 || w.UnitSpaceRatio >= 1 && w.UnitSpaceRatio <= maxUnitSpaceRatio,
		"unit_space_ratio is %v, expected 0 (unlimited) or 1 to %d", w.UnitSpaceRatio, maxUnitSpaceRatio)
	checkRange(v, "spare_slots", w.SpareSlotCount, 0, 256)
	checkRange(v, "healing_timeout_s", w.HealingTimeout, 0, day)
	checkRange(v, "image_zipf", w.ImageZipf, 0, 20)
	checkRange(v, "block_zipf", w.BlockZipf, 0, 20)
	checkRange(v, "sequential_fraction", w.SequentialFraction, 0, 1)
	checkRange(v, "max_image_ops_per_s", w.MaxImageOpsPerSecond, 0, 1e9)
	v.require(w.AlignmentBytes == base.SectorSize || w.AlignmentBytes == base.BlockSize, "alignment_bytes is %d, expected 512 or 4096", w.AlignmentBytes)
	checkRange(v, "sync_every_writes", w.SyncEveryWrites, 0, 1e9)
	checkRange(v, "sync_interval_ms", w.SyncIntervalMilliseconds, 0, day*1000)
	checkRange(v, "rate_ops_per_s", w.OpsPerSecond, 0, 1e9)
	checkRange(v, "queue_depth_per_host", w.QueueDepthPerHost, 1, 1<<16)
	checkRange(v, "disk_queues", w.DiskQueueCount, 1, 64)
	checkRange(v, "processors_per_host", w.HostProcessorCount, 1, 1024)
	checkRange(v, "allocations_per_minute", w.AllocationsPerMinute, 0, 1e9)
	checkRange(v, "migrations_per_hour", w.MigrationsPerHour, 0, 1e8)
	w.validateOperations(v)
	destroyedCount := 0
	for index, event := range w.Events {
		if event.validate(v, fmt.Sprintf("events[%d].", index), w); event.Action == DestroyUnitReplica {
			destroyedCount += event.VictimCount
		}
	}
	v.require(destroyedCount == 0 || destroyedCount <= w.SpareSlotCount && w.HealingTimeout > 0,
		"%s needs a healing_timeout_s above 0, and one of the %d spare_slots for each of its %d victims", DestroyUnitReplica, w.SpareSlotCount, destroyedCount)
	return errors.Join(v.problems...)
}

func (w *Workload) validateOperations(v *validator) {
	kinds := []OperationKind{Write, Read, Discard, WriteZeroes}
	for index, operation := range w.Operations {
		prefix := fmt.Sprintf("operations[%d].", index)
		v.require(slices.Contains(kinds, operation.Kind), "%sop is %q, expected one of %v", prefix, operation.Kind, kinds)
		v.require(operation.SizeBytes%base.SectorSize == 0, "%ssize_bytes is %d, expected a multiple of 512", prefix, operation.SizeBytes)
		checkRange(v, prefix+"size_bytes", operation.SizeBytes, base.SectorSize, maxRequestSize)
		checkRange(v, prefix+"weight", operation.Weight, 0, 1e9)
	}
	v.require(w.sumOperationWeights() > 0, "operations has no entry with a positive weight")
}

func (w *Workload) sumOperationWeights() (sum float64) {
	for _, operation := range w.Operations {
		sum += operation.Weight
	}
	return sum
}
