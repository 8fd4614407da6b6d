package rawsocket

// maxInlineBatchCount bounds the work that one caller of Send does for others.
const maxInlineBatchCount = 4

// Sender writes batches without blocking its caller and, while the socket has
// space, without waking another goroutine.
type Sender struct {
	Conn *Conn
	// BuildBatch is called when the previous batch is no longer referenced. It
	// returns the next one, or none to end this run of batches.
	BuildBatch func() [][]byte
	// HandleError receives write errors. BuildBatch is still called afterwards.
	HandleError func(error)
	// HandleUnsent, unless nil, precedes HandleError. It gets the part of the batch that was not written.
	HandleUnsent func(unsent [][]byte, err error)
}

// Send writes buffers and every later result of BuildBatch. The caller must
// not call it again until BuildBatch has returned none.
func (s *Sender) Send(buffers [][]byte) {
	for batchCount := 1; len(buffers) > 0; batchCount++ {
		unsent, err := s.Conn.TryWriteBuffers(buffers)
		if err != nil {
			s.reportFailure(unsent, err)
		} else if len(unsent) > 0 || batchCount == maxInlineBatchCount {
			go s.SendBlocking(unsent)
			return
		}
		buffers = s.BuildBatch()
	}
}

// SendBlocking is Send for a caller that may block. buffers may be empty.
func (s *Sender) SendBlocking(buffers [][]byte) {
	if len(buffers) == 0 {
		buffers = s.BuildBatch()
	}
	for ; len(buffers) > 0; buffers = s.BuildBatch() {
		if err := s.Conn.WriteBuffers(buffers); err != nil {
			s.reportFailure(s.Conn.unsent, err)
		}
	}
}

func (s *Sender) reportFailure(unsent [][]byte, err error) {
	if s.HandleUnsent != nil {
		s.HandleUnsent(unsent, err)
	}
	s.HandleError(err)
}
