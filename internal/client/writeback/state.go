package writeback

import "github.com/fencefs/fencefs/internal/retention"

// State tells by which path the dirty records become durable.
//
//	Direct <──────> Mediated     requests run
//	  ↕                ↕
//	Replaying <──> Rerouting     a recovery runs, under the same key
//	  └─> Regranting <─┘         or under a new one; it ends in Direct or Mediated
type State uint8

const (
	// StateDirect sends the records to the units. It is also the state of an idle pipeline.
	StateDirect State = iota
	// StateMediated buffers the records, of which there is at least one, until the
	// driver has saved them through the server. They belong to no batch.
	StateMediated
	// StateReplaying follows a failure in StateDirect. Once new logins have drained the old commands, Replay ends it.
	StateReplaying
	// StateRerouting is a recovery that has to save the records through the server.
	StateRerouting
	// StateRegranting is StateRerouting for the records of an earlier key, whose ranges must be granted again first.
	StateRegranting
	// StateFailed is permanent: no record can be saved any more.
	StateFailed
)

// State returns the current state.
func (p *Pipeline[Waiter]) State() State { return p.state }

// IsRunning reports whether requests may start.
func (p *Pipeline[Waiter]) IsRunning() bool {
	return p.state == StateDirect || p.state == StateMediated
}

func (p *Pipeline[Waiter]) changeState(from, to State) {
	if p.state == from {
		p.state = to
	}
}

func (p *Pipeline[Waiter]) setStateUnlessFailed(state State) {
	if p.state != StateFailed {
		p.state = state
	}
}

// Interrupt stops the pipeline until a recovery, because a command has failed or the key is revoked.
func (p *Pipeline[Waiter]) Interrupt() {
	p.changeState(StateDirect, StateReplaying)
	p.changeState(StateMediated, StateRerouting)
}

// Mediate sends the records through the server from now on. No command of theirs may have an unknown outcome (safety rule 6).
func (p *Pipeline[Waiter]) Mediate() {
	p.changeState(StateDirect, StateMediated)
	p.changeState(StateReplaying, StateRerouting)
}

func (p *Pipeline[Waiter]) endMediation() {
	p.rejection = nil
	p.changeState(StateMediated, StateDirect)
	p.changeState(StateRerouting, StateReplaying)
}

// ChangeKey tells an interrupted pipeline that the layouts of its records are gone.
func (p *Pipeline[Waiter]) ChangeKey() {
	if !p.log.IsEmpty() {
		p.setStateUnlessFailed(StateRegranting)
	}
}

// Fail enters StateFailed.
func (p *Pipeline[Waiter]) Fail() { p.state = StateFailed }

// SetLog gives a log to a pipeline that has none. Any records in it are those of an earlier process.
func (p *Pipeline[Waiter]) SetLog(log retention.Log) {
	p.log = log
	p.ChangeKey()
}

// CloseLog leaves the pipeline without a log.
func (p *Pipeline[Waiter]) CloseLog() error {
	defer p.rewind()
	return p.log.Close()
}
