# A crash after the counter skip hid an old disk

**Found by** a model tester of the core.

**Symptom.** A unit on an old disk was killed while it started to serve. After its next start a host's receipt proved nothing, and the guest read old
data.

**Cause.** The store's counter crossed the gap before the state file recorded it.

**Fix.** The gap is saved first. The next start drops a gap that the store never crossed.

**Test.** `TestFlushCounterDoesNotCrossAGapThatIsNotSaved`.

**Cost.** One more write of the state file per start or promotion.
