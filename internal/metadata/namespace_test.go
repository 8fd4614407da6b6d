package metadata

import (
	"fmt"
	"strings"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
)

func (f *fixture) createFile(directory base.FileID, name string, fileType FileType) base.FileID {
	return mustApply(f, Create{Directory: directory, Name: name, Type: fileType}).File.ID
}

func TestLargeDirectoryListsEachEntryOnceWhileItChanges(t *testing.T) {
	const entryCount, pageSize = 100_000, 1000
	f := newFixture(t, 0)
	for index := range entryCount {
		f.createFile(RootID, fmt.Sprint(index), TypeRegular)
	}
	var last DirectoryEntry
	listedCount := 0
	for range entryCount / pageSize {
		for last = range f.ReadDirectory(RootID, last.Cookie) {
			if expected := fmt.Sprint(listedCount); last.Name != expected {
				t.Fatalf("listed %q, expected %q", last.Name, expected)
			}
			if listedCount++; listedCount%pageSize == 0 {
				break
			}
		}
		mustApply(f, Remove{Directory: RootID, Name: last.Name})
	}
	requireEqual(f, "listed entries", listedCount, entryCount)
}

func TestInvalidNamespaceChanges(t *testing.T) {
	f := newFixture(t, 0)
	parent, file := f.createFile(RootID, "parent", TypeDirectory), f.createFile(RootID, "file", TypeRegular)
	child := f.createFile(parent, "child", TypeDirectory)
	f.createFile(RootID, "empty", TypeDirectory)
	for name, expected := range map[string]error{
		"": ErrInvalid, "..": ErrBadName, "a/b": ErrBadName, strings.Repeat("a", MaxNameLength+1): ErrNameTooLong, "file": ErrExists,
	} {
		requireError(f, Create{Directory: RootID, Name: name, Type: TypeFIFO}, expected)
		requireError(f, Link{file, RootID, name}, expected)
	}
	requireError(f, Create{Directory: file, Name: "a", Type: TypeRegular}, ErrNotDirectory)
	requireError(f, Create{Directory: RootID, Name: "a", Type: TypeSymlink}, ErrInvalid)
	requireError(f, Link{parent, RootID, "a"}, ErrIsDirectory)
	requireError(f, Remove{Directory: RootID, Name: "parent"}, ErrNotEmpty)
	requireError(f, Rename{RootID, "parent", child, "a", false, false, false}, ErrInvalid)
	requireError(f, Rename{RootID, "file", RootID, "empty", false, false, false}, ErrExists)
	requireError(f, Rename{RootID, "empty", RootID, "parent", false, false, false}, ErrNotEmpty)
	requireError(f, SetAttributes{File: parent, Attributes: Attributes{Size: new(uint64(1))}}, ErrIsDirectory)
	requireError(f, SetAttributes{File: file, Attributes: Attributes{Size: new(uint64(MaxFileSize + 1))}}, ErrFileTooLarge)
}

func TestRenameMovesDirectoryOverEmptyOne(t *testing.T) {
	f := newFixture(t, 0)
	parent, moved := f.createFile(RootID, "parent", TypeDirectory), f.createFile(RootID, "moved", TypeDirectory)
	replaced := f.createFile(parent, "child", TypeDirectory)
	mustApply(f, Rename{RootID, "moved", parent, "child", false, false, false})
	requireEqual(f, "parent", f.mustGetFile(moved).Parent, parent)
	requireError(f, Create{Directory: replaced, Name: "a", Type: TypeRegular}, ErrStaleFile)
}

func TestFileLivesUntilLastLinkAndOpenAreGone(t *testing.T) {
	f := newFixture(t, 1)
	client, file := f.connectNative("host0"), f.createSharedFile("first")
	open := mustApply(f, OpenFile{Client: client.ID, File: file, Owner: base.AnonymousOwnerPrefix, Access: ShareBoth}).StateID
	mustApply(f, Link{file, RootID, "second"})
	mustApply(f, Rename{RootID, "first", RootID, "second", false, false, false}) // Two links of one file: no effect.
	mustApply(f, Remove{Directory: RootID, Name: "first"})
	mustApply(f, Remove{Directory: RootID, Name: "second"})
	mustApply(f, newMediatedWrite(newRequester(client), file, 0, 1))
	mustApply(f, CloseFile{client.ID, file, open})
	requireEqual(f, "deleted files", f.ListDeletedFiles(), []base.FileID{file})
}
