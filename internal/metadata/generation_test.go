package metadata

import "testing"

func TestRevokedStockWriterOfAnOrdinaryFileWritesOnlyAfterAClose(t *testing.T) {
	f := newFixture(t, 1)
	client, file := f.connectStock(1), f.createSharedFile("file")
	f.openAndWrite(client, file, false)
	mustApply(f, RevokeAttachments{file})
	open := mustApply(f, newStockOpen(client, file, false))
	requireError(f, newMediatedWrite(newRequester(client), file, 0, 1), ErrOwnershipLost)
	mustApply(f, CloseFile{client.ID, file, open.StateID})
	f.openAndWrite(client, file, false)
}
