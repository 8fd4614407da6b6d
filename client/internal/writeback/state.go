package writeback

import "time"

// State is how the records of a Log reach storage. Its zero value is direct, and needs no recovery.
//
//	route:  direct ──Mediate──> mediated ──Reject──> rejected ──ResetRoute──> direct
//	phase:  running ──RequireRecovery──> replay <──ChangeEpoch──> regrant ──EndRecovery──> running
//
// Reject and ResetRoute also apply to the other routes, and EndRecovery to a replay.
// The route and the phase are independent: a recovery may change the route, or keep it.
type State struct {
	route route
	phase phase

	rejection error     // Set exactly in routeRejected.
	saveTime  time.Time // When records outside routeDirect are saved without a sync.
}

type route uint8

const (
	// routeDirect sends the records to the units, in batches.
	routeDirect route = iota
	// routeMediated keeps them for a call to the server. They belong to no batch.
	routeMediated
	// routeRejected is routeMediated after the server has failed to save them.
	routeRejected
)

type phase uint8

const (
	phaseRunning phase = iota
	// phaseReplay follows a failed command. No request starts, and no flush, until the records have been sent again.
	phaseReplay
	// phaseRegrant is phaseReplay for records whose layouts have ended with their key.
	phaseRegrant
)

// MustRecover reports whether a recovery is due or under way.
func (s *State) MustRecover() bool { return s.phase != phaseRunning }

// MustRegrant reports whether the recovery has to get the ranges of the records again.
func (s *State) MustRegrant() bool { return s.phase == phaseRegrant }

// IsMediated reports whether the records go through the server, as rejected ones do.
func (s *State) IsMediated() bool { return s.route != routeDirect }

// IsRejected reports whether the server has failed to save the records.
func (s *State) IsRejected() bool { return s.route == routeRejected }

// GetRejection returns the latest cause of IsRejected, or nil.
func (s *State) GetRejection() error { return s.rejection }

// IsSaveDue reports whether mediated records have waited long enough for a sync.
func (s *State) IsSaveDue(now time.Time) bool { return s.IsMediated() && now.After(s.saveTime) }

// RequireRecovery has no effect during a recovery.
func (s *State) RequireRecovery() {
	if s.phase == phaseRunning {
		s.phase = phaseReplay
	}
}

// ChangeEpoch records that a recovery continues under a new key.
func (s *State) ChangeEpoch(hasRecords bool) {
	s.phase = phaseReplay
	if hasRecords {
		s.phase = phaseRegrant
	}
}

// EndRecovery lets requests start again.
func (s *State) EndRecovery() { s.phase = phaseRunning }

// Mediate moves the records to the server. It keeps a rejection.
func (s *State) Mediate() { s.route = max(s.route, routeMediated) }

// ScheduleSave sets the time for IsSaveDue.
func (s *State) ScheduleSave(saveTime time.Time) { s.saveTime = saveTime }

// Reject keeps the records, which cause has prevented from being saved, for another attempt at retryTime.
func (s *State) Reject(cause error, retryTime time.Time) {
	s.route, s.rejection, s.saveTime = routeRejected, cause, retryTime
}

// ResetRoute follows the removal of the last record.
func (s *State) ResetRoute() { s.route, s.rejection = routeDirect, nil }
