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
	mustApply(f, DetachImage{Client: client.ID, File: file, Owner: "owner0"})
	mustApply(f, request)
	requireEqual(f, "attachment count", len(f.ListAttachments(file)), MaxAttachmentsPerImage)
}
