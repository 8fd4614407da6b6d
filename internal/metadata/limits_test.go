package metadata

import (
	"fmt"
	"testing"
)

func TestSessionsPerClientAreLimited(t *testing.T) {
	f := newFixture(t, 1)
	client := f.connectNative("host0")
	request := CreateSession{Client: client.ID, Host: client.Host, Sequence: 2, SlotCount: 1}
	for ; request.Sequence <= MaxSessionsPerClient; request.Sequence++ {
		mustApply(f, request)
	}
	requireError(f, request, ErrLimit)
	f.connectNative("host1")
}

func TestAttachmentsPerImageAreLimited(t *testing.T) {
	f := newFixture(t, 1)
	client, file := f.connectNative("host0"), f.createImage("vm1")
	for index := range MaxAttachmentsPerImage {
		f.attachImage(client, file, fmt.Sprint("owner", index))
	}
	request := AttachImage{Client: client.ID, File: file, Owner: "additional"}
	requireError(f, request, ErrLimit)
}

func TestEvictedAttachmentStaysBarred(t *testing.T) {
	f := newFixture(t, 1)
	image, client := f.createImage("vm1"), f.connectNative("host0")
	writer := f.attachImage(client, image, "writer")
	mustApply(f, newMediatedWrite(writer, image, 0, 1))
	f.attachImage(client, image, "evicted")
	client = f.connectNative("host0") // The restart detaches both.
	for index := range MaxAttachmentsPerImage - 1 {
		f.attachImage(client, image, fmt.Sprint("owner", index))
	}
	requireEqual(f, "attachment count", len(f.ListAttachments(image)), MaxAttachmentsPerImage)
	requireEqual(f, "resumed attachment", f.attachImage(client, image, "writer").Attachment, writer.Attachment)

	request := AttachImage{Client: client.ID, File: image, Owner: "evicted"}
	requireError(f, request, ErrOwnershipLost)
	mustApply(f, ForgetAttachment{client.ID, image, "evicted"})
	requireError(f, request, ErrLimit)
}

func TestOpensPerHostAreLimitedAndFitInMemory(t *testing.T) {
	const opensPerFile, maxHeapGrowth = 16, 64 << 20
	f, initialHeap := newFixture(t, 1), measureHeapBytes()
	request := OpenFile{Client: f.connectNative("host0").ID, Access: ShareBoth, Directory: RootID, CreateMode: CreateUnchecked}
	for index := range ResourceOpens.Limit() {
		request.Name, request.Owner = fmt.Sprint("file", index/opensPerFile), fmt.Sprint("owner", index)
		mustApply(f, request)
	}
	if growth := measureHeapBytes() - initialHeap; growth > maxHeapGrowth {
		t.Errorf("%d stateids take %.0f bytes, expected at most %d", ResourceOpens.Limit(), growth, maxHeapGrowth)
	}
	request.Owner = "additional"
	requireError(f, request, ErrLimit)
	request.Client = f.connectIdentity(ClientIdentity{Host: "host0", Owner: "another"}).ID
	requireError(f, request, ErrLimit)
	request.Client = f.connectNative("host1").ID
	mustApply(f, request)
}

func TestRangesPerStateIDAreLimited(t *testing.T) {
	f := newFixture(t, 1)
	client, file := f.connectNative("host0"), f.createSharedFile("file")
	open := mustApply(f, OpenFile{Client: client.ID, File: file, Access: ShareBoth}).StateID
	newLock := func(index int) LockRange {
		return LockRange{client.ID, file, open, "owner", newBlockRange(2*index, 2*index+1), index%2 == 0}
	}
	for index := range MaxRangesPerStateID {
		mustApply(f, newLock(index))
	}
	requireError(f, newLock(MaxRangesPerStateID), ErrLimit)
}

func TestClientsPerHostAreLimitedUntilTheHostIsRemoved(t *testing.T) {
	f := newFixture(t, 1)
	newRequest := func(index int) ExchangeID {
		return ExchangeID{ClientIdentity: ClientIdentity{Host: "linux", Owner: fmt.Sprint("owner", index), Stock: true}}
	}
	for index := range MaxClientsPerHost {
		mustApply(f, newRequest(index))
	}
	requireError(f, newRequest(MaxClientsPerHost), ErrLimit)
	f.connectNative("host1")
	mustApply(f, RemoveHost{"linux"})
	f.connectStock(1)
}
