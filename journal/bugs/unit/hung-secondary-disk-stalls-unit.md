# A hung secondary stalled its unit after a burst of writes

**Found by** a model tester of the units.

**Symptom.** All I/O waited for as long as the secondary's disk hung.

**Cause.** Only requests that had been sent were timed, and the sender was blocked on a full socket.

**Fix.** A blocked send has the same timeout of 15 s. A replica whose disk hangs also refuses new streams, which would stall the primary again.

**Test.** `TestStreamEndsIfTheSecondaryStopsReading`.

**Cost.** None.
