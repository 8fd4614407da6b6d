package mirror

// One TCP connection reaches a third to a half of what some links carry. So the bytes from the
// primary rotate over several, one stripe each. The secondary reads in the same rotation, so it
// needs no reorder buffer beyond the sockets' own. A small batch still takes one system call.
const (
	connectionCount = 4
	stripeSize      = maxFramePlaintextSize
)

// stripeCursor counts the bytes of a stream.
type stripeCursor uint64

func (c stripeCursor) getConnectionIndex() int { return int(c / stripeSize % connectionCount) }

// advance splits data at the end of the current stripe, and moves past the first part.
func (c *stripeCursor) advance(data []byte) (part, rest []byte) {
	length := min(len(data), int(stripeSize-*c%stripeSize))
	*c += stripeCursor(length)
	return data[:length], data[length:]
}

// stripeSending returns the primary's end of a stream. Replies arrive on the first connection.
func stripeSending(connections [connectionCount]transport) transport {
	var cursor stripeCursor
	striped := connections[0]
	striped.send = func(records []byte) (err error) {
		for len(records) > 0 && err == nil {
			connection := &connections[cursor.getConnectionIndex()]
			var part []byte
			part, records = cursor.advance(records)
			err = connection.send(part)
		}
		return err
	}
	go closeWithFirst(connections)
	return striped
}

// stripeReceiving returns the secondary's end of a stream.
func stripeReceiving(connections [connectionCount]transport) transport {
	var cursor stripeCursor
	striped := connections[0]
	striped.reader = &recordReader{readChunk: func() (chunk []byte, err error) {
		reader := connections[cursor.getConnectionIndex()].reader
		if len(reader.unparsed) == 0 {
			reader.unparsed, err = reader.readChunk()
		}
		chunk, reader.unparsed = cursor.advance(reader.unparsed)
		return chunk, err
	}}
	return striped
}

func closeWithFirst(connections [connectionCount]transport) {
	<-connections[0].socket.closed
	for _, connection := range connections {
		if connection.socket != nil {
			connection.closeSocket()
		}
	}
}
