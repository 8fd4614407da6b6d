package initiator

import (
	"fmt"
	"time"

	"github.com/fencefs/fencefs/internal/iscsi"
	"github.com/fencefs/fencefs/internal/rawsocket"
	"github.com/fencefs/fencefs/internal/scsi"
)

const (
	// Silence is counted in ticks instead of elapsed time, so that a process
	// that was itself paused does not drop a healthy session on waking.
	ticksUntilPing    = 2
	ticksUntilTimeout = 5
	// probeInterval is the time without a status after which a third-party target is asked for a unit attention.
	probeInterval = 2 * time.Second
	// pingTag is a task tag that no command can have.
	pingTag = iscsi.ReservedTag - 1
)

// watchLocked schedules a silence check. An idle session has no timer,
// and the others tick at the same instants, which wakes the process once for all.
func (s *Session) watchLocked() {
	if !s.isWatched && s.silenceTimeout > 0 && s.err == nil {
		s.isWatched = true
		now, interval := time.Now(), s.silenceTimeout/ticksUntilTimeout
		time.AfterFunc(now.Add(interval).Round(interval).Sub(now), s.checkSilence)
	}
}

// checkSilence tells a slow target, which answers pings, from an unreachable one.
func (s *Session) checkSilence() {
	s.mutex.Lock()
	needsProgress := s.silentTicks+1 >= ticksUntilPing
	s.mutex.Unlock()
	var progress rawsocket.Progress
	if needsProgress {
		progress = s.conn.GetProgress()
	}
	s.mutex.Lock()
	s.isWatched = false
	if isIdle := len(s.tasks) == len(s.freeTags) && s.waiting.head == nil; isIdle {
		s.mutex.Unlock()
		return
	}
	s.silentTicks++
	if s.silentTicks > ticksUntilPing && progress.IsDrainingSince(s.progress) {
		s.silentTicks = ticksUntilPing + 1 // The ping is behind data on a congested path.
	}
	s.progress = progress
	silentTicks := s.silentTicks
	if silentTicks == ticksUntilPing {
		s.replies = append(s.replies, newNOPOut(s.lun, pingTag, iscsi.ReservedTag))
	}
	hasProbe := s.enqueueDueProbeLocked()
	s.watchLocked()
	s.mutex.Unlock()

	switch {
	case silentTicks == ticksUntilTimeout:
		s.fail(fmt.Errorf("target silent for %v", s.silenceTimeout))
	case silentTicks == ticksUntilPing || hasProbe:
		s.Send()
	}
}

// enqueueDueProbeLocked tells a slow command from an aborted one. With TAS = 0, a command that another initiator aborts
// gets no status, and only a later command learns of that (SAM-5 §5.6). A probe may be aborted too, so it is repeated.
func (s *Session) enqueueDueProbeLocked() bool {
	s.probeTicks++
	if s.limits.isFencefsUnit || s.waiting.head != nil || time.Duration(s.probeTicks)*s.silenceTimeout < ticksUntilTimeout*probeInterval {
		return false
	}
	s.probeTicks = 0
	s.waiting.push(&Command{CDB: scsi.NewTestUnitReady(), Completer: CompleterFunc(func(*Command, error) {})}) // See handleResponse.
	return true
}

// newNOPOut returns a ping or the answer to one (§11.18).
func newNOPOut(lun uint64, taskTag, transferTag uint32) pdu {
	header := iscsi.NewHeader(iscsi.OpNOPOut, iscsi.FlagFinal, 0)
	header.SetImmediate()
	header.SetLUN(lun)
	header.Set(iscsi.FieldTaskTag, taskTag)
	header.Set(iscsi.FieldTransferTag, transferTag)
	return pdu{header: header}
}
