package workload

import (
	"encoding/json"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/history"
	"github.com/fencefs/fencefs/internal/require"
)

func loadPreset(t *testing.T, name string, overrides ...string) *Workload {
	t.Helper()
	workload, err := Load(name, overrides...)
	require.NoError(t, err)
	return workload
}

func TestPresetsAreValidWithRandomFaults(t *testing.T) {
	for _, name := range ListPresets() {
		workload := loadPreset(t, name)
		workload.AddRandomFaults(0.1, true, true)
		if err := workload.Validate(); err != nil || workload.Name != name {
			t.Errorf("preset %s has the name %q and the error %v", name, workload.Name, err)
		}
	}
}

func TestInvalidFieldIsNamed(t *testing.T) {
	for override, expected := range map[string]string{
		"hots=3":                               `unknown field "hots"`,
		"hosts":                                "FIELD=VALUE",
		"extents_per_image=10241":              "extents_per_image",
		"unit_space_ratio=0.5":                 "unit_space_ratio is 0.5",
		`events=[{"action":"slow_unit_disk"}]`: "events[0].latency_ms is 0",
		`events=[{"action":"kill_unit","latency_ms":5}]`: "applies only to slow_unit_disk",
		"cold_data_mib=-1":                            "cold_data_mib",
		"hosts=0":                                     "hosts is 0",
		"alignment_bytes=1024":                        "alignment_bytes",
		"working_set_mib=0":                           "working_set_regions",
		"operations=[]":                               "positive weight",
		`operations=[{"op":"trim"}]`:                  "operations[0].op",
		`operations=[{"size_bytes":1000}]`:            "multiple of 512",
		`events=[{"action":"kill_unit","victims":2}]`: `unknown field "victims"`,
		`events=[{"action":"kill_unit","count":5}]`:   "events[0].count",
		`events=[{"action":"kill_host","hosts":6}]`:   "events[0].hosts",
		`events=[{"action":"kill_host","at_s":6}]`:    "events[0].at_s",
		`events=[{"action":"reboot"}]`:                "events[0].action",
	} {
		if _, err := Load("smoke", override); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("override %s gave the error %v, expected it to contain %q", override, err, expected)
		}
	}
}

func TestNullAndRepeatedFieldsAreRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "workload.json")
	for text, expected := range map[string]string{
		`null`:                                 "expected a JSON object",
		`{"duration_s": null}`:                 "duration_s is null",
		`{"events": null}`:                     "events is null",
		`{"operations": [{}, null]}`:           "operations[1] is null",
		`{"operations": [{"weight": null}]}`:   "operations[0].weight is null",
		`{"events": [{"duration_s": null}]}`:   "events[0].duration_s is null",
		`{"hosts": 2, "Hosts": 3}`:             "hosts is set twice",
		`{"events": [{"at_s": 1, "at_s": 2}]}`: "events[0].at_s is set twice",
	} {
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		if _, err := Load(path); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s gave the error %v, expected it to contain %q", text, err, expected)
		}
	}
	if _, err := Load("smoke", "seed=null"); err == nil || !strings.Contains(err.Error(), "seed is null") {
		t.Errorf("the override seed=null gave the error %v", err)
	}
}

// A result contains its workload, which must be usable as a file.
func TestEncodedWorkloadLoads(t *testing.T) {
	path := filepath.Join(t.TempDir(), "workload.json")
	for _, name := range ListPresets() {
		encoded, err := json.Marshal(loadPreset(t, name))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, encoded, 0o600))
		if actual, expected := loadPreset(t, path), loadPreset(t, name); !reflect.DeepEqual(actual, expected) {
			t.Errorf("the workload is %+v, expected %+v", actual, expected)
		}
	}
}

func TestFileWithByteOrderMarkAndCRLF(t *testing.T) {
	path := filepath.Join(t.TempDir(), "workload.json")
	require.NoError(t, os.WriteFile(path, []byte("\ufeff{\r\n\"name\": \"edited\"\r\n}\r\n"), 0o600))
	if name := loadPreset(t, path).Name; name != "edited" {
		t.Errorf("the name is %q, expected edited", name)
	}
}

func TestExplicitZeroIsAValue(t *testing.T) {
	w := loadPreset(t, "smoke", "warmup_s=0", `events=[{"action":"kill_unit"},{"action":"kill_unit","count":0,"duration_s":0}]`)
	if omitted, zero := w.Events[0], w.Events[1]; w.Warmup != 0 || omitted.VictimCount != 1 || omitted.Duration != nil || zero.VictimCount != 0 || *zero.Duration != 0 {
		t.Fatalf("got %+v", w)
	}
}

func TestCappedRatesKeepTheirTotal(t *testing.T) {
	w := loadPreset(t, "curlew-peak")
	rates, total := w.ComputeImageRates(), 0.0
	for _, rate := range rates {
		total += rate
	}
	slices.Sort(rates)
	if median := rates[len(rates)/2]; math.Abs(total-w.OpsPerSecond) > 1 || slices.Max(rates) != w.MaxImageOpsPerSecond || math.Round(median) != 136 {
		t.Fatalf("total %v, maximum %v, median %v", total, slices.Max(rates), median)
	}
}

