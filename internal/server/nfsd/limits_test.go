package nfsd

import (
	"testing"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"github.com/fencefs/fencefs/internal/metadata"
)

func TestSessionsOfAHostGetFewerSlotsNearItsLimit(t *testing.T) {
	server := startTestServer(t)
	c := mount(t, server.address)
	sessionCount := metadata.ResourceSlots.Limit()/maxSlotCount + 1
	for index := range sessionCount {
		exchanged := getLastResult[*nfsv4.NfsResop4_OP_EXCHANGE_ID](c.send(nfsv4.NFS4_OK, newExchangeID(string(rune(index)), 0)))
		id := exchanged.OpexchangeId.(*nfsv4.ExchangeId4res_NFS4_OK).EirResok4.EirClientid
		c.send(nfsv4.NFS4_OK, newCreateSession(id, func(arguments *nfsv4.CreateSession4args) { arguments.CsaForeChanAttrs.CaMaxrequests = maxSlotCount }))
	}
}

func TestSequenceNumberOfAReadIsLoggedPeriodically(t *testing.T) {
	server := startTestServer(t)
	c := mount(t, server.address)
	server.failOver() // An inherited slot accepts any later sequence number.
	c.attach(dialFrom(t, "127.0.0.1", server.address))
	c.sequence.SaSequenceid = metadata.SlotLogInterval - 2
	for range 3 {
		c.run()
	}
	stored, _ := server.config.Store.Clone().GetSlotSequence(c.sequence.SaSessionid, 0)
	expectEqual(t, "stored sequence number", stored, metadata.SlotLogInterval)
}
