package target

const (
	// maxBufferedLengthPerInitiator bounds the data that all sessions of one initiator name buffer.
	// Each session is bounded too, but MaxSessionCountPerInitiator of them would not fit in memory.
	maxBufferedLengthPerInitiator = 1 << 30
	// bufferCheckStep is the growth of a session's buffers between two checks of that limit.
	bufferCheckStep = 1 << 20
)

// AddBufferedLength records that the session buffers delta more bytes. It closes
// the session, and returns false, if that takes its initiator beyond the limit.
func (s *Session) AddBufferedLength(delta int) (isAllowed bool) {
	length := int(s.bufferedLength.Add(int64(delta)))
	if length/bufferCheckStep <= (length-delta)/bufferCheckStep {
		return true
	}
	total := s.server.sumBufferedLengths(s.InitiatorName)
	if total > maxBufferedLengthPerInitiator && s.Err() == nil {
		s.server.Logger.Warn("closing an iSCSI session: its initiator buffers too much data", "initiator", s.InitiatorName, "bytes", total)
		s.Close()
	}
	return total <= maxBufferedLengthPerInitiator
}

func (s *Server) sumBufferedLengths(initiatorName string) (total int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for port, session := range s.sessionsByPort {
		if port.InitiatorName == initiatorName {
			total += session.bufferedLength.Load()
		}
	}
	return total
}