func TestReadBackCoversEveryRequest(t *testing.T) {
	w := loadPreset(t, "smoke", "alignment_bytes=512", "sequential_fraction=0.5", "block_zipf=1", "image_size_mib=1000", "allocations_per_minute=1e6",
		`operations=[{"size_bytes":512},{"op":"read","size_bytes":70144},{"op":"discard","size_bytes":4194304}]`)
	geometry := w.NewGeometry(3)
	offsets, isRead := map[uint32]base.FileOffset{}, map[base.FileOffset]bool{}
	for _, span := range geometry.ListReadBackSpans() {
		for index := range span.GranuleCount {
			offset := span.Offset + base.FileOffset(index)*base.SectorSize
			if isRead[offset] {
				t.Fatalf("offset %d belongs to two granules", offset)
			}
			offsets[span.FirstGranule+index], isRead[offset] = offset, true
		}
	}
	allocation, _ := geometry.GetAllocation(2)
	spans := append(geometry.ListPrefillSpans(), allocation, geometry.GetFirstWrite(5))
	generator := geometry.NewGenerator(w.NewRandom())
	for range 10_000 {
		_, span := generator.DrawRequest()
		spans = append(spans, span)
	}
	for _, span := range spans {
		last := span.FirstGranule + span.GranuleCount - 1
		if int(last) >= geometry.WritableGranuleCount() || offsets[last] != span.Offset+base.FileOffset(span.GranuleCount-1)*base.SectorSize {
			t.Fatalf("%+v does not match the granules of the read-back", span)
		}
	}
}

func TestRequestsFollowWeightsAndSkew(t *testing.T) {
	const drawCount = 100_000
	w := loadPreset(t, "smoke", "block_zipf=0.9")
	generator := w.NewGeometry(0).NewGenerator(w.NewRandom())
	readCount, hottestCount, counts := 0, 0, map[history.Span]int{}
	for range drawCount {
		kind, span := generator.DrawRequest()
		if counts[span]++; kind == Read {
			readCount++
		}
		hottestCount = max(hottestCount, counts[span])
	}
	// The first of 1,024 ranks has the probability 1 / (1^-0.9 + ... + 1024^-0.9) = 9.5%.
	if readCount < 24_000 || readCount > 26_000 || hottestCount < 8_500 || hottestCount > 11_000 {
		t.Fatalf("%d requests had %d reads and %d on the hottest block", drawCount, readCount, hottestCount)
	}
}

func TestExtentsHoldTheWorkingSetButNoAllocatingWrite(t *testing.T) {
	w := loadPreset(t, "curlew-aged")
	g := w.NewGeometry(7)
	offsets, slots := g.ListExtentOffsets(), map[base.FileOffset]bool{}
	for index, offset := range offsets {
		if slots[offset/ExtentSize] = true; index > 0 && offsets[index-1]+ExtentSize == offset {
			t.Errorf("extent %d continues the previous one, so they can merge", index)
		}
	}
	if len(offsets) != w.ExtentsPerImage || len(slots) != len(offsets) {
		t.Errorf("there are %d extents in %d slots, expected %d", len(offsets), len(slots), w.ExtentsPerImage)
	}
	for _, span := range g.ListWorkingSetSpans() {
		if last := span.Offset + base.FileOffset(int64(span.GranuleCount)*g.GranuleSize) - 1; !slots[span.Offset/ExtentSize] || !slots[last/ExtentSize] {
			t.Errorf("%+v of the working set is not allocated", span)
		}
	}
	for _, offset := range g.allocationOffsets {
		if slots[offset/ExtentSize] {
			t.Errorf("the allocating write at %d is allocated beforehand", offset)
		}
	}
}

func TestColdDataIsPrefilledAndReadBackAndOverlapsNothing(t *testing.T) {
	const coldSize, workingSetSize = 100 * mebibyte, 8 * mebibyte
	w := loadPreset(t, "smoke", "image_size_mib=512", "working_set_mib=8", "working_set_regions=2", "prefill_fraction=1", "cold_data_mib=100", "allocations_per_minute=1000")
	g := w.NewGeometry(3)
	offsetsByGranule, offsets := map[uint32]base.FileOffset{}, map[base.FileOffset]bool{}
	for _, span := range g.ListReadBackSpans() {
		for index := range span.GranuleCount {
			offset := span.Offset + base.FileOffset(int64(index)*g.GranuleSize)
			if _, isTaken := offsetsByGranule[span.FirstGranule+index]; isTaken || offsets[offset] {
				t.Fatalf("%+v overlaps another span", span)
			}
			offsetsByGranule[span.FirstGranule+index], offsets[offset] = offset, true
		}
	}
	var prefillSize int64
	for _, span := range g.ListPrefillSpans() {
		if offsetsByGranule[span.FirstGranule] != span.Offset || int(span.FirstGranule+span.GranuleCount) > g.WritableGranuleCount() {
			t.Errorf("%+v is prefilled, but not recorded or not read back", span)
		}
		prefillSize += int64(span.GranuleCount) * g.GranuleSize
	}
	if prefillSize != coldSize+workingSetSize {
		t.Errorf("%d bytes are prefilled, expected %d", prefillSize, coldSize+workingSetSize)
	}
}
