package units

import (
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/unit/control"
)

func TestOnlyAuthenticReceiptsRaiseTheExpectedCounter(t *testing.T) {
	m := &Manager{config: Config{Secret: []byte("secret")}}
	unit, other := metadata.Unit{UnitSpec: metadata.UnitSpec{Designator: []byte{1}}}, metadata.Unit{UnitSpec: metadata.UnitSpec{Designator: []byte{2}}}
	l := &link{Manager: m, receiptSigner: m.config.deriveReceiptKey(unit).NewSigner()}
	m.links.workers = map[base.UnitID]runningWorker[*link]{1: {worker: l}}

	authentic := m.config.deriveReceiptKey(unit).NewSigner().SignCounter(7)
	m.RecordWitness("host", 1, base.FlushReceipt{Counter: 9, Signature: authentic.Signature})
	m.RecordWitness("host", 1, m.config.deriveReceiptKey(other).NewSigner().SignCounter(8))
	m.RecordWitness("host", 1, authentic)
	if counter := l.getIdentity(unit, true).MinimumFlushCounter; counter != authentic.Counter {
		t.Errorf("minimum flush counter = %d, expected %d", counter, authentic.Counter)
	}
}

func TestReceiptInAGapCountsBesideAHigherOne(t *testing.T) {
	m, signer := new(Manager), control.ReceiptKey{1}.NewSigner()
	l := &link{Manager: m, receiptSigner: signer}
	m.links.workers = map[base.UnitID]runningWorker[*link]{1: {worker: l}}
	l.compareWitnesses(control.Status{IsServing: true, FlushCounter: 101, SkippedCounters: control.CounterGaps{{After: 5, Last: 100}}}, control.Identity{})
	for _, counter := range []base.FlushCounter{101, 6, 5} {
		m.RecordWitness("host", 1, signer.SignCounter(counter))
	}
	if counter := l.getIdentity(metadata.Unit{}, true).SuspectFlushCounter; counter != 6 {
		t.Errorf("suspect flush counter = %d, expected 6", counter)
	}
}
