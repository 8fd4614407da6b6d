package metadata

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata/codec"
)

var updateSchema = flag.Bool("update-schema", false, "rewrite testdata/schema-v1.txt after appending a field or a command")

// newPopulatedFixture returns a state with rows in nearly every table, and its image.
func newPopulatedFixture(t testReporter) (*fixture, base.FileID) {
	f := newFixture(t, 2)
	writer, fenced := f.connectNative("host0"), f.connectNative("host1")
	image, shared := f.createImage("image"), f.createSharedFile("shared")
	attachment := f.attachImage(writer, image, "vm")
	mustApply(f, newMediatedWrite(attachment, image, 0, 1))
	mustApply(f, newWriteLayout(attachment, image, 4096, 4097))
	mustApply(f, newWriteLayout(newRequester(fenced), shared, 0, 1))
	mustApply(f, BeginFence{fenced.Key, "operator"})
	open, _ := Execute(f.State, Header{Request: RequestID{Session: writer.LastSession.ID}}, OpenFile{Client: writer.ID, File: shared, Access: ShareBoth})
	mustApply(f, LockRange{writer.ID, shared, open.StateID, "owner", newBlockRange(0, 1), true})
	return f, image
}

func TestCloneAndSnapshotAreIndependentOfLaterCommands(t *testing.T) {
	f, _ := newPopulatedFixture(t)
	snapshot, clone := f.encodeSnapshot(), &fixture{f.Clone(), t}
	mustApply(f, RemoveHost{"host0"})
	requireEqual(f, "snapshot of the clone", clone.encodeSnapshot(), snapshot)

	state, err := ReadSnapshot(bytes.NewReader(snapshot))
	requireEqual(f, "ReadSnapshot error", err, nil)
	restored := &fixture{state, t}
	mustApply(restored, RemoveHost{"host0"})
	requireEqual(f, "snapshot after the same command", restored.encodeSnapshot(), f.encodeSnapshot())
}

func TestDamagedSnapshotIsRefused(t *testing.T) {
	f, _ := newPopulatedFixture(t)
	snapshot := f.encodeSnapshot()
	for index := range snapshot {
		corrupt := slices.Clone(snapshot)
		corrupt[index] ^= 1
		for _, damaged := range [][]byte{corrupt, snapshot[:index]} {
			if _, err := ReadSnapshot(bytes.NewReader(damaged)); err == nil {
				t.Fatalf("a snapshot damaged at byte %d was accepted", index)
			}
		}
	}
}

func TestVersion1FormatsRemainReadable(t *testing.T) {
	snapshot, snapshotErr := os.ReadFile("testdata/snapshot-v1")
	entry, entryErr := os.ReadFile("testdata/entry-v1")
	state, err := ReadSnapshot(bytes.NewReader(snapshot))
	if err := errors.Join(snapshotErr, entryErr, err); err != nil {
		t.Fatal(err)
	}
	f := &fixture{state, t}
	image, _ := f.Lookup(RootID, "image")
	requireEqual(f, "image", image.Image, Image{Name: "image", Writer: 1, Host: "host0"})
	_, err = f.Apply(entry)
	requireEqual(f, "error of the logged commit", err, nil)
	requireEqual(f, "committed block", f.getReadState(image.ID, 4096), base.ReadWriteData)
	f.requireConsistent()
}

