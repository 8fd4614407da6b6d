# A read past the end stopped the holder during a server outage

A model tester of the connectors found it. Another File's read across the end of an image, even a cancelled one, stopped all requests of the holder.

**Cause.** The client asks for the size before it reports the end, and did so in a step, during which nothing else starts.

**Fix.** It asks in a call, which other requests pass. The step follows only if the size has changed, since the replies of calls have no order.

**Test.** `TestBlockedRequests/ReadPastTheEndDelaysNoOtherFile`.

**Cost.** A second GETATTR if the size has changed. Nothing else was tried.
