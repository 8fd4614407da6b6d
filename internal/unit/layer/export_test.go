package layer

import (
	"cmp"
	"time"

	"github.com/fencefs/fencefs/internal/base"
)

// Engine gives the tests, which import the reference and so are another package, the steps of maintenance.
type Engine = engine

// Tuning has the parameters of a test's engine. Zero selects the default.
type Tuning struct {
	JournalBlockCount, ReserveBlockCount, SpareBlockCount, DataBlockLimit uint64
	IsSynchronous                                                         bool
	MaxCopyTime                                                           time.Duration
	RemovedRule                                                           string
}

var Rules = []rule{
	ruleEraseBeforeUse, ruleFlushErasure, ruleNeverStoreZeros, ruleVerifyTail, ruleOverwriteRemainder, ruleFlushRecovery,
	ruleJournalBeforePage, rulePageBeforeSuperblock, ruleFreeAfterCheckpoint, ruleClearOwnership, ruleFollowOnlyUnowned,
	ruleMergeOnlyChild, ruleFreeOnlyOwned, ruleCopyOnlyOwned, ruleUpdateDescendants, ruleFlushHome, ruleCopyAgain,
}

func NewEngine(options Options, t Tuning) *Engine {
	e := newEngine(options)
	e.tuning = tuning{
		cmp.Or(t.JournalBlockCount, e.journalBlockCount), cmp.Or(t.ReserveBlockCount, e.reserveBlockCount), cmp.Or(t.SpareBlockCount, e.spareBlockCount),
		cmp.Or(t.DataBlockLimit, e.dataBlockLimit), cmp.Or(t.MaxCopyTime, time.Hour), t.IsSynchronous, rule(t.RemovedRule),
	}
	return e
}

// Checkpoint also does the maintenance that follows one.
func (e *engine) Checkpoint() error {
	if e.getPhase() != phaseServing {
		return nil
	}
	return e.runMaintenance(func() bool { return true })
}

func (e *engine) RefillReserve() error { return e.refillReserve() }

func (e *engine) ReleaseDirectories() error { return e.releaseDirectories() }

func (e *engine) IsSpareInUse() bool { return e.spare.userCount.Load() > 0 }

// EvictRegion drops the clean blocks of a region.
func (e *engine) EvictRegion(index uint64) {
	s := e.cache.getStripe(index)
	s.Lock()
	defer s.Unlock()
	if r := s.regions[index]; r != nil {
		e.cache.evictRegion(s, r)
	}
}

// GetJournalUsage returns the fraction of the journal that has records.
func (e *engine) GetJournalUsage() float64 {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return float64(e.log.head.Load()-uint64(e.log.tail)) / float64(e.journalBlockCount*recordsPerBlock)
}

// Areas has the addresses of the stored structures.
type Areas struct{ Superblock, Journal, Table, Directory, Bitmap, Pool base.DeviceRange }

func GetAreas(unitSize uint64) Areas {
	g := computeGeometry(unitSize)
	return Areas{blockRun{g.superblock, 1}.getRange(), g.journal.getRange(), g.table.getRange(), g.directory.getRange(), g.bitmap.getRange(), g.pool.getRange()}
}