// The codec identifies fields by position, so inserting or removing one would silently change stored data.
func TestStoredFieldsKeepTheirPositions(t *testing.T) {
	const path = "testdata/schema-v1.txt"
	var lines []string
	for code, description := range commandTypes {
		if description.goType != nil {
			lines = describeFields(append(lines, fmt.Sprint("opcode ", code, " ", description.goType.Name())), description.goType)
		}
	}
	for _, row := range []any{
		Header{}, counters{}, File{}, DirectoryEntry{}, Attachment{}, extentRow{}, Relocation{}, Unit{}, Backup{}, Host{}, Client{},
		clientOwner{}, slot{}, stateReference{}, Open{}, lockState{}, Layout{}, claim{}, Fence{}, Event{}, Layer{}, birthRow{}, fileLoad{},
	} {
		lines = describeFields(lines, reflect.TypeOf(row))
	}
	slices.Sort(lines)
	if *updateSchema {
		if err := os.WriteFile(path, []byte(strings.Join(slices.Compact(lines), "\n")+"\n"), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	stored, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	for storedLine := range strings.Lines(string(stored)) {
		if !slices.ContainsFunc(lines, func(line string) bool { return strings.HasPrefix(line, strings.TrimSpace(storedLine)) }) {
			t.Errorf("the stored format has changed incompatibly: %s", storedLine)
		}
	}
}

// describeFields appends one line for each struct type that goType contains.
func describeFields(lines []string, goType reflect.Type) []string {
	switch goType.Kind() {
	case reflect.Slice, reflect.Pointer:
		return describeFields(lines, goType.Elem())
	case reflect.Struct:
		line, _, _ := strings.Cut(goType.Name(), "[")
		line += ":"
		for field := range goType.Fields() {
			lines, line = describeFields(lines, field.Type), line+" "+field.Name
		}
		return append(lines, line)
	default:
		return lines
	}
}

func TestRestoreUnmapsReusedBlocks(t *testing.T) {
	f, image := newPopulatedFixture(t)
	reused := f.MapExtents(f.mustGetFile(image), newBlockRange(1, 2), 1)[0]
	input := f.newRestoreInput(map[base.UnitID][]ReuseRecord{reused.Unit: {{Ranges: []base.DeviceRange{reused.StorageRange()}}}})
	input.HighestKey = 50
	report, err := f.PrepareRestore(input)
	requireEqual(f, "PrepareRestore error", err, nil)
	requireEqual(f, "cleared paths", report.ClearedPaths, []string{"image"})
	for block, expected := range []base.ExtentState{base.ReadWriteData, base.NoneData, base.ReadWriteData} {
		requireEqual(f, fmt.Sprint("state of block ", block), f.getReadState(image, block), expected)
	}
	requireEqual(f, "zeroed bytes", f.GetPoolSpace().Zeroed, 0)
	client := f.connectNative("host0")
	requireEqual(f, "new key exceeds the highest one", client.Key > 50, true)
	requireError(f, AttachImage{Client: client.ID, File: image, Owner: "vm"}, ErrOwnershipLost)
}

func TestCheckFindsCorruption(t *testing.T) {
	f, image := newPopulatedFixture(t)
	corruptions := map[string]func(*State){
		"are leaked":      func(s *State) { s.committed.rows.Delete(image, 0) },
		"are owned twice": func(s *State) { s.free.Dirty.Add(1, base.DeviceRange{End: base.BlockSize}) },
		"stray key":       func(s *State) { s.fences.Delete(2) },
		"also holds":      func(s *State) { s.layouts.Set(image, 2, Layout{File: image, Key: 2, Read: RangeSet{allBlocks}}) },
		"link count":      func(s *State) { s.entriesByName.Delete(RootID, "image") },
	}
	for expected, corrupt := range corruptions {
		state := f.Clone()
		corrupt(state)
		if problems := strings.Join(state.Check(), "\n"); !strings.Contains(problems, expected) {
			t.Errorf("Check reported %q, expected %q", problems, expected)
		}
	}
}

func FuzzApply(fuzzer *testing.F) {
	f, image := newPopulatedFixture(fuzzer)
	requester := Requester{Client: 1, Attachment: 1}
	for code, description := range commandTypes {
		if description.goType != nil {
			fuzzer.Add(codec.Append([]byte{entryVersion, byte(code), 0}, reflect.New(description.goType).Interface()))
		}
	}
	fuzzer.Add(Encode(Header{}, newWriteLayout(requester, image, 1, 5000)))
	fuzzer.Add(Encode(Header{}, newMediatedWrite(requester, image, 1, 5000)))
	fuzzer.Add(Encode(Header{}, Deallocate{requester, image, newBlockRange(1, 5000)}))
	fuzzer.Fuzz(func(t *testing.T, entry []byte) {
		clone := &fixture{f.Clone(), t}
		_, _ = clone.Apply(entry)
		clone.requireConsistent()
	})
}
