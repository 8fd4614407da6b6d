package target

import (
	"context"
	"net"
	"sync"
	"sync/atomic"

	"github.com/fencefs/fencefs/internal/iscsi"
)

// pings holds the unanswered NOP-In PDUs of a session.
type pings struct {
	lastTag      atomic.Uint32
	answersByTag sync.Map // From a transfer tag to the channel that its NOP-Out closes.
}

// Ping sends a NOP-In and waits for the answer (§11.19). After success, every complete
// command that the initiator sent before the call has been passed to Nexus.Execute.
func (s *Session) Ping(ctx context.Context) error {
	tag, answered := s.pings.lastTag.Add(1)%iscsi.ReservedTag, make(chan struct{})
	s.pings.answersByTag.Store(tag, answered)
	defer s.pings.answersByTag.Delete(tag)
	header := newNOPIn(tag)
	s.queuePDU(&header, nil)
	s.ScheduleSend()
	select {
	case <-answered:
		return nil
	case <-s.closed:
		return net.ErrClosed
	case <-ctx.Done():
		return ctx.Err()
	}
}

// newNOPIn returns an unsolicited NOP-In. It asks for an answer unless transferTag is reserved.
func newNOPIn(transferTag uint32) iscsi.Header {
	header := iscsi.NewHeader(iscsi.OpNOPIn, iscsi.FlagFinal, 0)
	header.Set(iscsi.FieldTaskTag, iscsi.ReservedTag)
	header.Set(iscsi.FieldTransferTag, transferTag)
	return header
}

func (s *Session) finishPing(tag uint32) {
	if answered, found := s.pings.answersByTag.LoadAndDelete(tag); found {
		s.executeBatch()
		close(answered.(chan struct{}))
	}
}
