package rawsocket

// BufferLender supplies a read buffer only while there is data to put in it.
// Idle connections then hold no memory, and busy ones share a few buffers that
// stay in the processor's cache.
type BufferLender interface {
	// BorrowBuffer returns the non-empty space for the next read.
	BorrowBuffer() []byte
	// ReturnBuffer says that the read found no data and is about to wait.
	ReturnBuffer()
}

// NewBorrowingReader returns a function that reads into lender's buffer. It replaces c.Read.
func (c *Conn) NewBorrowingReader(lender BufferLender) func() (int, error) {
	if c.raw == nil {
		return func() (int, error) { return c.Conn.Read(lender.BorrowBuffer()) }
	}
	c.receive = func(fd uintptr) bool {
		c.readBuffer = lender.BorrowBuffer()
		if c.receiveOnce(fd) {
			return true
		}
		c.readBuffer = nil
		lender.ReturnBuffer()
		return false
	}
	placeholder := make([]byte, 1)
	return func() (int, error) { return c.Read(placeholder) }
}
