# A closed NBD connection overwrote a flushed write

Found by a model tester of lost writes.

## Symptom

During a unit outage a connection was at its limit of 64 MiB, with one more write in the agent's read buffer. The client closed it, reconnected,
repeated the write, wrote newer data and flushed. The first write then landed over that data.

## Cause

The agent kept serving the buffered input of the closed connection beside the new one.

## Fix

A connection that its client has closed submits nothing once its attachment has, or has had, another connection (`nbdDevice.Submit`). The kernel is asked
at each submission, under a mutex of the attachment, so the order of the close and the reconnection does not matter.
vhost-user already waits for the previous session.

## Test

`TestClosedConnectionSubmitsNothingAfterAReconnection` in `test/agent`.

## Cost and rejected options

One uncontended mutex per batch, and one `poll` per batch while an attachment has two connections. Making the new connection wait for the old one
would have blocked its handshake for the whole outage, and missed a client that reconnects before it closes.
