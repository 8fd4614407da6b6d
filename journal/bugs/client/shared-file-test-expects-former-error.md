# The fault test of a shared file expected an error that the client no longer gives

**Found by** CI, once, in `TestHostsShareAFileUnderFaults`.

**How it showed.** A write failed with `ErrOutcomeUnknown`: another host had had write access to its blocks since this host was fenced. Both fences in the log followed a partition of the test.

**Cause.** The test was wrong. [client.md](../../../docs/client.md#failures) documents that result for a write that a fence interrupts.
The test dates from when such a fence failed the whole handle with `ErrDataLost`, and b4245c4a did not update it. Its schedule seldom has a write in flight at a fence: 48 further runs had none.

**Fix.** The test accepts `ErrOutcomeUnknown` only from a write to the shared file, continues on the same handle, and still checks that the write never lands later. It now fails on `ErrDataLost`, which it accepted from any request.

**Test.** In a variant with one busy writer that is also cut off from the units, 4 of 8 runs had an interrupted write, and all 8 passed. `TestInterruptedMutationUndoesNoLaterChange` covers the product's side on every run.
