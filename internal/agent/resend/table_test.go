package resend

import (
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"unsafe"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/block"
	"github.com/fencefs/fencefs/internal/crctrailer"
	"github.com/fencefs/fencefs/internal/require"
)

func newWrite(tag uint64, offset int64, data string) *block.Request {
	return &block.Request{Operation: block.Write, Tag: tag, Offset: offset, Length: int64(len(data)), Buffers: [][]byte{[]byte(data)}}
}

// newTrailedWrite returns a write at offset 0 with the same CRC-32C for each version.
func newTrailedWrite(tag uint64, version byte) *block.Request {
	return newWrite(tag, 0, string(crctrailer.SetTrailer([]byte{version, 0, 0, 0, 0})))
}

// addAndComplete reports whether request got the progress of an earlier one.
func addAndComplete(t *testing.T, table *Table, connection *Connection, request *block.Request) (isRepetition bool) {
	entry, _, err := table.Add(connection, request)
	require.NoError(t, err)
	firstWord := (*uint64)(unsafe.Pointer(entry.GetProgress()))
	isRepetition, *firstWord = *firstWord != 0, 1
	table.Complete(entry)
	return isRepetition
}

func TestSlotFormatIsUnchanged(t *testing.T) {
	if size, offset := unsafe.Sizeof(slot{}), unsafe.Offsetof(slot{}.progress); size != 64 || offset != 40 {
		t.Errorf("a slot has %d bytes and its progress at %d; expected 64 and 40", size, offset)
	}
}

func TestOnlyARequestWhoseReplyMayBeUnreadIsARepetition(t *testing.T) {
	type requests = []*block.Request
	original := newWrite(1, 0, "data")
	identified, resubmitted := newWrite(1, 0, "data"), newWrite(1, 0, "edit")
	identified.Identity, resubmitted.Identity, resubmitted.Flags = 7, 7, block.Resubmitted
	expiring := requests{original}
	for index := range int64(maxUnreadReplyCount + 2) {
		expiring = append(expiring, newWrite(2, 100+index, "x"))
	}
	for name, test := range map[string]struct {
		before, after requests
		isRepetition  bool // Of the last of after.
	}{
		"resent":                  {requests{original, newWrite(2, 8, "data")}, requests{newWrite(1, 16, "data"), original}, true},
		"resent a second time":    {requests{original}, requests{original, original}, false},
		"other data":              {requests{original}, requests{newWrite(1, 0, "edit")}, false},
		"other data, equal CRC":   {requests{newTrailedWrite(1, 1)}, requests{newTrailedWrite(1, 2)}, false},
		"reused tag":              {requests{original, newWrite(1, 8, "data")}, requests{original}, false},
		"answered overwrite":      {requests{newWrite(2, 0, "edit"), original, newWrite(1, 8, "data")}, requests{original}, false},
		"overwritten":             {requests{original, newWrite(2, 0, "edit")}, requests{original}, true},
		"sent twice":              {requests{original, newWrite(2, 0, "data")}, requests{original, newWrite(2, 0, "data")}, true},
		"expired":                 {expiring, requests{original}, false},
		"resubmitted":             {requests{identified}, requests{resubmitted}, true},
		"identity of a new guest": {requests{identified}, requests{identified}, false},
	} {
		for _, isRestart := range []bool{false, true} {
			path, isOpen := filepath.Join(t.TempDir(), "table"), true
			table, err := Open(path)
			require.NoError(t, err)
			first, second := &Connection{IsOpen: func() bool { return isOpen }}, &Connection{}
			for _, request := range test.before {
				addAndComplete(t, table, first, request)
			}
			if isOpen = false; isRestart {
				table.Close()
				table, err = Open(path)
				require.NoError(t, err)
			}
			var isRepetition bool
			for _, request := range test.after {
				isRepetition = addAndComplete(t, table, second, request)
			}
			if isRepetition != test.isRepetition {
				t.Errorf("%s, restart %v: repetition is %v, expected %v", name, isRestart, isRepetition, test.isRepetition)
			}
			table.Close()
		}
	}
}

// After the restart, a new write equals the first. It must be allowed to replace the second, whose tag was reused.
func TestOverwriteWhoseReplyWasReadSurvivesARestart(t *testing.T) {
	path, connection := filepath.Join(t.TempDir(), "table"), &Connection{}
	table, err := Open(path)
	require.NoError(t, err)
	for _, request := range []*block.Request{newWrite(1, 0, "data"), newWrite(2, 0, "edit"), newWrite(2, 8, "next")} {
		addAndComplete(t, table, connection, request)
	}
	table.Close()
	table, err = Open(path)
	require.NoError(t, err)
	defer table.Close()
	entry, overwrites, err := table.Add(connection, newWrite(1, 0, "data"))
	require.NoError(t, err)
	table.Complete(entry)
	if expected := table.newKey(newWrite(2, 0, "edit")).checksum; len(overwrites) != 1 || overwrites[0].Checksum != expected {
		t.Errorf("the overwrites are %+v; expected one with checksum %d", overwrites, expected)
	}
}

func TestTableOfAnEarlierReleaseMatchesAndMarksItsCRCs(t *testing.T) {
	path, connection := filepath.Join(t.TempDir(), "table"), &Connection{}
	table, err := Open(path)
	require.NoError(t, err)
	requests := []*block.Request{newWrite(1, 0, "data"), newWrite(2, 0, "edit")}
	for index, request := range requests {
		addAndComplete(t, table, connection, request)
		table.entries[index].checksum = crc32.Checksum(request.Buffers[0], crc32.MakeTable(crc32.Castagnoli))
	}
	table.Close()
	require.NoError(t, os.Truncate(path, int64(unsafe.Sizeof(tableFile{}.slots))))
	for _, request := range []*block.Request{requests[0], requests[0], requests[1]} {
		table, err = Open(path)
		require.NoError(t, err)
		entry, overwrites, err := table.Add(connection, request)
		require.NoError(t, err)
		require.Equal(t, *(*uint64)(unsafe.Pointer(entry.GetProgress())), 1)
		require.Equal(t, slices.ContainsFunc(overwrites, func(m client.Mutation) bool { return m.ChecksumKey != 0 }), request == requests[1]) // This release has hashed the repetition of the first.
		table.Complete(entry)
		table.Close()
	}
}

func TestAnsweredEntryEndsWithThoseThatItHasOverwritten(t *testing.T) {
	table, err := Open(filepath.Join(t.TempDir(), "table"))
	require.NoError(t, err)
	defer table.Close()
	connection := &Connection{}
	for _, request := range []*block.Request{newWrite(1, 0, "data"), newWrite(2, 0, "edit"), newWrite(2, 8, "next"), newWrite(1, 16, "last")} {
		addAndComplete(t, table, connection, request)
	}
	if len(table.entries) != 2 {
		t.Errorf("the table has %d entries; expected the last 2", len(table.entries))
	}
}
