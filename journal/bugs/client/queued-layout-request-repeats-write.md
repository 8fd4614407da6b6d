# A layout request that waited across a fence let a write land twice

A model tester found it by asking what else gives a fenced host the layout that its regrant accepts as proof.

**Symptom.** A host had one write in flight, and a `LAYOUTGET` for the next that covered the same block. It was fenced, and another host wrote that block. The first write then landed over it, and succeeded.

**Cause.** The leader checked the layout stateid when the request arrived, and granted it later under whichever key the client had by then. The client ignored that reply, but the layout stayed.
A regrant accepts blocks that the client already holds, so that its own repetition succeeds.

**Wrong guesses.** Two attempts did not reproduce it. A request at the head of the queue wakes at the fence and fails, and one that overlaps a recall of its sender is cancelled.
It must wait behind another host's request that has not recalled anything yet.

**Fix.** The request of a native client is bound to the key that it had on arrival, as a replay through the server already was.

**Test.** `TestQueuedLayoutRequestDoesNotRepeatAnInterruptedWrite`.
